// Which of the job's functions and classes each call may run, in whatever module they are. Names
// are followed through imports and plain assignments. Immutable.
//
// All but `proved_function` are guesses, which a hook checks on the live callee (remote/hooks.h).
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "frontend/uses/variables.h"

namespace chunkwise {

struct Callee {
  auto operator<=>(const Callee&) const = default;

  const Node* definition = nullptr;  // A function, a lambda, or a class that has no `__init__`.
  bool is_bound = false;             // Its first parameter is not among the call's arguments.
};

class Callees {
 public:
  // `names` are those of the trees' modules.
  Callees(const SyntaxTrees& trees, const std::vector<std::string>& names);

  std::span<const Callee> of(const Node& call) const;
  // The calls that may run it, or the attributes that may if it is a property.
  Nodes callers_of(const Node& function) const;
  // Whether it is decorated or used as a value, so that any code may be what calls it.
  bool is_passed_around(const Node& function) const { return passed_around_.contains(&function); }

  // The one undecorated function that the expression can be; else null.
  const Node* proved_function(const Node& expression) const;
  // Whether nothing in the job binds this name.
  bool is_builtin(const Node& name) const;
  // Whether it is that, or something imported from elsewhere.
  bool is_librarys(const Node& expression) const;

  // A class's annotated names, after those of its bases.
  std::vector<std::string> fields_of(const Node& type) const;

 private:
  struct Meanings {
    std::set<const Node*> definitions;
    std::set<const Node*> modules;  // The job's.
    bool is_open = false;           // It may be any value, besides these and the library's.
    bool is_sure = true;            // Each name on the way has one binding.
    std::set<const Node*> visited;
  };

  using Binder = std::pair<const Node*, std::string>;  // A scope, and a name in it.

  void note_binding(const Node& node);
  void note_value(const Node& node);
  void note_call(const Node& call);

  Meanings meanings_of(const Node& expression) const;
  void resolve(const Node& expression, Meanings& found) const;
  void resolve_attribute(const Node& attribute, Meanings& found) const;
  void resolve_name(const Binder& binder, Meanings& found) const;
  void resolve_binding(const Node& binding, Meanings& found) const;
  const Node* module_named(const std::string& name) const;

  std::vector<const Node*> lineage_of(const Node& type) const;
  std::vector<const Node*> members_named(const Node& type, std::string_view name) const;
  void add_callee(const Node& call, const Node& definition, std::set<Callee>& callees) const;

  std::map<std::string, const Node*> modules_;
  std::map<Binder, std::vector<const Node*>> bindings_;
  std::multimap<std::string, const Node*> members_;  // The definitions in classes.
  Names stored_attributes_;
  std::set<const Node*> passed_around_;
  std::map<const Node*, std::vector<Callee>> callees_;
  std::map<const Node*, std::vector<const Node*>> callers_;
};

bool is_named_tuple(const Node& type);
bool is_cached_property(const Node& function);

}  // namespace chunkwise
