#include "pass/displaced.h"

#include <algorithm>
#include <set>

#include "program/compare.h"
#include "program/operations.h"
#include "runtime/best_rows.h"

namespace chunkwise {
namespace {

bool holds_decimal(const Value& key) {
  return key.kind() == Kind::kDecimal || std::ranges::any_of(key.items(), holds_decimal);
}

// Looks for a tuple of another shape than the keys' among all that a handler can start from.
class StrangerSearch {
 public:
  StrangerSearch(const Program& program, const Value& model, std::span<const py::object> variables,
                 Definitions& definitions)
      : program_(program), model_(model), variables_(variables), definitions_(definitions) {}

  bool in_function(FunctionIndex function) {
    if (function >= program_.functions.size()) return true;
    if (!visited_.insert(function).second) return false;
    bool found = false;
    std::set<Register> constants;
    for_each_instruction(program_.functions[function].body, [&](const Instruction& step) {
      if (step.op == Op::kConstant) constants.insert(step.result);
      const auto is_constant = [&](Register r) { return constants.contains(r); };
      found = found || (step.op == Op::kConstant && in_value(step.constant)) ||
              (step.op == Op::kLoad && in_variable(step.index)) ||
              (step.op == Op::kMakeTuple && std::ranges::any_of(step.arguments, is_constant)) ||
              ((step.op == Op::kMakeFunction || step.op == Op::kCallFunction) &&
               in_function(step.index));
    });
    return found;
  }

 private:
  bool in_variable(VariableIndex index) {
    try {
      return in_value(to_value(variables_[index], definitions_));
    } catch (const NotPlainData&) {
      return true;
    }
  }

  bool in_value(const Value& value) {
    if (value.kind() == Kind::kFunction) return in_function(value.number());
    if (value.kind() == model_.kind()) return !is_plain_like(value, model_);
    return std::ranges::any_of(value.items(), [&](const Value& item) { return in_value(item); });
  }

  const Program& program_;
  const Value& model_;
  std::span<const py::object> variables_;
  Definitions& definitions_;
  std::set<FunctionIndex> visited_;
};

}  // namespace

bool is_stably_sorted(const Program& program, const Sink& sink) {
  const auto only_appends = [](const Instruction& step) {
    return step.op == Op::kLoad || step.op == Op::kMove || step.op == Op::kMakeTuple ||
           (step.op == Op::kCallMethod && step.name == Operation::kAppend);
  };
  return sink.fold == Fold::kBest &&
         std::ranges::all_of(program.functions[sink.handler].body, only_appends);
}

bool displaced_may_matter(const Program& program, const Sink& sink, const CallTable& kept,
                          std::span<const py::object> variables, Definitions& definitions) {
  if (kept.size() == 0) return false;
  const ValueColumn& keys = kept.operands.front();
  const Value model = keys.at(0);
  // Keys without parts either compare or do not, whichever two meet.
  if (model.items().empty()) return false;
  const bool is_stable = is_stably_sorted(program, sink);
  const auto is_alike = is_stable ? is_ordered_like : is_plain_like;
  bool are_alike = true;
  bool all_hold_decimals = true;
  for (size_t row = 0; row < keys.size(); ++row) {
    const Value key = keys.at(row);
    are_alike &= is_alike(key, model);
    all_hold_decimals &= holds_decimal(key);
  }
  // Otherwise neither engine drops a displaced key with a Decimal. One that has dropped other keys
  // keeps one like them once it meets such a key.
  if (!are_alike) return is_stable || !all_hold_decimals;
  return StrangerSearch(program, model, variables, definitions).in_function(sink.handler);
}

}  // namespace chunkwise
