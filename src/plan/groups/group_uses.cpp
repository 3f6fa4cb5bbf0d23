#include "plan/groups/group_uses.h"

#include <algorithm>

#include "program/operations.h"
#include "transform/normalize/normalize.h"

namespace chunkwise::analysis {
namespace {

bool calls(const Instruction& step, Operation name, size_t arguments) {
  return step.op == Op::kCallLibrary && step.name == name && step.keywords.empty() &&
         step.arguments.size() == arguments;
}

}  // namespace

GroupUses::GroupUses(const Loop& loop, const Inference& inference, const Block& code,
                     VariableIndex items)
    : inference_(inference), definitions_(sole_definitions(loop.body())) {
  Steps steps;
  index(code, steps);
  for_each_instruction(code, [&](const Instruction& load) {
    if (load.op != Op::kLoad || load.index != items) return;
    plumbing.insert(&load);
    if (!follow(load.result)) are_known_ = false;
  });
  std::ranges::sort(walks, {}, [&](const Instruction* walk) { return rank_of(*walk); });
}

void GroupUses::index(const Block& block, Steps& steps) {
  for (size_t i = 0; i < block.size(); ++i) {
    steps.push_back({&block, i});
    places_.emplace(&block[i], Place{steps, places_.size()});
    for (const Register source : IndexSet(block[i].arguments)) {
      readers_[source].push_back(&block[i]);
    }
    for (const Block& inner : block[i].blocks) {
      index(inner, steps);
    }
    steps.pop_back();
  }
}

const std::vector<const Instruction*>& GroupUses::readers_of(Register source) const {
  static const std::vector<const Instruction*> none;
  const auto found = readers_.find(source);
  return found == readers_.end() ? none : found->second;
}

const Value* GroupUses::constant_in(Register source) const {
  const Instruction* const maker = definitions_[source];
  return maker != nullptr && maker->op == Op::kConstant ? &maker->constant : nullptr;
}

bool GroupUses::follow(Register list) {
  if (list == kNoRegister) return true;
  return definitions_[list] != nullptr &&
         std::ranges::all_of(readers_of(list), [&](const Instruction* use) {
           return plumbing.contains(use) || follow_use(*use, list);
         });
}

bool GroupUses::follow_use(const Instruction& use, Register list) {
  if (use.arguments[0] != list) return false;
  const bool tests = use.op == Op::kIf || (use.op == Op::kUnary && use.name == Operation::kTruth) ||
                     (use.op == Op::kUnary && use.name == Operation::kNot);
  if (tests || Use{&use}.takes_length()) {
    queries[&use] = {tests ? Fact::kTruth : Fact::kLength};
    return true;
  }
  // As in `rows = list(rows)`, where the iterator is used up at once.
  const bool is_drained = calls(use, Operation::kIter, 1) &&
                          readers_of(use.result) == std::vector{&use + 1} &&
                          calls(*readers_of(use.result)[0], Operation::kList, 1);
  if (is_drained || calls(use, Operation::kList, 1) || calls(use, Operation::kTuple, 1)) {
    plumbing.insert(&use);
    return follow(use.result);
  }
  if (use.op == Op::kForEach) return follow_copy(use) || add_walk(use);
  return use.op == Op::kGetItem && constant_in(use.arguments[1]) != nullptr && follow_item(use);
}

// The loop in the model of list().
bool GroupUses::follow_copy(const Instruction& use) {
  const Block& turn = use.blocks[0];
  if (turn.size() != 1 || !Use{turn.data()}.calls({Operation::kAppend}) ||
      turn[0].result != kNoRegister || turn[0].arguments[1] != use.result ||
      readers_of(use.result).size() != 1) {
    return false;
  }
  const auto [block, position] = steps_to(use).back();
  const Register copy = turn[0].arguments[0];
  size_t first = position;
  while (first > 0 && (*block)[first - 1].op == Op::kLoad) {
    --first;
  }
  const Instruction* const maker = first > 0 ? &(*block)[first - 1] : nullptr;
  if (maker == nullptr || maker->op != Op::kMakeList || maker->result != copy ||
      !maker->arguments.empty()) {
    return false;
  }
  plumbing.insert({maker, &use, turn.data()});
  // If the copy is needed whole, the group might as well be.
  if (!follow(copy)) are_known_ = false;
  return true;
}

bool GroupUses::follow_item(const Instruction& use) {
  const Value& position = *constant_in(use.arguments[1]);
  if (position != Value::integer(0) && position != Value::integer(-1)) return false;
  const Fact fact = position.number() == 0 ? Fact::kFirst : Fact::kLast;
  const auto reads_field = [&](const Instruction* reader) {
    return reader->op == Op::kGetAttribute && !inference_.of(*reader).may_raise;
  };
  if (use.result != kNoRegister &&
      (definitions_[use.result] == nullptr || !inference_.of(use).result.only(kRecord) ||
       !std::ranges::all_of(readers_of(use.result), reads_field))) {
    queries[&use] = {fact};
    return true;
  }
  plumbing.insert(&use);
  for (const Instruction* reader : readers_of(use.result)) {
    queries[reader] = {fact, reader->name};
  }
  return true;
}

// A loop that may run twice would need the items again.
bool GroupUses::add_walk(const Instruction& loop) {
  const Steps& steps = steps_to(loop);
  walks.push_back(&loop);
  return std::ranges::all_of(std::span(steps).first(steps.size() - 1), [](const Step& step) {
    return step.statement().op == Op::kIf || step.statement().op == Op::kBlock;
  });
}

}  // namespace chunkwise::analysis
