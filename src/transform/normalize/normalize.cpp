#include "transform/normalize/normalize.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "analysis/infer/inferrer.h"
#include "analysis/liveness.h"
#include "base/optimisation.h"
#include "program/compare.h"
#include "transform/nested_cells.h"
#include "transform/normalize/simplify.h"
#include "transform/sides.h"

namespace chunkwise::analysis {
namespace {

// The position in `value`'s items of what `use` reads or writes, if that is fixed and there.
std::optional<size_t> part_used(const Loop& loop, const Value& value, const Use& use,
                                const std::vector<const Instruction*>& definitions) {
  const auto items = value.items();
  Value key;
  if (value.kind() == Kind::kObject) {
    if (!use.is(Op::kGetAttribute) && !use.is(Op::kSetAttribute)) return std::nullopt;
    if (loop.program.classes[value.number()].properties.contains(use.instruction->name)) {
      return std::nullopt;
    }
    key = Value::str(use.instruction->name);
  } else {
    const bool gets = use.calls({Operation::kGet}) && value.kind() != Kind::kList;
    if (!use.is(Op::kGetItem) && !use.is(Op::kSetItem) && !gets) return std::nullopt;
    const Instruction* definition = definitions[use.key()];
    if (definition == nullptr || definition->op != Op::kConstant) return std::nullopt;
    key = definition->constant;
  }
  if (value.kind() == Kind::kList) {
    const bool within =
        key.kind() == Kind::kInt && key.number() >= 0 && std::cmp_less(key.number(), items.size());
    return within ? std::optional<size_t>(key.number()) : std::nullopt;
  }
  for (size_t i = 0; i + 1 < items.size(); i += 2) {
    if (items[i] == key) return i + 1;
  }
  return std::nullopt;
}

VariableIndex add_part(Loop& loop, VariableIndex parent, size_t position) {
  VariableFacts facts = loop.facts[parent];
  const Value whole = facts.value;
  const bool attribute = whole.kind() == Kind::kObject;
  const Value key = whole.kind() == Kind::kList ? Value::integer(static_cast<int64_t>(position))
                                                : whole.items()[position - 1];
  const VariableIndex part =
      loop.add_variable(attribute ? fmt::format("{}.{}", loop.name_of(parent), key.text())
                                  : fmt::format("{}[{}]", loop.name_of(parent), to_string(key)),
                        {});
  facts.value = whole.items()[position];
  facts.may_hold = false;
  facts.held_depth = 0;
  loop.facts[part] = std::move(facts);
  loop.homes[part] = Home{parent, key, attribute};
  return part;
}

bool split_record(Loop& loop, const Inference& inference, VariableIndex variable) {
  const Value value = loop.facts[variable].value;
  if ((kinds_of(value.kind()) & (kDicts | kinds_of(Kind::kList, Kind::kObject))) == 0) return false;
  const auto uses = uses_of(loop, inference, variable);
  if (!uses || uses->empty()) return false;
  const auto definitions = sole_definitions(loop.body());
  std::map<const Instruction*, size_t> positions;
  for (const Use& use : *uses) {
    const auto position = part_used(loop, value, use, definitions);
    if (!position) return false;
    positions[use.instruction] = *position;
  }
  std::map<size_t, VariableIndex> parts;
  replace_uses(loop, *uses, [&](const Use& use, Builder& out) {
    const auto [part, is_new] = parts.try_emplace(positions.at(use.instruction));
    if (is_new) part->second = add_part(loop, variable, part->first);
    if (use.is(Op::kSetItem) || use.is(Op::kSetAttribute)) {
      out.store(part->second, use.instruction->arguments.back());
    } else {
      out.move(use.instruction->result, out.load(part->second));
    }
  });
  return true;
}

// The variables in a key, or among its items, that always hold one str or int.
IndexSet names_in(const Loop& loop, const Inference& inference,
                  const std::vector<const Instruction*>& definitions, Register key) {
  IndexSet names;
  const Instruction* const source = definitions[key];
  if (source == nullptr) return names;
  if (source->op == Op::kMakeTuple) {
    for (const Register item : source->arguments) {
      names.merge(names_in(loop, inference, definitions, item));
    }
  } else if (source->op == Op::kLoad && !inference.written.contains(source->index)) {
    const Kind kind = loop.facts[source->index].value.kind();
    if (kind == Kind::kStr || kind == Kind::kInt) names.insert(source->index);
  }
  return names;
}

// Sums under keys that may be equal share a sink, and one with both floats and Decimals can only
// list its addends. So the names of such sums become constants. Other keys stay variables, so that
// the same native code serves any values of them.
bool spell_out_names(Loop& loop, const Inference& inference) {
  const auto definitions = sole_definitions(loop.body());
  IndexSet names;
  std::set<std::pair<Kinds, Kinds>> additions;
  for_each_instruction(loop.body().body, [&](const Instruction& store) {
    const Instruction* const sum =
        store.op == Op::kSetItem ? definitions[store.arguments[2]] : nullptr;
    if (sum == nullptr || (sum->op != Op::kBinary && sum->op != Op::kInPlace) ||
        !among(sum->name, {Operation::kPlus, Operation::kMinus})) {
      return;
    }
    const Behaviour& behaviour = inference.of(*sum);
    const IndexSet own = names_in(loop, inference, definitions, store.arguments[1]);
    if (own.empty() || !behaviour.reached || behaviour.result.only(kWhole)) return;
    names.merge(own);
    additions.emplace(behaviour.arguments[0].kinds, behaviour.arguments[1].kinds);
  });
  if (additions.size() < 2 || !CW_OPTIMISE("named_sums")) return false;
  rewrite(loop.body(), loop.body().body, [&](Instruction& load, Builder& out) {
    if (load.op != Op::kLoad || !names.contains(load.index)) return false;
    if (load.result == kNoRegister) return true;
    // Reading a number tells the cache of plans that this one depends on it.
    const Value& name = loop.facts[load.index].value;
    out.move(load.result,
             out.constant(name.kind() == Kind::kInt ? Value::integer(name.number()) : name));
    return true;
  });
  return true;
}

}  // namespace

bool Use::calls(std::initializer_list<Operation> methods) const {
  return is(Op::kCallMethod) && among(instruction->name, methods) &&
         instruction->keywords.empty() && instruction->arguments.size() >= 2 &&
         instruction->arguments.size() <=
             (among(instruction->name, {Operation::kGet, Operation::kSetDefault, Operation::kPop})
                  ? 3
                  : 2);
}

bool Use::tests_membership() const {
  return instruction->op == Op::kCompare && instruction->name.has(kSearches) && position == 1;
}

bool Use::takes_length() const {
  return is(Op::kCallLibrary) && instruction->name == Operation::kLen &&
         instruction->arguments.size() == 1;
}

std::optional<std::vector<Use>> uses_of(const Loop& loop, const Inference& inference,
                                        VariableIndex variable) {
  if (inference.rebound.contains(variable) || inference.captured.contains(variable)) {
    return std::nullopt;
  }
  const auto definitions = sole_definitions(loop.body());
  std::vector<Use> uses;
  bool hidden = false;
  for_each_instruction(loop.body().body, [&](const Instruction& instruction) {
    hidden |= instruction.op == Op::kLoad && instruction.index == variable &&
              instruction.result != kNoRegister && definitions[instruction.result] == nullptr;
    for (size_t i = 0; i < instruction.arguments.size(); ++i) {
      const Instruction* source = definitions[instruction.arguments[i]];
      if (source != nullptr && source->op == Op::kLoad && source->index == variable) {
        uses.push_back({&instruction, i});
      }
    }
  });
  return hidden ? std::nullopt : std::optional(std::move(uses));
}

void replace_uses(Loop& loop, const std::vector<Use>& uses,
                  const std::function<void(const Use&, Builder&)>& replace) {
  // A new instruction may get the address of one that has been replaced, but is never offered.
  rewrite(loop.body(), loop.body().body, [&](Instruction& instruction, Builder& out) {
    const auto use = std::ranges::find(uses, &instruction, &Use::instruction);
    if (use != uses.end()) replace(*use, out);
    return use != uses.end();
  });
}

bool promote_privates(Loop& loop, const IndexSet& own) {
  Function& body = loop.body();
  IndexSet privates = own - Liveness(body.body, {}).at_start().variables;
  IndexSet loaded;
  IndexSet unbound;
  for_each_instruction(body.body, [&](const Instruction& instruction) {
    if (instruction.op == Op::kLoad || instruction.op == Op::kIsBound)
      loaded.insert(instruction.index);
    if (instruction.op == Op::kIsBound ||
        (instruction.op == Op::kStore && instruction.arguments.empty())) {
      unbound.insert(instruction.index);
    }
  });
  std::map<VariableIndex, Register> registers;
  for (const VariableIndex variable : privates - (unbound & loaded)) {
    if (loaded.contains(variable) || !loop.facts[variable].used_after) {
      registers[variable] = body.new_register();
    }
  }
  if (registers.empty()) return false;
  rewrite(body, body.body, [&](Instruction& instruction, Builder& out) {
    const auto found = registers.find(instruction.index);
    if (found == registers.end()) return false;
    if (instruction.op == Op::kLoad) return out.move(instruction.result, found->second), true;
    if (instruction.op != Op::kStore) return false;
    if (!instruction.arguments.empty()) out.move(found->second, instruction.arguments[0]);
    return !loop.facts[instruction.index].used_after;
  });
  return true;
}

bool split_records(Loop& loop, const Inference& inference) {
  for (const VariableIndex variable : inference.written) {
    if (split_record(loop, inference, variable)) return true;
  }
  return false;
}

bool count_appends(Loop& loop, const Inference& inference, VariableIndex list) {
  const Value value = loop.facts[list].value;
  const auto uses = uses_of(loop, inference, list);
  if (value.kind() != Kind::kList || !uses ||
      !std::ranges::all_of(
          *uses, [](auto& use) { return use.calls({Operation::kAppend}) || use.takes_length(); }) ||
      std::ranges::none_of(*uses, &Use::takes_length)) {
    return false;
  }
  const VariableIndex count =
      loop.add_variable(fmt::format("len({})", loop.name_of(list)),
                        Value::integer(static_cast<int64_t>(value.items().size())));
  replace_uses(loop, *uses, [&](const Use& use, Builder& out) {
    if (use.takes_length()) return out.move(use.instruction->result, out.load(count));
    out.keep(*use.instruction);
    const Register one = out.constant(Value::integer(1));
    out.store(count, out.binary(out.load(count), "+", one));
  });
  return true;
}

void normalize(Loop& loop) {
  constexpr int kMaxRewrites = 64;
  for (int i = 0; i < kMaxRewrites; ++i) {
    simplify(loop);
    const Inference inference(loop);
    // Any set that a piece hands on may be gone through by what takes it.
    for (VariableFacts& facts : loop.facts) {
      facts.layout_seen |= inference.walks_sets;
    }
    if (!promote_privates(loop, inference.rebound - inference.captured) &&
        !reuse_branches(loop, inference) && !skip_key_views(loop, inference) &&
        !spell_out_names(loop, inference) && !split_records(loop, inference) &&
        !freeze_defaultdicts(loop, inference) && !test_before_lookups(loop, inference) &&
        !freeze_keys(loop, inference) && !spell_out_updates(loop, inference) &&
        !separate_choices(loop, inference) && !spell_out_walks(loop, inference) &&
        !test_for_none(loop, inference) && !recompute_memos(loop, inference) &&
        !create_by_setdefault(loop, inference) && !read_held(loop, inference)) {
      return;
    }
  }
  simplify(loop);
}

}  // namespace chunkwise::analysis
