#include "plan/classify/carry.h"

#include <algorithm>

#include "analysis/infer/inferrer.h"
#include "transform/normalize/normalize.h"

namespace chunkwise::analysis {
namespace {

// The registers whose values are computed from the variable's.
IndexSet derived_from(const Loop& loop, VariableIndex variable) {
  IndexSet derived;
  for (bool grew = true; std::exchange(grew, false);) {
    for_each_instruction(loop.body().body, [&](const Instruction& instruction) {
      const bool derives = (instruction.op == Op::kLoad && instruction.index == variable) ||
                           std::ranges::any_of(instruction.arguments,
                                               [&](Register r) { return derived.contains(r); });
      if (derives && instruction.result != kNoRegister) grew |= derived.insert(instruction.result);
    });
  }
  return derived;
}

// The parameter's value if it is set, and whether it is.
std::pair<Register, Register> unwrap(Builder& out, Register parameter) {
  const Register value = out.new_register();
  const Register is_set = out.constant(Value::boolean(true));
  out.attempt([&] { out.move(value, parameter); }, "builtins.UnboundLocalError",
              [&] { out.move(is_set, out.constant(Value::boolean(false))); });
  return {value, is_set};
}

// Other names for the variable's object must see its new contents.
void refill(const Value& entry, Builder& out, VariableIndex variable, Register value) {
  const Register object = out.load(variable);
  if (entry.kind() == Kind::kObject) {
    for (size_t i = 0; i < entry.items().size(); i += 2) {
      const std::string name(entry.items()[i].text());
      const Register part =
          out.value({.op = Op::kGetAttribute, .arguments = {value}, .name = name});
      out.effect({.op = Op::kSetAttribute, .arguments = {object, part}, .name = name});
    }
    return;
  }
  out.call_method("clear", {object});
  out.call_method((kinds_of(entry.kind()) & kSequences) != 0 ? "extend" : "update",
                  {object, value});
}

// Whether each object in the variable that gains items also loses them.
bool stays_small(const Loop& loop, const Inference& inference, VariableIndex variable,
                 bool follows_carry) {
  IndexSet grown;
  IndexSet emptied;
  for_each_instruction(loop.body().body, [&](const Instruction& instruction) {
    const Behaviour& behaviour = inference.of(instruction);
    const bool at_constant = instruction.op == Op::kSetAttribute ||
                             (instruction.op == Op::kSetItem &&
                              (inference.heap.object_kinds(behaviour.mutated) & kDicts) == 0);
    if (!at_constant) grown.merge(behaviour.mutated | behaviour.filled);
    if (among(instruction.name, {Operation::kClear, Operation::kPopItem}))
      emptied.merge(behaviour.mutated);
  });
  return std::ranges::all_of(inference.reach[variable] & grown, [&](uint32_t id) {
    const Object& object = inference.heap[id];
    const bool is_within_emptied = inference.variables[variable].objects.intersects(emptied);
    const bool is_record = object.is(kDicts) && object.rest.empty();
    return is_within_emptied || is_record || object.bounded || emptied.contains(id) ||
           (object.loses_items && (follows_carry || object.is(kSequences)));
  });
}

}  // namespace

bool is_bounded(const Loop& loop, const Inference& inference, VariableIndex variable,
                bool follows_carry) {
  bool is_reset = false;
  for_each_instruction(loop.body().body, [&](const Instruction& instruction) {
    if (instruction.op != Op::kStore || instruction.index != variable) return;
    is_reset |= instruction.arguments.empty() ||
                !std::ranges::all_of(inference.of(instruction).arguments[0].objects,
                                     [&](uint32_t id) { return inference.heap[id].at_entry; });
  });
  return is_reset || stays_small(loop, inference, variable, follows_carry);
}

bool is_bounded_cell(const Loop& loop, const Inference& inference, VariableIndex cell) {
  return stays_small(loop, inference, cell, true);
}

bool never_forgets(const Loop& loop, const Inference& inference, VariableIndex variable,
                   bool counts_feedback) {
  const auto definitions = sole_definitions(loop.body());
  const IndexSet derived = derived_from(loop, variable);
  bool only_adds = inference.rebound.contains(variable);
  for_each_instruction(loop.body().body, [&](const Instruction& store) {
    if (store.op != Op::kStore || store.index != variable) return;
    const Instruction* sum = store.arguments.empty() ? nullptr : definitions[store.arguments[0]];
    const bool adds = sum != nullptr && sum->op == Op::kBinary && sum->name.has(kAdditive);
    const Instruction* old = adds ? definitions[sum->arguments[0]] : nullptr;
    only_adds &= old != nullptr && old->op == Op::kLoad && old->index == variable &&
                 !(counts_feedback && derived.contains(sum->arguments[1]));
  });
  return only_adds;
}

std::string why_not_carried(const Loop& loop, const Inference& inference, const IndexSet& carry,
                            VariableIndex variable, const VariableFacts& facts) {
  const Heap& heap = inference.heap;
  const Abstract& value = inference.variables[variable];
  const Abstract everything = heap.everything_in(value);
  if ((everything.kinds & kForeign) != 0) return "holds a library object";
  for (const uint32_t id : everything.objects) {
    const Object& object = heap[id];
    const bool changes = inference.mutated.contains(id);
    const bool is_code = object.is(kinds_of(kIterator, Kind::kFunction, Kind::kBuilt));
    const bool is_live =
        object.kind == Kind::kFunction && loop.program.functions[object.index].is_live;
    if (is_code && !is_live && (!object.at_entry || !inference.is_frozen({0, {id}})))
      return "holds an iterator or a closure";
    if (object.is_loose_set() && facts.layout_seen) {
      return "holds a set whose order is seen after the loop; use sorted() on it there";
    }
    const bool is_refilled = value.objects.contains(id) && !inference.rebound.contains(variable) &&
                             (object.kind != Kind::kObject ||
                              std::ranges::all_of(object.parts, &Object::Part::from_birth));
    if (object.at_entry && object.is_mutable && loop.facts[variable].elements_escape &&
        !is_refilled && (changes || facts.used_after)) {
      return "holds an object that has other names too";
    }
  }
  if (heap.mutable_reach(value).empty()) return "";
  std::vector<Abstract> held;
  for (VariableIndex other = 0; other < inference.variables.size(); ++other) {
    if (carry.contains(other) || !inference.written.contains(other))
      held.push_back(inference.variables[other]);
  }
  const IndexSet shared = Sharing(loop, inference).shared_among(held) & everything.objects;
  const bool matters =
      shared.intersects(inference.mutated) || (facts.used_after && !shared.empty());
  return matters ? "may hold an object that is also kept elsewhere; store a copy of it" : "";
}

FunctionIndex add_restore(Loop& loop, const IndexSet& rebound, const std::vector<Cell>& cells) {
  const std::vector<VariableIndex> carry = loop.program.carry();
  const auto count = static_cast<uint32_t>(carry.size());
  Function restore{.name = "restore", .parameters = count, .registers = count};
  Builder out(restore, restore.body, loop.line);
  const auto parameter = [&](VariableIndex variable) {
    return static_cast<Register>(std::ranges::find(carry, variable) - carry.begin());
  };
  for (const VariableIndex variable : carry) {
    if (loop.program.variables[variable].role != Role::kCarried) continue;
    const VariableFacts& facts = loop.facts[variable];
    const Kinds refillable = kDicts | kinds_of(Kind::kList, Kind::kSet, Kind::kDeque);
    if (!rebound.contains(variable) &&
        ((kinds_of(facts.value.kind()) & refillable) != 0 ||
         (facts.value.kind() == Kind::kObject && facts.elements_escape))) {
      refill(facts.value, out, variable, parameter(variable));
    } else if (loop.homes[variable]) {
      out.store(variable, parameter(variable));
    } else {
      const auto [value, is_set] = unwrap(out, parameter(variable));
      out.branch(is_set, [&] { out.store(variable, value); }, [&] { out.unbind(variable); });
    }
  }
  // The driver may go on with the current key's records, even if nothing reads the rest.
  for (const Cell& cell : cells) {
    if (loop.facts[cell.container].used_after) continue;
    const auto [value, is_set] = unwrap(out, parameter(cell.value));
    put_back(loop, cell, out, parameter(*loop.program.current_key), value, is_set,
             cell.deleted ? parameter(*cell.deleted) : kNoRegister);
  }
  for (const auto& [cell, key] : loop.plain_cells) {
    const Register deleted = cell.deleted ? out.load(*cell.deleted) : kNoRegister;
    const Register value = out.constant(Value::none());
    const Register is_set = out.is_bound(cell.value);
    out.branch(is_set, [&] { out.move(value, out.load(cell.value)); });
    put_back(loop, cell, out, out.load(key), value, is_set, deleted);
  }
  finish_deferrals(loop, out);
  return loop.add_function(std::move(restore));
}

}  // namespace chunkwise::analysis
