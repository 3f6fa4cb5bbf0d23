#include "analysis/groups/group_uses.h"

#include <algorithm>

#include "analysis/normalize/normalize.h"

namespace chunkwise::analysis {
namespace {

bool calls(const Instruction& step, std::string_view name, size_t arguments) {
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
    are_known_ = are_known_ && follow(load.result);
  });
  std::ranges::sort(walks, {}, [&](const Walk& walk) { return rank_of(*walk.loop); });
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

const Instruction* GroupUses::sole_reader(const Instruction& maker) const {
  const auto& readers = readers_of(maker.result);
  return readers.size() == 1 && definitions_[maker.result] == &maker ? readers[0] : nullptr;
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
  const bool tests = use.op == Op::kIf || (use.op == Op::kUnary && use.name == "bool") ||
                     (use.op == Op::kUnary && use.name == "not");
  if (tests || Use{&use}.takes_length()) {
    queries[&use] = {tests ? Fact::kTruth : Fact::kLength};
    return true;
  }
  if (calls(use, "builtins.list", 1) || calls(use, "builtins.tuple", 1)) {
    plumbing.insert(&use);
    return follow(use.result);
  }
  if (use.op == Op::kForEach) return follow_copy(use) || add_walk(&use, Feed::kItems);
  if (use.op == Op::kGetItem && constant_in(use.arguments[1]) != nullptr) return follow_item(use);
  return follow_iterator(use, list);
}

// The loop in the model of list().
bool GroupUses::follow_copy(const Instruction& use) {
  const Block& turn = use.blocks[0];
  if (turn.size() != 1 || !Use{turn.data()}.calls("append") || turn[0].result != kNoRegister ||
      turn[0].arguments[1] != use.result || readers_of(use.result).size() != 1) {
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
  are_known_ &= follow(copy);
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

bool GroupUses::is_rest_of(Register slice, Register list) const {
  const Instruction* const maker = definitions_[slice];
  if (maker == nullptr || maker->op != Op::kGetItem || maker->arguments[0] != list) return false;
  const Instruction* const bounds = definitions_[maker->arguments[1]];
  const auto is = [&](size_t part, const Value& value) {
    const Value* const given = constant_in(bounds->arguments[part]);
    return given != nullptr && *given == value;
  };
  return bounds != nullptr && bounds->op == Op::kMakeSlice && is(0, Value::integer(1)) &&
         is(1, Value::none()) && is(2, Value::none());
}

bool GroupUses::follow_iterator(const Instruction& use, Register list) {
  const Instruction* const reader = use.result == kNoRegister ? nullptr : sole_reader(use);
  if (reader == nullptr) return false;
  plumbing.insert(&use);
  if (is_rest_of(use.result, list)) {
    if (!calls(*reader, "builtins.zip", 2)) return add_walk(reader, Feed::kRest);
    plumbing.insert(reader);
    return reader->arguments[0] == list && reader->result != kNoRegister &&
           add_walk(sole_reader(*reader), Feed::kPairs);
  }
  if (calls(use, "itertools.pairwise", 1)) return add_walk(reader, Feed::kPairs);
  if (calls(use, "builtins.enumerate", 1)) return add_walk(reader, Feed::kNumbered);
  const Value* const start =
      use.op == Op::kCallLibrary && use.name == "builtins.enumerate" && use.arguments.size() == 2 &&
              (use.keywords.empty() || use.keywords == std::vector<std::string>{"start"})
          ? constant_in(use.arguments[1])
          : nullptr;
  return start != nullptr && start->kind() == Kind::kInt &&
         add_walk(reader, Feed::kNumbered, start->number());
}

// A loop that may run twice would need the items again.
bool GroupUses::add_walk(const Instruction* loop, Feed feed, int64_t start) {
  if (loop == nullptr || loop->op != Op::kForEach) return false;
  const Steps& steps = steps_to(*loop);
  walks.push_back({loop, feed, start});
  return std::ranges::all_of(std::span(steps).first(steps.size() - 1), [](const Step& step) {
    return step.statement().op == Op::kIf || step.statement().op == Op::kBlock;
  });
}

}  // namespace chunkwise::analysis
