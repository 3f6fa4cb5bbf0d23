#include "plan/write/assemble.h"

#include <fmt/format.h>

#include <algorithm>

#include "plan/groups/closing.h"
#include "plan/groups/growth.h"
#include "plan/write/lengths.h"
#include "program/operations.h"
#include "program/set_order.h"
#include "transform/normalize/normalize.h"
#include "transform/normalize/simplify.h"
#include "transform/sides.h"

namespace chunkwise::analysis {
namespace {

// A piece may run past a `break`, or from a wrong guess, where a `while` loop need never end. So it
// leaves a long one to the driver, which runs only the records that CPython would.
void limit_turns(Function& body) {
  constexpr int64_t kMaxTurns = 1 << 16;
  rewrite(body, body.body, [](Instruction& loop, Builder& out) {
    if (loop.op != Op::kLoop) return false;
    const Register turns = out.new_register();
    out.move(turns, out.constant(Value::integer(0)));
    Block turn;
    out.fill(turn, [&] {
      out.move(turns, out.binary(turns, "+", out.constant(Value::integer(1))));
      out.branch(out.compare(turns, ">", out.constant(Value::integer(kMaxTurns))),
                 [&] { out.stop(); });
      out.keep(std::move(loop.blocks[0]));
    });
    loop.blocks[0] = std::move(turn);
    out.keep(std::move(loop));
    return true;
  });
}

// Records that stay in the pieces need only the columns that are read there.
void narrow_records(Loop& loop, const Inference& inference) {
  Program& program = loop.program;
  const auto holds_records = [&](const Abstract& value) {
    return (inference.heap.everything_in(value).kinds & kRecord) != 0;
  };
  bool leave = inference.reads_whole_records;
  for (const VariableIndex variable : inference.written) {
    leave |= loop.facts[variable].used_after && holds_records(inference.variables[variable]);
  }
  // The rows that a held collection had are written again with those that the loop adds.
  for (const VariableFacts& facts : loop.facts) {
    const auto is_record = [](const Shape& shape) { return shape.kind == Kind::kRecord; };
    leave |= facts.held && facts.may_hold &&
             (has_shape(facts.held->key, is_record) || has_shape(facts.held->value, is_record));
  }
  IndexSet needed;
  for (const auto& [instruction, behaviour] : inference.behaviours) {
    const auto column = instruction->op == Op::kGetAttribute
                            ? program.record_schema().find(instruction->name)
                            : std::nullopt;
    if (column) needed.insert(*column);
    leave |=
        instruction->op == Op::kEmit && std::ranges::any_of(behaviour.arguments, holds_records);
  }
  if (leave) return;
  std::erase_if(program.record_columns, [&](ColumnIndex column) {
    return !needed.contains(column) && std::ranges::count(program.record_schema().key, column) == 0;
  });
}

bool makes_sets_in_order(const Heap& heap) {
  for (uint32_t id = 0; id < heap.size(); ++id) {
    if (heap[id].is(kSets) && !heap[id].is_loose_set()) return true;
  }
  return false;
}

// The driver keeps the parts of a record in the record.
void send_parts_home(Loop& loop, Function& function) {
  rewrite(function, function.body, [&](Instruction& instruction, Builder& out) {
    const bool is_access = instruction.op == Op::kLoad || instruction.op == Op::kStore;
    if (!is_access || !loop.homes[instruction.index]) return false;
    if (instruction.op == Op::kLoad) {
      return out.move(instruction.result, load_from_home(loop, instruction.index, out)), true;
    }
    const Home& home = *loop.homes[instruction.index];
    const Register parent = load_from_home(loop, home.parent, out);
    if (home.attribute) {
      out.effect({.op = Op::kSetAttribute,
                  .arguments = {parent, instruction.arguments[0]},
                  .name = std::string(home.key.text())});
    } else {
      out.set_item(parent, out.constant(home.key), instruction.arguments[0]);
    }
    return true;
  });
}

bool is_read_by_key(const Loop& loop, const Inference& inference, VariableIndex variable) {
  const auto uses = uses_of(loop, inference, variable);
  const HeldShape& shape = loop.facts[variable].sent->shape;
  return shape.format.key && shape.format.value && uses &&
         std::ranges::all_of(*uses, [](const Use& use) {
           return use.tests_membership() || use.is(Op::kGetItem) || use.calls({Operation::kGet}) ||
                  use.takes_length() || use.is(Op::kForEach);
         });
}

void note_unseen_orders(Function& body, const Inference& inference) {
  for_each_instruction(body.body, [&](Instruction& step) {
    if (step.op != Op::kBinary && step.op != Op::kInPlace && step.op != Op::kCallMethod &&
        step.op != Op::kCallLibrary) {
      return;
    }
    const IndexSet touched = inference.of(step).result.objects | inference.of(step).mutated;
    const bool is_unseen = !touched.empty() && std::ranges::all_of(touched, [&](uint32_t id) {
      return inference.heap[id].is(kSets) && !inference.heap[id].walked;
    });
    step.index = is_unseen ? kOrderUnseen : 0;
  });
}

}  // namespace

Arguments settle(Loop& loop, const IndexSet& carry, const IndexSet& per_key) {
  simplify(loop, IndexSet{});
  if (!loop.is_solo) std::ranges::for_each(loop.program.functions, limit_turns);
  renumber(loop.body(), {});
  const Inference inference(loop);
  narrow_records(loop, inference);
  IndexSet used = carry | inference.written;
  for_each_instruction(loop.body().body, [&](const Instruction& instruction) {
    used.merge(inference.of(instruction).loads);
  });
  if (!used.intersects(per_key)) loop.program.current_key.reset();
  for (const VariableIndex index : used) {
    Variable& variable = loop.program.variables[index];
    variable.role = per_key.contains(index)                                      ? Role::kPerKey
                    : carry.contains(index) || inference.written.contains(index) ? Role::kCarried
                                                                                 : Role::kConstant;
    variable.grows = variable.role != Role::kConstant && grows(inference, index);
    const VariableFacts& facts = loop.facts[index];
    variable.type = facts.sent ? type_of_whole(facts.sent->shape) : type_of(facts.value);
    variable.is_read_by_key = facts.sent && is_read_by_key(loop, inference, index);
  }
  for (VariableIndex index = 0; index < loop.facts.size(); ++index) {
    loop.program.orders_sets |= loop.facts[index].layout_seen;
  }
  loop.program.orders_sets &= makes_sets_in_order(inference.heap);
  loop.program.walks_sets = inference.walks_sets;
  if (inference.walks_sets) note_unseen_orders(loop.body(), inference);
  Arguments arguments = describe_arguments(loop, inference);
  loop.logs_loose_sets.clear();
  for (const std::vector<Argument>& call : arguments) {
    loop.logs_loose_sets.push_back(std::ranges::any_of(call, &Argument::holds_loose_set));
  }
  return arguments;
}

Register load_from_home(const Loop& loop, VariableIndex variable, Builder& out) {
  const std::optional<Home>& home = loop.homes[variable];
  if (!home) return out.load(variable);
  const Register parent = load_from_home(loop, home->parent, out);
  if (!home->attribute) return out.get_item(parent, out.constant(home->key));
  return out.value(
      {.op = Op::kGetAttribute, .arguments = {parent}, .name = std::string(home->key.text())});
}

void assemble(Loop loop, std::vector<Bound> bounds, Plan& plan) {
  for (Bound& bound : bounds) {
    loop.remarks.push_back(
        {loop.line, fmt::format("records are skipped by their `{}`",
                                loop.program.schema.columns[bound.column].name)});
    plan.conditions.push_back(
        {bound.column, bound.relation, loop.add_function(std::move(bound.value))});
  }
  for (FunctionIndex i = loop.given_functions; i < loop.program.functions.size(); ++i) {
    if (i != loop.program.finish) send_parts_home(loop, loop.program.functions[i]);
  }
  for_each_instruction(loop.body().body, [&](const Instruction& instruction) {
    if (instruction.op != Op::kStop || instruction.name.empty()) return;
    loop.remarks.push_back({instruction.line, "a record that gets here is run by the driver: " +
                                                  instruction.name.text()});
  });
  for (VariableIndex i = 0; i < loop.facts.size(); ++i) {
    const auto is_sent = [&](const Program& program) {
      return program.variables[i].role != Role::kDriver;
    };
    const bool is_needed = i >= loop.given_variables || is_sent(loop.program) ||
                           (plan.totals && is_sent(*plan.totals));
    plan.values.push_back(is_needed ? loop.facts[i].value : Value());
    if (loop.facts[i].sent) plan.copies.emplace(i, *loop.facts[i].sent);
  }
  for (const Sink& sink : loop.program.sinks) {
    bool shows = false;
    for_each_instruction(loop.program.functions[sink.handler].body, [&](const Instruction& step) {
      const bool reaches_state = step.op == Op::kLoad || step.op == Op::kStore;
      shows = shows || (reaches_state && loop.facts[step.index].layout_seen);
    });
    plan.shows_set_order.push_back(shows && loop.logs_loose_sets[plan.shows_set_order.size()]);
  }
  measure_boxes(loop);
  // The totals leave groups open at the cuts, and the pieces start from what they left.
  if (loop.group && !extract_closing(loop, !plan.totals)) plan.mode = Mode::kSequential;
  if (loop.depth == 0) plan.counted.assign(loop.counted.begin(), loop.counted.end());
  plan.sides = std::move(loop.sides);
  plan.remarks = std::move(loop.remarks);
  plan.program = std::move(loop.program);
}

}  // namespace chunkwise::analysis
