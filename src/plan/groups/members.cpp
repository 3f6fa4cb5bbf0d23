#include "plan/groups/members.h"

#include <algorithm>
#include <map>

#include "base/optimisation.h"
#include "plan/classify/cell_writer.h"
#include "plan/classify/keyed.h"
#include "plan/groups/closing.h"
#include "program/operations.h"

namespace chunkwise::analysis {
namespace {

// `dict[key].add(member)`.
struct Addition {
  VariableIndex dict = 0;
  const Instruction* lookup = nullptr;
  const Instruction* add = nullptr;
};

bool makes_empty_set(const Instruction* step) {
  return step != nullptr && step->arguments.empty() &&
         (step->op == Op::kMakeSet ||
          (step->op == Op::kCallLibrary && step->name == Operation::kSet));
}

// The `add` of a leading key that follows the lookup, with only fields and constants between.
const Instruction* add_after(const Block& block, const Instruction& lookup, const IndexSet& keys) {
  for (auto step = block.begin(); step != block.end(); ++step) {
    for (const Block& inner : step->blocks) {
      if (const Instruction* add = add_after(inner, lookup, keys)) return add;
    }
    if (&*step != &lookup) continue;
    const auto next = std::find_if(step + 1, block.end(), [](const Instruction& later) {
      return later.op != Op::kField && later.op != Op::kConstant;
    });
    const bool adds = next != block.end() && Use{&*next}.calls({Operation::kAdd}) &&
                      next->arguments[0] == lookup.result && keys.contains(next->arguments[1]);
    return adds ? &*next : nullptr;
  }
  return nullptr;
}

// Empty unless those are all the dict's uses.
std::vector<Addition> additions_to(const Loop& loop, const Inference& inference,
                                   VariableIndex dict) {
  const Value& value = loop.facts[dict].value;
  const auto uses = uses_of(loop, inference, dict);
  if ((value.kind() != Kind::kDict && value.kind() != Kind::kDefaultDict) || !uses ||
      !entries_of(value).empty()) {
    return {};
  }
  const bool makes_sets =
      value.kind() == Kind::kDefaultDict && value.items().back() == Value::library("builtins.set");
  const auto definitions = sole_definitions(loop.body());
  std::vector<int> reads(loop.body().registers);
  bool catches = false;
  for_each_instruction(loop.body().body, [&](const Instruction& step) {
    std::ranges::for_each(step.arguments, [&](Register source) { ++reads[source]; });
    catches |= step.op == Op::kTry;
  });
  std::vector<Addition> additions;
  for (const Use& use : *uses) {
    const Instruction& lookup = *use.instruction;
    const bool gives_set = use.is(Op::kGetItem)
                               ? makes_sets
                               : use.calls({Operation::kSetDefault}) &&
                                     lookup.arguments.size() == 3 &&
                                     makes_empty_set(definitions[lookup.arguments[2]]) &&
                                     reads[lookup.arguments[2]] == 1;
    const Instruction* const add = add_after(loop.body().body, lookup, leading_key_registers(loop));
    if (catches || !gives_set || add == nullptr || reads[lookup.result] != 1) return {};
    additions.push_back({dict, &lookup, add});
  }
  return additions;
}

void write_count(const Addition& addition, VariableIndex joined, Builder& out) {
  const Register key = addition.lookup->arguments[1];
  const Register keys = out.load(joined);
  out.branch(out.compare(key, "in", keys), {}, [&] {
    out.call_method("add", {keys, key});
    const Register dict = addition.lookup->arguments[0];
    const Register count = out.call_method("get", {dict, key, out.constant(Value::integer(0))});
    out.set_item(dict, key, out.binary(count, "+", out.constant(Value::integer(1))));
  });
  out.move(addition.add->result, out.constant(Value::none()));
}

}  // namespace

bool count_members(Loop& loop) {
  const Inference inference(loop);
  std::vector<Addition> additions;
  for (const VariableIndex dict : inference.written) {
    if (!loop.facts[dict].values_measured || dict >= loop.given_variables) continue;
    std::ranges::copy(additions_to(loop, inference, dict), std::back_inserter(additions));
  }
  if (additions.empty() || !CW_OPTIMISE("counted_members")) return false;
  add_group(loop);
  std::map<VariableIndex, VariableIndex> joined;
  std::map<const Instruction*, Block> replacements;
  for (const Addition& addition : additions) {
    if (loop.counted.insert(addition.dict)) {
      joined[addition.dict] = add_group_state(loop, "the keys in " + loop.name_of(addition.dict));
      // Its factory is no longer called.
      loop.facts[addition.dict].value = Value::of_items(Kind::kDict, {});
    }
    Builder out(loop.body(), replacements[addition.lookup], addition.add->line);
    write_count(addition, joined[addition.dict], out);
    replacements[addition.add] = {};
  }
  rewrite(loop.body(), loop.body().body, [&](const Instruction& step, Builder& out) {
    auto replacement = replacements.extract(&step);
    if (replacement) out.keep(std::move(replacement.mapped()));
    return !replacement.empty();
  });
  std::vector<const Instruction*> users;
  for_each_instruction(loop.body().body, [&](const Instruction& step) {
    if (step.op == Op::kLoad && loop.group->state.contains(step.index)) users.push_back(&step);
  });
  return group_by_leading_key(
      loop, users, [](Builder&) {},
      [&](Builder& out) {
        for (const auto& [dict, keys] : joined) {
          out.store(keys, out.value({.op = Op::kMakeSet}));
        }
      });
}

}  // namespace chunkwise::analysis
