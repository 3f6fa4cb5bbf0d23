// Where a stand-in (remote/stand_in.h) may get to in a job, and where it must be made real.
//
// One walk (tracer.h) covers all of the job's modules, so where code lives changes nothing. It
// follows a collection through variables, attributes, small containers, and the job's functions,
// constructors and results. Any use that the stand-in is not known to serve gets a hook that fills
// the original first. Immutable.
#pragma once

#include <bit>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "frontend/uses/callees.h"
#include "frontend/uses/uses.h"
#include "frontend/uses/variables.h"

namespace chunkwise {

// What rewrite() puts around an expression, from the inside out; see remote/hooks.h.
enum class FlowHook : uint8_t { kReal, kWithin, kSmall, kKind, kGroups, kLooped, kResult, kCallee };

// A tuple, list or dict with more items than this is never given a stand-in.
inline constexpr size_t kSmallContainer = 64;
// Nor is one that is inside this many others.
inline constexpr size_t kDeepestContainer = 3;

// What a value may be.
using Marks = uint8_t;
inline constexpr Marks kStandIn = 1;
inline constexpr Marks kNests = 2;       // Its values may be stand-ins too,
inline constexpr Marks kNestsTwice = 4;  // and theirs.

inline size_t depth_of(Marks marks) {
  return std::popcount<Marks>(marks & (kNests | kNestsTwice));
}

// A place in a small container.
struct Part {
  enum class Form : uint8_t { kOfSequence, kOfNamedTuple, kOfDict };
  static constexpr size_t kAnywhere = SIZE_MAX;

  auto operator<=>(const Part&) const = default;

  Form form = Form::kOfSequence;
  size_t position = 0;
  std::string name;  // A field, or a key. Empty for a key that is no literal text.
};

// How to get from a value to the stand-in that it may be or have, innermost part first.
using Path = std::vector<Part>;
using Paths = std::map<Path, Marks>;

// A statement `container[key] = value` or `container.append(value)`, whose container is a name or
// an attribute of a name.
struct Store {
  const Node* container = nullptr;
  const Node* key = nullptr;
  const Node* value = nullptr;
};
std::optional<Store> store_in(const Node& statement);

// For the call in `a, b = zip(*rows)`, the number of targets. Otherwise zero.
size_t unzipped_width(const Node& call);

// What one walk has found.
struct Trace {
  std::map<SourceVariable, Paths> variables;
  std::map<const Node*, Paths> reached;
  std::set<std::pair<const Node*, FlowHook>> hooks;
  std::set<const Node*> takers;
  std::set<const Node*> stores;  // The statements that add to a container which may have one.
  // By call: each stand-in that is left among its arguments, and what it was followed into.
  std::map<const Node*, std::map<std::pair<const Node*, Path>, std::set<Callee>>> given;
};

class CollectionFlow {
 public:
  // `names` are those of the trees' modules. With no `modelled` functions, no stand-in is let in.
  CollectionFlow(SyntaxTrees trees, const std::vector<std::string>& names, const Names& modelled);

  const SourceVariables& variables() const { return variables_; }
  const Callees& callees() const { return callees_; }

  bool may_be_stand_in(const Node& expression) const;
  bool has_hook(const Node& expression, FlowHook hook) const {
    return trace_.hooks.contains({&expression, hook});
  }
  // Whether a call, an operator or a slice may be given a stand-in, and must go through its hook.
  bool takes_stand_in(const Node& node) const { return trace_.takers.contains(&node); }
  // How far inside its value a stand-in may be.
  size_t depth_within(const Node& expression) const;
  bool is_store(const Node& statement) const { return trace_.stores.contains(&statement); }

  // Zero if it must never hold a stand-in.
  Marks marks_of(const SourceVariable& variable) const;
  // Those that may be a stand-in or have one.
  const Names& attributes() const { return attributes_; }
  Uses uses_of(const SourceVariable& variable) const;

  // These tell <callee> whether what the call is about to run may be given its arguments.
  bool follows(const Node& call, const Callee& function) const;
  // Null unless they were followed to the fields of a class of this name.
  const Node* class_followed(const Node& call, std::string_view name) const;

  // For a hook to name its node by.
  uint64_t number_of(const Node& node) const;
  const Node& node_numbered(uint64_t number) const;

 private:
  friend class Tracer;

  void note_grouper(const Node& node);
  void hook_getattr(const Node& node);

  const SyntaxTrees trees_;
  const Names& modelled_;
  const SourceVariables variables_;
  const Callees callees_;
  // These two go by spelling, with a dot before an attribute's.
  std::map<std::string, std::vector<const Node*>> mentions_;
  std::map<std::string, Marks> groupers_;  // Of the dicts whose values are added to.
  // By the item of a display, or the argument of a named tuple: whether a stand-in may be put
  // there.
  mutable std::map<const Node*, bool> is_worth_lodging_;

  Trace trace_;
  Names attributes_;
};

}  // namespace chunkwise
