// Which of the job's classes a register may hold an instance of, so that its methods can be
// inlined.
//
// It also says how deep a variable's lists and sets go.
//
// Values that may ever meet are put in one set (Steensgaard's method). Each set has two more sets,
// for the items and the keys of its containers, and each attribute name has a set.
//
// That is only a first guess, to which each answer adds whatever the inference finds. Pieces run no
// step that the inference does not understand, so a way that is missed here loses no class or set.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "plan/plan.h"
#include "transform/survey.h"

namespace chunkwise {

struct Receivers {
  bool none = false;   // It may also be None,
  bool other = false;  // or anything else that is not of the job's classes.

  bool operator==(const Receivers&) const = default;
};

class ClassFlow {
 public:
  explicit ClassFlow(const LoweredLoop& loop);

  std::pair<std::set<uint32_t>, Receivers> of(FunctionIndex function, Register reg);

  // The same by the inference alone.
  std::pair<std::set<uint32_t>, Receivers> inferred(FunctionIndex function, Register reg);

  // Whether attributes may be read or assigned without being named.
  bool is_lost() const { return lost_; }

  // Whether no list or set is ever more than `depth` containers deep in the variable, or in a key.
  bool is_flat_below(VariableIndex variable, int depth);
  bool has_flat_keys(VariableIndex variable);

  const analysis::Survey& survey();

 private:
  using Id = uint32_t;
  static constexpr Id kNoId = UINT32_MAX;

  struct Set {
    Id leader = 0;
    std::array<Id, 2> parts = {kNoId, kNoId};  // Its items, and its keys.
    std::set<uint32_t> classes;
    Receivers rest;
    bool ordered = false;  // It may be a list or a set.
    bool sliced = false;   // It may be a slice.
  };

  struct MethodCall {
    const Instruction* call = nullptr;
    Id result = 0;
    std::vector<Id> arguments;
  };

  struct Subscript {
    Id container = 0;
    Id key = 0;
    Id value = 0;
    bool is_assigned = false;
  };

  Id make();
  Id find(Id id);
  Set& at(Id id) { return sets_[find(id)]; }
  void unite(Id left, Id right);
  Id part(Id id, size_t which);
  Id items(Id id) { return part(id, 0); }
  Id keys(Id id) { return part(id, 1); }
  Id iterated(Id id);
  Id attribute(const std::string& name);
  Id register_set(FunctionIndex function, Register reg);

  void seed(Id id, const Value& value);
  void seed(Id id, const Type& type);
  void add_instance(Id id, uint32_t type);
  bool holds_order(Id id, std::set<Id>& visited);
  void add_scalar(Id id);
  void visit_access(const Instruction& instruction, Id result, const std::vector<Id>& arguments);
  void visit_operator(const Instruction& operation, Id result, const std::vector<Id>& arguments);
  void take_slice(Id part, Id whole, bool is_assigned);
  void follow_slices();
  void propagate_marks();
  void visit(FunctionIndex function, const Instruction& instruction);
  void visit_method(const Name& name, Id result, const std::vector<Id>& arguments);
  void visit_library(const Instruction& call, Id result, const std::vector<Id>& arguments);
  void lose_track(Id result, std::span<const Id> arguments);

  const LoweredLoop& loop_;
  const Program& program_;
  std::optional<analysis::Survey> survey_;  // From the first question that needs it.
  std::map<FunctionIndex, std::vector<analysis::Abstract>> inferred_;  // By register.
  std::vector<Set> sets_;
  Id unknown_ = 0;  // What passed through code that is not followed. It holds its own items.
  std::vector<Id> variables_;
  std::vector<Id> fields_;   // Of a loop over a held collection.
  std::vector<Id> results_;  // By function.
  std::map<std::pair<FunctionIndex, Register>, Id> registers_;
  std::map<std::string, Id> attributes_;
  std::set<Id> slices_;                // Registers that hold nothing else.
  std::vector<Subscript> subscripts_;  // At other keys, until one is known to be a slice.
  std::vector<MethodCall> method_calls_;
  std::vector<std::pair<Id, Id>> attribute_reads_;  // The object and the result.
  std::vector<std::pair<Id, Id>> orders_;           // An operator's operand and result.
  bool lost_ = false;  // Values move in ways that are not followed, so all are in `unknown_`.
};

}  // namespace chunkwise
