// The rewrites of dict lookups that normalize.h declares.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "analysis/infer/inferrer.h"
#include "transform/normalize/normalize.h"
#include "transform/normalize/simplify.h"
#include "transform/specialise/specialise.h"

namespace chunkwise::analysis {
namespace {

constexpr Kinds kRaisingDicts = kinds_of(Kind::kDict, Kind::kOrderedDict);

bool catches_key_error(const Instruction& attempt,
                       const std::vector<const Instruction*>& definitions) {
  return attempt.op == Op::kTry && attempt.result == kNoRegister &&
         std::ranges::any_of(attempt.arguments, [&](Register type) {
           const Instruction* source = definitions[type];
           return source != nullptr && source->op == Op::kConstant &&
                  is_among(source->constant.text(),
                           "builtins.KeyError builtins.LookupError builtins.Exception "
                           "builtins.BaseException");
         });
}

// The lookups in changing dicts whose KeyError would leave this block.
void find_lookups(const Block& block, const Inference& inference, std::vector<Use>& lookups) {
  for (const Instruction& instruction : block) {
    if (instruction.op == Op::kGetItem) {
      const Behaviour& behaviour = inference.of(instruction);
      const Abstract& dict = behaviour.arguments[0];
      if (behaviour.may_raise && dict.kinds == 0 && !inference.is_frozen(dict) &&
          (inference.heap.object_kinds(dict.objects) & ~kRaisingDicts) == 0) {
        lookups.push_back({&instruction});
      }
    }
    for (size_t i = instruction.op == Op::kTry ? 1 : 0; i < instruction.blocks.size(); ++i) {
      find_lookups(instruction.blocks[i], inference, lookups);
    }
  }
}

// Follows which keys are surely in one dict, to see whether it can gain any.
class KeyTracker {
 public:
  KeyTracker(const std::vector<Use>& uses, Kind kind) : uses_(uses), kind_(kind) {}

  bool may_insert(const Block& block, IndexSet present) {
    for (const Instruction& instruction : block) {
      const auto use = std::ranges::find(uses_, &instruction, &Use::instruction);
      if (use != uses_.end() && inserts(*use, present)) return true;
      if (use == uses_.end() && instruction.result != kNoRegister) follow(instruction);
      const IndexSet assigned = assigned_in(instruction);
      const auto proof =
          instruction.op == Op::kIf ? proofs_.find(instruction.arguments[0]) : proofs_.end();
      const std::optional<Proof> test =
          proof == proofs_.end() ? std::nullopt : std::optional(proof->second);
      for (size_t i = 0; i < instruction.blocks.size(); ++i) {
        IndexSet inside = present - assigned;
        if (use != uses_.end() && use->is(Op::kForEach)) inside.insert(instruction.result);
        if (test && test->when == (i == 0)) inside.insert(test->key);
        if (may_insert(instruction.blocks[i], inside)) return true;
      }
      if (test && !falls_through(instruction.blocks[test->when ? 1 : 0])) present.insert(test->key);
      present = present - assigned;
      std::erase_if(proofs_, [&](const auto& entry) {
        return assigned.contains(entry.second.key) ||
               (!instruction.blocks.empty() && assigned.contains(entry.first));
      });
    }
    return false;
  }

 private:
  // `key` is present if a register's truth is `when`.
  struct Proof {
    Register key = 0;
    bool when = true;
    bool is_value = false;  // The register holds what `.get(key)` gave.
  };

  bool inserts(const Use& use, IndexSet& present) {
    const Instruction& instruction = *use.instruction;
    proofs_.erase(instruction.result);
    if (use.tests_membership()) {
      proofs_[instruction.result] = {use.key(), instruction.name == Operation::kIn};
    } else if (use.calls({Operation::kGet})) {
      if (instruction.arguments.size() == 2) proofs_[instruction.result] = {use.key(), true, true};
    } else if (use.is(Op::kGetItem)) {
      if (kind_ == Kind::kDefaultDict && !present.contains(use.key())) return true;
      if (kind_ != Kind::kCounter) present.insert(use.key());
    } else if (!use.is(Op::kForEach) && !use.takes_length()) {
      return !use.is(Op::kSetItem) || !present.contains(use.key());
    }
    return false;
  }

