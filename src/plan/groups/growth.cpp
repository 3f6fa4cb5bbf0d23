#include "plan/groups/growth.h"

#include <algorithm>
#include <map>

#include "analysis/edit.h"
#include "plan/route/logs.h"
#include "program/operations.h"

namespace chunkwise::analysis {
namespace {

// Resolves the branches that ask whether the leading key has changed.
class WithinKey {
 public:
  WithinKey(const Program& program, Value key)
      : program_(program),
        body_(program.functions[program.body]),
        definitions_(sole_definitions(body_)),
        key_(std::move(key)),
        key_holders(program.carry()) {
    for_each_instruction(body_.body, [&](const Instruction& step) {
      if (step.op != Op::kStore || step.arguments.empty()) return;
      const Instruction* const source = origin(step.arguments[0]);
      if (!is_leading_field(source)) key_holders.erase(step.index);
    });
    key_holders = key_holders & stored_in(body_);
  }

  Block write() { return write(body_.body, false); }

 private:
  static IndexSet stored_in(const Function& function) {
    IndexSet stored;
    for_each_instruction(function.body, [&](const Instruction& step) {
      if (step.op == Op::kStore && !step.arguments.empty()) stored.insert(step.index);
    });
    return stored;
  }

  const Instruction* origin(Register source) const {
    const Instruction* const step = definitions_[source];
    return step != nullptr && step->op == Op::kMove ? origin(step->arguments[0]) : step;
  }

  bool is_leading_field(const Instruction* step) const {
    return step != nullptr && step->op == Op::kField && step->index == program_.schema.key[0];
  }

  bool gives_key(const Instruction* step) const {
    return is_leading_field(step) || (step != nullptr && step->op == Op::kLoad &&
                                      (key_holders & bound).contains(step->index));
  }

  std::optional<bool> truth_of(const Instruction* step) const {
    if (step == nullptr) return std::nullopt;
    if (step->op == Op::kIsBound && is_fixed(step->index)) return bound.contains(step->index);
    if (step->op == Op::kUnary && step->name == Operation::kNot) {
      const std::optional<bool> inner = truth_of(origin(step->arguments[0]));
      return inner ? std::optional(!*inner) : std::nullopt;
    }
    if (step->op != Op::kCompare ||
        (step->name != Operation::kEqual && step->name != Operation::kNotEqual))
      return std::nullopt;
    const auto is_key = [&](Register source) { return gives_key(origin(source)); };
    return std::ranges::all_of(step->arguments, is_key)
               ? std::optional(step->name == Operation::kEqual)
               : std::nullopt;
  }

  bool is_fixed(VariableIndex variable) const {
    return program_.variables[variable].grows || (key_holders & bound).contains(variable);
  }

  bool tests_presence(const Instruction& choice) const {
    const Instruction* const test = origin(choice.arguments[0]);
    if (test == nullptr) return false;
    return test->op == Op::kIsBound ||
           (test->op == Op::kCompare && among(test->name, {Operation::kIs, Operation::kIsNot}));
  }

  bool clears_growing(const Instruction& step) const {
    const Instruction* const receiver = step.op == Op::kCallMethod && step.name == Operation::kClear
                                            ? origin(step.arguments[0])
                                            : nullptr;
    return receiver != nullptr && receiver->op == Op::kLoad &&
           program_.variables[receiver->index].grows;
  }

  // Code that `may_create` seems to make a container only where there is none.
  Block write(const Block& old, bool may_create) {
    Block block;
    for (const Instruction& step : old) {
      const auto replace = [&](Op op, Value constant = {}) {
        block.push_back(
            {.op = op, .result = step.result, .constant = std::move(constant), .line = step.line});
      };
      const bool is_choice = step.op == Op::kIf;
      const bool stores = step.op == Op::kStore;
      starts_afresh |= clears_growing(step);
      if (const auto truth = truth_of(is_choice ? origin(step.arguments[0]) : &step)) {
        if (!is_choice) replace(Op::kConstant, Value::boolean(*truth));
        if (!is_choice) continue;
        std::ranges::move(write(step.blocks[*truth ? 0 : 1], may_create),
                          std::back_inserter(block));
      } else if (gives_key(&step)) {
        replace(Op::kConstant, key_);
      } else if (stores && (key_holders & bound).contains(step.index) && !step.arguments.empty()) {
        continue;
      } else if (stores && (is_fixed(step.index) || key_holders.contains(step.index))) {
        starts_afresh |= !may_create;
        replace(Op::kStop);
      } else {
        Instruction& copy = block.emplace_back(step);
        for (size_t i = 0; i < step.blocks.size(); ++i) {
          copy.blocks[i] = write(step.blocks[i], may_create || (is_choice && tests_presence(step)));
        }
      }
      if (!block.empty() && is_jump(block.back())) break;
    }
    return block;
  }

  const Program& program_;
  const Function& body_;
  const std::vector<const Instruction*> definitions_;
  const Value key_;

 public:
  IndexSet key_holders;        // The carried variables that are given nothing but the leading key.
  IndexSet bound;              // A key's holder counts only if it has this key.
  bool starts_afresh = false;  // Some record within the key may do that to what grows.
};

}  // namespace

bool grows(const Inference& inference, VariableIndex variable) {
  const auto is_window = [&](uint32_t id) {
    return inference.heap[id].is(kSequences) && inference.heap[id].loses_items;
  };
  const bool has_window = std::ranges::any_of(inference.reach, [&](const IndexSet& reach) {
    return std::ranges::any_of(reach, is_window);
  });
  return std::ranges::any_of(inference.reach[variable] & inference.mutated, [&](uint32_t id) {
    const Object& object = inference.heap[id];
    if (object.kind == Kind::kList) return object.shifts && !object.loses_items;
    const bool is_keyed = object.is(kSets) || (object.is(kDicts) && !object.rest.empty());
    return is_keyed && !(object.loses_items && has_window);
  });
}

bool has_excerpts(const Plan& plan) {
  const Program& program = plan.program;
  const ColumnType type = program.schema.columns[program.schema.key[0]].type;
  if (plan.totals || type == ColumnType::kFloat || type == ColumnType::kDecimal) return false;
  WithinKey within(program, Value::none());
  within.bound = IndexSet(program.carry());
  within.write();
  return !within.key_holders.empty() && !within.starts_afresh;
}

void mark_growing_keys(Plan& plan) {
  plan.program.keys_grow =
      std::ranges::any_of(plan.program.variables, &Variable::grows) && has_excerpts(plan);
}

Function body_within_key(const Program& program, const Value& key, std::span<const Value> values) {
  WithinKey within(program, key);
  for (const VariableIndex variable : program.carry()) {
    const Value& value = values[variable];
    if (within.key_holders.contains(variable) ? value == key : value.bound()) {
      within.bound.insert(variable);
    }
  }
  Function body = program.functions[program.body];
  body.body = within.write();
  return body;
}

}  // namespace chunkwise::analysis
