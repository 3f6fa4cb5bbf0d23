#include "transform/nested_cells.h"

#include <algorithm>
#include <map>

#include "analysis/infer/inferrer.h"
#include "transform/containers.h"

namespace chunkwise::analysis {
namespace {

using Definitions = std::vector<const Instruction*>;

// Whether it gives a new empty dict or set of the same kind whenever it runs.
bool makes_empty(const Instruction* maker, const Definitions& definitions) {
  if (maker == nullptr) return false;
  if (maker->op == Op::kMakeDict || maker->op == Op::kMakeSet) return maker->arguments.empty();
  if (maker->op != Op::kCallLibrary) return false;
  if (maker->arguments.empty()) {
    return among(maker->name, {Operation::kDict, Operation::kSet, Operation::kCounter});
  }
  const Instruction* factory = definitions[maker->arguments[0]];
  return maker->name == Operation::kDefaultDict && maker->arguments.size() == 1 &&
         factory != nullptr && factory->op == Op::kConstant;
}

bool make_the_same(const Instruction& left, const Instruction& right,
                   const Definitions& definitions) {
  return same_operation(left, right) &&
         (left.arguments.empty() ||
          same_operation(*definitions[left.arguments[0]], *definitions[right.arguments[0]]));
}

// The objects that are the variable's values.
IndexSet inner_objects(const Inference& inference, VariableIndex variable) {
  const Abstract values = inference.heap.item(inference.variables[variable], nullptr);
  const Kinds kinds = inference.heap.object_kinds(values.objects);
  const bool fits = values.kinds == 0 && (kinds & ~(kDicts | kinds_of(Kind::kSet))) == 0;
  return fits ? values.objects : IndexSet{};
}

// Whether the `inner` objects are only stored in `variable`, and used at `keys` without deletions.
bool are_used_at(const Loop& loop, const Inference& inference, const IndexSet& inner,
                 const std::vector<Use>& outer_uses, const IndexSet& keys) {
  bool holds = !inner.empty();
  for (const auto& [instruction, behaviour] : inference.behaviours) {
    const bool is_outer = std::ranges::count(outer_uses, instruction, &Use::instruction) != 0;
    for (size_t i = 0; i < behaviour.arguments.size(); ++i) {
      if (!behaviour.arguments[i].objects.intersects(inner) || (is_outer && i == 2)) continue;
      const Use use{instruction, i};
      const bool is_keyed = use.tests_membership() || use.is(Op::kGetItem) ||
                            use.is(Op::kSetItem) ||
                            use.calls({Operation::kGet, Operation::kSetDefault, Operation::kAdd});
      bool is_in_body = false;
      for_each_instruction(loop.body().body, [&](auto& own) { is_in_body |= &own == instruction; });
      holds &= is_in_body ? is_keyed && keys.contains(use.key()) : instruction->op == Op::kReturn;
    }
  }
  return holds;
}

// The kSetItem of a branch that does nothing but give a missing key a new, empty container.
const Instruction* creation_in(const Instruction& branch, const Definitions& definitions) {
  const Instruction* test = branch.op == Op::kIf ? definitions[branch.arguments[0]] : nullptr;
  if (test == nullptr || !Use{test, 1}.tests_membership()) return nullptr;
  const Block& missing = branch.blocks[test->name == Operation::kIn ? 1 : 0];
  if (missing.empty() || !branch.blocks[test->name == Operation::kIn ? 0 : 1].empty())
    return nullptr;
  const Instruction& put = missing.back();
  if (put.op != Op::kSetItem || put.arguments[0] != test->arguments[1] ||
      put.arguments[1] != test->arguments[0] ||
      !makes_empty(definitions[put.arguments[2]], definitions)) {
    return nullptr;
  }
  const bool is_alone = std::ranges::all_of(missing, [&](const Instruction& step) {
    return &step == &put || step.op == Op::kConstant || &step == definitions[put.arguments[2]];
  });
  return is_alone ? &put : nullptr;
}

// Finds the lookups that come after a creation for their key.
void find_creations(const Block& block, const Definitions& definitions, const IndexSet& dict,
                    std::map<Register, const Instruction*> made,
                    std::map<const Instruction*, const Instruction*>& creations) {
  for (size_t i = 0; i < block.size(); ++i) {
    const Instruction& step = block[i];
    const Instruction* put = creation_in(step, definitions);
    if (put != nullptr && dict.contains(put->arguments[0]) && i > 0 &&
        block[i - 1].result == step.arguments[0] && definitions[put->arguments[1]] != nullptr) {
      creations[&step] = creations[&block[i - 1]] = creations[put] = made[put->arguments[1]] = put;
      continue;
    }
    if (step.op == Op::kGetItem && dict.contains(step.arguments[0]) &&
        made.contains(step.arguments[1])) {
      creations[&step] = made[step.arguments[1]];
    }
    for (const Block& inner : step.blocks) {
      find_creations(inner, definitions, dict, made, creations);
    }
  }
}

bool use_setdefault(Loop& loop, const Inference& inference, VariableIndex variable) {
  const auto uses = uses_of(loop, inference, variable);
  if (!uses || !are_used_at(loop, inference, inner_objects(inference, variable), *uses,
                            leading_key_registers(loop))) {
    return false;
  }
  const Definitions definitions = sole_definitions(loop.body());
  IndexSet dict;
  for (const Use& use : *uses) {
    dict.insert(use.instruction->arguments[use.position]);
  }
  std::map<const Instruction*, const Instruction*> creations;
  find_creations(loop.body().body, definitions, dict, {}, creations);
  const auto is_covered = [&](const Use& use) { return creations.contains(use.instruction); };
  if (creations.empty() || !std::ranges::all_of(*uses, is_covered)) return false;

  // The rewrite moves the instructions, so what it needs of them is copied first.
  std::map<const Instruction*, Block> replacements;
  for (const auto& [step, put] : creations) {
    if (step->op != Op::kIf && step->op != Op::kGetItem) continue;
    Builder out(loop.body(), replacements[step], step->line);
    Instruction maker = *definitions[put->arguments[2]];
    for (Register& argument : maker.arguments) {
      argument = out.constant(definitions[argument]->constant);
    }
    out.move(step->result, out.call_method("setdefault", {put->arguments[0], put->arguments[1],
                                                          out.value(std::move(maker))}));
  }
  rewrite(loop.body(), loop.body().body, [&](const Instruction& step, Builder& out) {
    const auto found = replacements.find(&step);
    if (found != replacements.end()) out.keep(std::move(found->second));
    return found != replacements.end();
  });
  return true;
}

}  // namespace

std::optional<Cell> find_nested_cell(const Loop& loop, const Inference& inference,
                                     VariableIndex variable, const IndexSet& keys) {
  const Value& outer = loop.facts[variable].value;
  const auto uses = uses_of(loop, inference, variable);
  if (!uses || uses->empty() || is_set(outer) || !entries_of(outer).empty()) return std::nullopt;
  const Definitions definitions = sole_definitions(loop.body());
  const auto maker_of = [&](const Use& use) {
    const bool sets_default =
        use.calls({Operation::kSetDefault}) && use.instruction->arguments.size() == 3;
    return sets_default ? definitions[use.instruction->arguments[2]] : nullptr;
  };
  const auto makes_missing = [&](const Use& use) {
    if (outer.kind() == Kind::kDefaultDict) return use.is(Op::kGetItem);
    return makes_empty(maker_of(use), definitions) &&
           make_the_same(*maker_of(use), *maker_of(uses->front()), definitions);
  };
  const auto is_at_key = [&](const Use& use) { return keys.contains(use.key()); };
  if (!std::ranges::all_of(*uses, makes_missing) || std::ranges::all_of(*uses, is_at_key) ||
      !are_used_at(loop, inference, inner_objects(inference, variable), *uses, keys)) {
    return std::nullopt;
  }
  return Cell{.container = variable, .position = 0, .is_nested = true};
}

void put_back_nested(Loop& loop, Builder& out, Register container, Register key, Register value) {
  const Register outer_key = out.new_register();
  const auto put = [&] {
    const Register own = out.get_item(value, outer_key);
    const auto add = [&] {
      const Register inner = out.get_item(container, outer_key);
      const Register set = out.constant(Value::library("builtins.set"));
      out.branch(
          out.call("builtins.isinstance", {own, set}),
          [&] { out.call_method("add", {inner, key}); },
          [&] { out.set_item(inner, key, out.get_item(own, key)); });
    };
    out.branch(
        out.compare(outer_key, "in", container),
        [&] { out.branch(out.compare(key, "in", own), add); },
        [&] { out.set_item(container, outer_key, own); });
  };
  out.nest(
      {.op = Op::kForEach, .result = outer_key, .arguments = {value}, .index = loop.new_label()},
      {put});
}

bool create_by_setdefault(Loop& loop, const Inference& inference) {
  return std::ranges::any_of(inference.written, [&](VariableIndex variable) {
    return loop.facts[variable].value.kind() == Kind::kDict &&
           !inner_objects(inference, variable).empty() && use_setdefault(loop, inference, variable);
  });
}

}  // namespace chunkwise::analysis