  // Only None, True and False are compared by `is`; a `.get` that is none of them found its key.
  void follow(const Instruction& instruction) {
    proofs_.erase(instruction.result);
    if (instruction.op == Op::kConstant && instruction.constant.kind() == Kind::kNone) {
      nones_.insert(instruction.result);
      return;
    }
    nones_.erase(instruction.result);
    if (instruction.op != Op::kCompare || !instruction.name.has(kIdentifies) ||
        !nones_.contains(instruction.arguments[1])) {
      return;
    }
    const auto value = proofs_.find(instruction.arguments[0]);
    if (value != proofs_.end() && value->second.is_value) {
      proofs_[instruction.result] = {value->second.key, instruction.name == Operation::kIsNot};
    }
  }

  const std::vector<Use>& uses_;
  Kind kind_;
  std::map<Register, Proof> proofs_;
  IndexSet nones_;
};

// Looks in a plain copy, and leaves the real lookup only to insert the keys that it lacks.
void look_in_copy(Loop& loop, VariableIndex variable, const std::vector<Use>& uses) {
  const Value value = loop.facts[variable].value;
  const auto items = value.items();
  const VariableIndex copy =
      loop.add_variable(loop.name_of(variable) + " at entry",
                        Value::of_items(Kind::kDict, {items.begin(), items.end() - 1}));
  replace_uses(loop, uses, [&](const Use& use, Builder& out) {
    const Register entries = out.load(copy);
    const Register fallback = out.call(std::string(items.back().text()), {});
    if (loop.facts[variable].used_after) {
      out.branch(out.compare(use.key(), "not in", entries),
                 [&] { out.get_item(out.load(variable), use.key()); });
    }
    out.move(use.instruction->result, out.call_method("get", {entries, use.key(), fallback}));
  });
}

// A copy of such a key would not find its entry.
bool differs_from_itself(const Value& key) {
  return (key.kind() == Kind::kFloat && std::isnan(key.as_float())) ||
         (key.kind() == Kind::kDecimal && key.text().find("NaN") != std::string_view::npos) ||
         std::ranges::any_of(key.items(), differs_from_itself);
}

// The loop with each `for` over one of the dict's views made a `for` over the dict. None if it has
// no such loop, or another use of a view.
std::optional<Loop> with_views_as_keys(const Loop& original, VariableIndex variable,
                                       const std::vector<Use>& uses) {
  std::map<Register, Instruction> views;
  for (const Use& use : uses) {
    if (use.is(Op::kCallMethod) &&
        among(use.instruction->name, {Operation::kKeys, Operation::kValues, Operation::kItems}) &&
        use.instruction->arguments.size() == 1) {
      views[use.instruction->result] = *use.instruction;
    }
  }
  if (views.empty() || original.facts[variable].value.items().size() < 2) return std::nullopt;
  Loop loop = original;
  const auto definitions = sole_definitions(original.body());
  bool is_only_walked = true;
  rewrite(loop.body(), loop.body().body, [&](Instruction& step, Builder& out) {
    if (views.contains(step.result)) {
      is_only_walked &= step.result != kNoRegister && definitions[step.result] != nullptr;
      return true;
    }
    if (std::ranges::none_of(step.arguments, [&](Register r) { return views.contains(r); }))
      return false;
    if (step.op != Op::kForEach || step.result == kNoRegister) return is_only_walked = false;
    const Instruction& view = views.at(step.arguments[0]);
    const Register dict = view.arguments[0];
    const Register key = out.new_register();
    out.nest({.op = Op::kForEach, .result = key, .arguments = {dict}, .index = step.index}, {[&] {
               Register item = view.name == Operation::kKeys ? key : out.get_item(dict, key);
               if (view.name == Operation::kItems)
                 item = out.value({.op = Op::kMakeTuple, .arguments = {key, item}});
               out.move(step.result, item);
               out.keep(std::move(step.blocks[0]));
             }});
    return true;
  });
  if (!is_only_walked) return std::nullopt;
  simplify(loop);
  return loop;
}

bool freeze_keys_of(Loop& loop, VariableIndex variable, std::vector<Use> uses) {
  const Value value = loop.facts[variable].value;
  if (KeyTracker(uses, value.kind()).may_insert(loop.body().body, {})) return false;
  std::vector<Value> keys;
  for (size_t i = 0; i + 1 < value.items().size(); i += 2) {
    keys.push_back(value.items()[i]);
  }
  const auto add_keys = [&](Kind kind) {
    return loop.add_variable("the keys of " + loop.name_of(variable), Value::of_items(kind, keys));
  };
  if (std::ranges::any_of(
          uses, [](const Use& use) { return use.is(Op::kForEach) || use.takes_length(); })) {
    if (loop.facts[variable].held || std::ranges::any_of(keys, differs_from_itself)) return false;
    std::erase_if(uses,
                  [](const Use& use) { return !use.is(Op::kForEach) && !use.takes_length(); });
    const VariableIndex in_order = add_keys(Kind::kList);
    rewrite(loop.body(), loop.body().body, [&](Instruction& step, Builder& out) {
      if (std::ranges::count(uses, &step, &Use::instruction) > 0)
        step.arguments[0] = out.load(in_order);
      return false;
    });
    // Only now are they known to be fixed.
    if (auto unrolled = loop.depth == 0 ? specialise(loop) : std::nullopt)
      loop = std::move(unrolled->loop);
    return true;
  }
  std::erase_if(uses, [](const Use& use) {
    return !use.tests_membership() && !use.calls({Operation::kGet});
  });
  if (uses.empty()) return false;

  const VariableIndex frozen = add_keys(Kind::kFrozenSet);
  replace_uses(loop, uses, [&](const Use& use, Builder& out) {
    const Instruction& old = *use.instruction;
    const Register found =
        out.compare(use.key(), use.tests_membership() ? old.name : "in", out.load(frozen));
    if (use.tests_membership()) return out.move(old.result, found);
    out.branch(
        found, [&] { out.move(old.result, out.get_item(old.arguments[0], use.key())); },
        [&] {
          out.move(old.result,
                   old.arguments.size() > 2 ? old.arguments[2] : out.constant(Value::none()));
        });
  });
  return true;
}

}  // namespace

bool test_before_lookups(Loop& loop, const Inference& inference) {
  const auto definitions = sole_definitions(loop.body());
  std::map<const Instruction*, uint32_t> labels;  // Of the tries, and of their lookups.
  for_each_instruction(loop.body().body, [&](const Instruction& attempt) {
    if (!catches_key_error(attempt, definitions) || attempt.name == "tested") return;
    std::vector<Use> lookups;
    find_lookups(attempt.blocks[0], inference, lookups);
    if (lookups.empty()) return;
    const uint32_t label = labels[&attempt] = loop.new_label();
    for (const Use& lookup : lookups) {
      labels[lookup.instruction] = label;
    }
  });
  if (labels.empty()) return false;
  rewrite(loop.body(), loop.body().body, [&](Instruction& instruction, Builder& out) {
    const auto found = labels.find(&instruction);
    if (found == labels.end()) return false;
    const Instruction to_handler{.op = Op::kLeave, .index = found->second, .line = out.line};
    if (instruction.op == Op::kGetItem) {
      out.branch(out.compare(instruction.arguments[1], "not in", instruction.arguments[0]),
                 [&] { out.keep(to_handler); });
      return false;
    }
    const uint32_t done = loop.new_label();
    Block handler = std::exchange(instruction.blocks[1], {to_handler});
    instruction.name = "tested";
    const auto attempt = [&] {
      out.keep(std::move(instruction));
      out.effect({.op = Op::kLeave, .index = done});
    };
    out.nest({.op = Op::kBlock, .index = done}, {[&] {
               out.nest({.op = Op::kBlock, .index = to_handler.index}, {attempt});
               out.keep(std::move(handler));
             }});
    return true;
  });
  return true;
}

bool freeze_defaultdicts(Loop& loop, const Inference& inference) {
  for (const VariableIndex variable : inference.written - inference.rebound - inference.captured) {
    if (loop.facts[variable].held) continue;
    std::vector<Use> lookups;
    bool only_filled = true;
    bool is_read = false;
    for_each_instruction(loop.body().body, [&](const Instruction& instruction) {
      const Behaviour& behaviour = inference.of(instruction);
      only_filled &= !behaviour.mutated.intersects(inference.reach[variable]);
      if (!behaviour.filled.intersects(inference.reach[variable])) return;
      lookups.push_back({&instruction});
      is_read |= instruction.result != kNoRegister;
      only_filled &= instruction.op == Op::kGetItem &&
                     inference.heap.object_kinds(behaviour.arguments[0].objects) ==
                         kinds_of(Kind::kDefaultDict);
    });
    if (!only_filled || !is_read) continue;

    const Value& value = loop.facts[variable].value;
    const auto uses = uses_of(loop, inference, variable);
    // A copy's lists must not end up where the real ones should.
    const IndexSet inside = inference.heap.mutable_reach(inference.variables[variable]);
    const bool is_kept = std::ranges::any_of(
        inference.written - IndexSet{variable},
        [&](VariableIndex other) { return inference.reach[other].intersects(inside); });
    if (!is_kept && value.kind() == Kind::kDefaultDict &&
        value.items().back().kind() == Kind::kLibrary && uses && uses->size() == lookups.size() &&
        std::ranges::all_of(*uses, [](const Use& use) { return use.is(Op::kGetItem); })) {
      look_in_copy(loop, variable, *uses);
      return true;
    }
    const std::string reason = fmt::format(
        "a lookup adds a key to the defaultdict `{}`, which the loop also reads; use .get()",
        loop.name_of(variable));
    replace_uses(loop, lookups, [&](const Use& use, Builder& out) {
      const Register dict = use.instruction->arguments[0];
      out.branch(out.compare(use.key(), "not in", dict), [&] { out.stop(reason); });
      out.move(use.instruction->result, out.call_method("get", {dict, use.key()}));
    });
    return true;
  }
  return false;
}

bool freeze_keys(Loop& loop, const Inference& inference) {
  for (const VariableIndex variable : inference.written) {
    if ((kinds_of(loop.facts[variable].value.kind()) & kDicts) == 0) continue;
    const auto uses = uses_of(loop, inference, variable);
    const Abstract keys = inference.heap.iterated(inference.variables[variable]);
    // A frozenset can be asked for a set, where a dict raises.
    const auto asks_for_set = [&](const Use& use) {
      return (use.tests_membership() || use.calls({Operation::kGet})) &&
             (inference.heap.object_kinds(inference.registers[use.key()].objects) &
              kinds_of(Kind::kSet)) != 0;
    };
    if (!uses || !inference.heap.mutable_reach(keys).empty() ||
        std::ranges::any_of(*uses, asks_for_set))
      continue;
    if (freeze_keys_of(loop, variable, *uses)) return true;
    std::optional<Loop> by_keys = with_views_as_keys(loop, variable, *uses);
    const auto other_uses = by_keys ? uses_of(*by_keys, inference, variable) : std::nullopt;
    if (other_uses && freeze_keys_of(*by_keys, variable, *other_uses)) {
      return loop = std::move(*by_keys), true;
    }
  }
  return false;
}

}  // namespace chunkwise::analysis
