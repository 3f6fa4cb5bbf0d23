#include "transform/normalize/settled.h"

#include <algorithm>
#include <map>

#include "program/operations.h"
#include "transform/normalize/normalize.h"

namespace chunkwise::analysis {
namespace {

// Whether each assignment in the block is at a key that a test has found missing.
bool only_inserts(const Block& block, const std::vector<Use>& uses, IndexSet missing) {
  // By a test's register: its key, and its truth if that is missing.
  std::map<Register, std::pair<Register, bool>> tests;
  for (const Instruction& instruction : block) {
    const auto use = std::ranges::find(uses, &instruction, &Use::instruction);
    if (use != uses.end() && use->is(Op::kSetItem) && !missing.contains(use->key())) return false;
    const IndexSet assigned = assigned_in(instruction);
    const auto found =
        instruction.op == Op::kIf ? tests.find(instruction.arguments[0]) : tests.end();
    for (size_t i = 0; i < instruction.blocks.size(); ++i) {
      IndexSet inside = missing - assigned;
      if (found != tests.end() && found->second.second == (i == 0)) {
        inside.insert(found->second.first);
      }
      if (!only_inserts(instruction.blocks[i], uses, inside)) return false;
    }
    if (found != tests.end() && !falls_through(instruction.blocks[found->second.second ? 1 : 0])) {
      missing.insert(found->second.first);
    }
    missing = missing - assigned;
    std::erase_if(tests, [&](const auto& test) {
      return assigned.contains(test.first) || assigned.contains(test.second.first);
    });
    if (use != uses.end() && use->tests_membership() && instruction.result != use->key()) {
      tests[instruction.result] = {use->key(), instruction.name == Operation::kNotIn};
    }
  }
  return true;
}

bool read_settled(Loop& loop, const Inference& inference, VariableIndex variable) {
  const VariableFacts facts = loop.facts[variable];
  auto uses = uses_of(loop, inference, variable);
  const Abstract values = inference.heap.item(inference.variables[variable], nullptr);
  const auto is_simple = [](const Use& use) {
    return use.tests_membership() || use.is(Op::kGetItem) || use.is(Op::kSetItem);
  };
  if (facts.container().kind() != Kind::kDict ||
      (facts.held ? facts.held->sending == Sending::kNever : facts.value.items().empty()) ||
      !uses || !std::ranges::all_of(*uses, is_simple) ||
      !inference.heap.mutable_reach(values).empty() || !only_inserts(loop.body().body, *uses, {})) {
    return false;
  }
  IndexSet new_keys;
  for (const Use& use : *uses) {
    if (use.is(Op::kSetItem)) new_keys.insert(use.key());
  }
  std::erase_if(
      *uses, [&](const Use& use) { return !use.is(Op::kGetItem) || new_keys.contains(use.key()); });
  if (uses->empty() || new_keys.empty()) return false;
  const VariableIndex copy = loop.add_variable(loop.name_of(variable) + " at first", facts.value);
  if (facts.held) loop.facts[copy].sent = {variable, *facts.held};
  replace_uses(loop, *uses, [&](const Use& use, Builder& out) {
    out.move(use.instruction->result, out.get_item(out.load(copy), use.key()));
  });
  return true;
}

}  // namespace

bool read_settled_entries(Loop& loop) {
  bool catches = false;
  for_each_instruction(loop.body().body,
                       [&](const Instruction& each) { catches |= each.op == Op::kTry; });
  if (catches) return false;
  bool any = false;
  for (const VariableIndex variable : Inference(loop).written) {
    any |= read_settled(loop, Inference(loop), variable);
  }
  return any;
}

}  // namespace chunkwise::analysis
