#include "transform/sides.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/scratch.h"
#include "program/operations.h"
#include "program/sort_key.h"
#include "transform/containers.h"

namespace chunkwise::analysis {
namespace {

bool looks_up(const Use& use) {
  return use.tests_membership() || use.is(Op::kGetItem) || use.calls({Operation::kGet});
}

bool tests_truth(const Use& use) {
  return use.is(Op::kIf) || (use.is(Op::kUnary) && use.instruction->name.has(kTestsTruth));
}

// Whether nothing but a defaultdict's lookups changes the variable, and no copy of a mutable part
// of it could be mistaken for that part.
bool is_only_looked_into(const Loop& loop, const Inference& inference, VariableIndex variable) {
  const IndexSet& outer = inference.variables[variable].objects;
  const IndexSet inside = inference.heap.mutable_reach(inference.variables[variable]);
  bool holds = true;
  for_each_instruction(loop.body().body, [&](const Instruction& instruction) {
    const Behaviour& behaviour = inference.of(instruction);
    holds &= !behaviour.mutated.intersects(inside) && !behaviour.filled.intersects(inside - outer);
  });
  // Two reads of one entry give two objects, and so do a read and the source's copy.
  for (const auto& [instruction, behaviour] : inference.behaviours) {
    if (instruction->op != Op::kCompare || !instruction->name.has(kIdentifies)) continue;
    const IndexSet& left = behaviour.arguments[0].objects;
    const IndexSet& right = behaviour.arguments[1].objects;
    holds &= left.empty() || right.empty() || !(left | right).intersects(inside);
  }
  return holds && std::ranges::none_of(inference.written - IndexSet{variable}, [&](auto other) {
           return inference.reach[other].intersects(inside);
         });
}

bool is_constant(const Loop& loop, const Inference& inference, VariableIndex variable) {
  return !inference.reach[variable].intersects(inference.mutated) &&
         is_only_looked_into(loop, inference, variable);
}

// What nobody will see need not be inserted.
bool skip_insertions(Loop& loop, const Inference& inference, VariableIndex variable,
                     std::vector<Use> uses) {
  const VariableFacts& facts = loop.facts[variable];
  const Value empty = facts.held->empty;
  // The factory is then called later. The front end watches its code, but not its variables.
  const auto reads_variables = [&](const Use& use) {
    return !inference.of(*use.instruction).loads.empty();
  };
  if (empty.kind() != Kind::kDefaultDict || empty.items().back().kind() == Kind::kNone ||
      (facts.used_after && (facts.keys_seen || std::ranges::any_of(uses, reads_variables))) ||
      !is_only_looked_into(loop, inference, variable) ||
      !std::ranges::all_of(uses, [](const Use& use) { return use.is(Op::kGetItem); })) {
    return false;
  }
  const Value& factory = empty.items().back();
  const VariableIndex holder =
      loop.add_variable("the default of " + loop.name_of(variable), factory);
  // Without a handler, a factory that raises needlessly only leaves the record to the driver.
  bool catches = false;
  for_each_instruction(loop.body().body,
                       [&](const Instruction& step) { catches |= step.op == Op::kTry; });
  replace_uses(loop, uses, [&](const Use& use, Builder& out) {
    const Register dict = use.instruction->arguments[0];
    const Register result = use.instruction->result;
    const auto make = [&] { return make_default(factory, holder, out); };
    if (!catches) return out.move(result, out.call_method("get", {dict, use.key(), make()}));
    out.branch(
        out.compare(use.key(), "in", dict),
        [&] { out.move(result, out.call_method("get", {dict, use.key()})); },
        [&] { out.move(result, make()); });
  });
  return true;
}

// A lookup that would insert is left to the driver.
bool stop_at_insertions(Loop& loop, const Inference& inference, VariableIndex variable) {
  auto uses = uses_of(loop, inference, variable);
  if (!uses || loop.facts[variable].held->empty.kind() != Kind::kDefaultDict) return false;
  std::erase_if(*uses, [](const Use& use) { return !use.is(Op::kGetItem); });
  replace_uses(loop, *uses,
               [](const Use& use, Builder& out) { look_up_or_stop(*use.instruction, out); });
  return !uses->empty();
}

bool fix_size(Loop& loop, VariableIndex variable, std::vector<Use> uses) {
  std::erase_if(uses, [](const Use& use) { return !use.takes_length() && !tests_truth(use); });
  if (uses.empty()) return false;
  const VariableIndex size =
      loop.add_variable(fmt::format("len({})", loop.name_of(variable)),
                        Value::integer(static_cast<int64_t>(loop.facts[variable].held->size)));
  replace_uses(loop, uses, [&](const Use& use, Builder& out) {
    Instruction old = *use.instruction;
    old.arguments[0] = out.load(size);
    use.takes_length() ? out.move(old.result, old.arguments[0]) : out.keep(std::move(old));
  });
  return true;
}

// As a frontier's loop reads its graph. A join then moves only the rows' scalars, and decodes each
// entry once.
bool is_read_once_a_row(const Loop& loop, VariableIndex variable) {
  const auto is_read = [&](const Instruction& step) {
    return step.op == Op::kLoad && step.index == variable;
  };
  bool is_dear = false;
  for_each_instruction(loop.body().body, [&](const Instruction& step) {
    is_dear |= step.op == Op::kUnbox && !loop.program.boxes[step.index].gives_length;
    if (!is_loop(step)) return;
    for_each_within(step, [&](const Instruction& inner) { is_dear |= is_read(inner); });
  });
  const auto uses = uses_of(loop, Inference(loop), variable);
  return !is_dear && loop.program.job_schema && uses && !uses->empty() &&
         std::ranges::all_of(*uses, [&](const Use& use) {
           return looks_up(use) && use.key() == uses->front().key();
         });
}

Register read_union(const Schema& schema, const Packing& packing, Builder& out, size_t item = 1) {
  if (item == packing.items.size()) return out.constant(Value::none());
  const auto field = [&](size_t i) {
    return out.value({.op = Op::kField, .index = *packing.items[i].column});
  };
  if (item + 1 == packing.items.size() && packing.whole.number == 0) return field(item);
  const auto kind = static_cast<int64_t>(kind_of(schema.columns[*packing.items[item].column].type));
  const Register value = out.new_register();
  out.branch(
      out.compare(field(0), "==", out.constant(Value::integer(kind))),
      [&] { out.move(value, field(item)); },
      [&] { out.move(value, read_union(schema, packing, out, item + 1)); });
  return value;
}

// Joins the variable, unless it is joined already. Returns the first column that the join adds.
ColumnIndex add_side(Loop& loop, VariableIndex variable) {
  const RowFormat& format = loop.facts[variable].held->format;
  Program& program = loop.program;
  ColumnIndex first = program.schema.columns.size();
  for (auto side = loop.sides.rbegin(); side != loop.sides.rend(); ++side) {
    first -= side->columns.size() + 1;
    if (side->variable == variable) return first;
  }
  SideUse& side = loop.sides.emplace_back(SideUse{variable});
  if (format.value) {
    for_each_leaf(*format.value,
                  [&](const Packing& leaf) { side.columns.push_back(*leaf.column); });
  }
  program.job_schema = Schema(program.record_schema());
  first = program.schema.columns.size();
  program.schema = joined_schema(program.schema, format.schema, side.columns);
  // They mean something only where there is an entry, and then they are as in the side.
  for (size_t i = 0; i < side.columns.size(); ++i) {
    program.schema.columns[first + i] = format.schema.columns[side.columns[i]];
  }
  return first;
}

}  // namespace

Box box_of(const HeldShape& held) {
  return {.classes = held.classes, .orders_sets = held.format.orders_sets};
}

Register read_packed(Loop& loop, const Packing& packing, const Box& model, Builder& out) {
  if (packing.whole.is_union()) return read_union(loop.program.schema, packing, out);
  if (!packing.column) {
    std::vector<Register> items;
    for (const Packing& item : packing.items) {
      if (packing.whole.kind == Kind::kDict) {
        items.push_back(out.constant(Value::str(packing.whole.names.at(items.size() / 2))));
      }
      items.push_back(read_packed(loop, item, model, out));
    }
    const Whole& whole = packing.whole;
    if (whole == Whole::range()) return out.call("builtins.range", std::move(items));
    Instruction make{.op = Op::kMakeTuple, .arguments = std::move(items)};
    if (whole.kind == Kind::kDict) make.op = Op::kMakeDict;
    if (whole.kind == Kind::kList) make.op = Op::kMakeList;
    if (whole.kind == Kind::kObject) {
      make.keywords = whole.names;
      make.op = Op::kMakeObject;
      make.index = model.classes.empty() ? whole.number : model.classes.at(whole.number);
    }
    for (const ColumnIndex column : whole.columns) {
      make.op = Op::kMakeRecord;
      make.keywords.push_back(loop.program.record_schema().columns[column].name);
    }
    return out.value(std::move(make));
  }
  const Register field = out.value({.op = Op::kField, .index = *packing.column});
  if (!packing.boxed) return field;
  std::vector<Box>& boxes = loop.program.boxes;
  boxes.emplace_back(model).type =
      model.classes.empty() ? *packing.boxed : renumber_classes(*packing.boxed, model.classes);
  return out.value(
      {.op = Op::kUnbox, .arguments = {field}, .index = static_cast<uint32_t>(boxes.size() - 1)});
}

void read_source(Loop& loop, const HeldShape& source) {
  CW_CHECK(!source.format.schema.columns.empty());
  loop.program.job_schema = std::exchange(loop.program.schema, source.format.schema);
  rewrite(loop.body(), loop.body().body, [&](const Instruction& instruction, Builder& out) {
    if (instruction.op != Op::kField) return false;
    const auto& packing = instruction.index == 0 ? source.format.key : source.format.value;
    out.move(instruction.result, packing ? read_packed(loop, *packing, box_of(source), out)
                                         : out.constant(Value::none()));
    return true;
  });
}

bool read_held(Loop& loop, const Inference& inference) {
  const Schema& schema = loop.program.schema;
  const Grouping leading{schema.columns[schema.key[0]].type, false};
  for (const VariableIndex variable : held_among(loop, inference.written)) {
    const auto uses = uses_of(loop, inference, variable);
    if (!uses || uses->empty()) continue;
    if (skip_insertions(loop, inference, variable, *uses)) return true;
    if (!is_constant(loop, inference, variable)) continue;
    if (fix_size(loop, variable, *uses)) return true;
    if (loop.facts[variable].held->format.grouping == leading &&
        use_side(loop, inference, variable, leading_key_registers(loop), false)) {
      return true;
    }
  }
  return false;
}

bool use_side(Loop& loop, const Inference& inference, VariableIndex variable, const IndexSet& keys,
              bool has_strays) {
  const HeldShape held = *loop.facts[variable].held;
  auto uses = uses_of(loop, inference, variable);
  if (!uses || !held.format.key || held.format.schema.key[0] != 0 ||
      !is_constant(loop, inference, variable)) {
    return false;
  }
  std::erase_if(*uses, [&](const Use& use) {
    return !looks_up(use) || !keys.contains(use.key()) ||
           (is_set(held.empty) && !use.tests_membership());
  });
  if (uses->empty()) return false;

  ColumnIndex column = add_side(loop, variable);
  std::optional<Packing> value = held.format.value;
  if (value) for_each_leaf(*value, [&](Packing& leaf) { leaf.column = column++; });
  replace_uses(loop, *uses, [&](const Use& use, Builder& out) {
    const Instruction& old = *use.instruction;
    const Register present = out.new_register();
    out.move(present, out.value({.op = Op::kField, .index = column}));
    if (has_strays) {
      out.branch(present, [&] {
        out.move(present, out.compare(use.key(), "==", out.value({.op = Op::kField, .index = 0})));
      });
    }
    if (use.tests_membership()) {
      const std::string sense = old.name == Operation::kIn ? "bool" : "not";
      return out.move(old.result,
                      out.value({.op = Op::kUnary, .arguments = {present}, .name = sense}));
    }
    const auto miss = [&] {
      if (use.calls({Operation::kGet})) {
        out.move(old.result,
                 old.arguments.size() > 2 ? old.arguments[2] : out.constant(Value::none()));
      } else if (held.empty.kind() == Kind::kCounter) {
        out.move(old.result, out.constant(Value::integer(0)));
      } else {
        raise_key_error(use.key(), out);
      }
    };
    Box box = box_of(held);
    box.is_only_read = true;
    out.branch(present, [&] { out.move(old.result, read_packed(loop, *value, box, out)); }, miss);
  });
  return true;
}

void look_up_or_stop(const Instruction& subscript, Builder& out) {
  const std::vector<Register>& dict_and_key = subscript.arguments;
  out.branch(out.compare(dict_and_key[1], "not in", dict_and_key[0]), [&] { out.stop(); });
  out.move(subscript.result, out.call_method("get", dict_and_key));
}

bool send_copy(Loop& loop, VariableIndex variable, Sending least) {
  const HeldShape held = *loop.facts[variable].held;
  if (held.sending < least) return false;
  const Inference inference(loop);
  if (inference.rebound.contains(variable)) return false;
  if (!is_constant(loop, inference, variable)) {
    Loop hopeful = loop;
    const bool helps = least == Sending::kIfNeeded &&
                       stop_at_insertions(hopeful, Inference(hopeful), variable) &&
                       send_copy(hopeful, variable, least);
    if (helps) loop = std::move(hopeful);
    return helps;
  }
  const auto uses = uses_of(loop, inference, variable);
  const bool by_key = uses && held.format.key && std::ranges::all_of(*uses, looks_up);
  const VariableIndex copy = loop.add_variable(loop.name_of(variable), {});
  loop.facts[copy].sent = {variable, held, !by_key && !is_set(held.empty)};
  for (Function& function : loop.program.functions) {
    for_each_instruction(function.body, [&](Instruction& load) {
      if (load.op == Op::kLoad && load.index == variable) load.index = copy;
    });
  }
  loop.remarks.push_back(
      {loop.line, fmt::format("each piece gets a copy of `{}`", loop.name_of(variable))});
  return true;
}

bool send_copies(Loop& loop) {
  const auto is_sendable = [](const VariableFacts& facts) {
    return facts.held && facts.held->sending >= Sending::kOverGathers;
  };
  if (std::ranges::none_of(loop.facts, is_sendable)) return false;
  bool sent = false;
  for (const VariableIndex variable : held_among(loop, Inference(loop).written)) {
    const bool has_containers = holds_mutables(loop.facts[variable].held->value);
    const bool joins_dearly = has_containers && !is_read_once_a_row(loop, variable);
    sent |= send_copy(loop, variable, joins_dearly ? Sending::kOverGathers : Sending::kOverJoins);
  }
  return sent;
}

Type type_of_whole(const HeldShape& held) {
  Type type = type_of(held.empty);
  std::vector<Type>& parts = type.shapes.at(0).parts;
  if (held.format.key) parts.at(0) = held.key;
  if (held.format.value) parts.at(held.format.key ? 1 : 0) = held.value;
  return type;
}

bool is_of_side(const Loop& loop, ColumnIndex column) {
  size_t own = loop.program.schema.columns.size();
  for (const SideUse& side : loop.sides) {
    own -= side.columns.size() + 1;
  }
  return column >= own;
}

IndexSet held_among(const Loop& loop, const IndexSet& variables) {
  IndexSet held;
  for (const VariableIndex variable : variables) {
    // A later form of the loop has more variables, of the analysis's own, which are never held.
    if (variable < loop.facts.size() && loop.facts[variable].held) held.insert(variable);
  }
  return held;
}

IndexSet held_as_wholes(const Loop& loop, const Inference& inference) {
  IndexSet wholes;
  for (const VariableIndex variable : held_among(loop, inference.written)) {
    const auto uses = uses_of(loop, inference, variable);
    const bool is_list = loop.facts[variable].held->empty.kind() == Kind::kList;
    const auto is_of_entry = [&](const Use& use) {
      return is_list ? use.calls({Operation::kAppend})
                     : looks_up(use) || use.is(Op::kSetItem) || use.is(Op::kDeleteItem) ||
                           use.calls({Operation::kSetDefault, Operation::kPop, Operation::kAdd,
                                      Operation::kDiscard, Operation::kRemove});
    };
    if (!uses || !std::ranges::all_of(*uses, is_of_entry)) wholes.insert(variable);
  }
  return wholes;
}

}  // namespace chunkwise::analysis
