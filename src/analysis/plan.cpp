#include "analysis/plan.h"

#include <fmt/format.h>

#include <algorithm>

#include "analysis/carry.h"
#include "analysis/classify.h"
#include "analysis/narrow.h"
#include "analysis/normalize.h"
#include "analysis/simplify.h"

namespace chunkwise {
namespace analysis {
namespace {

std::string at(SourceLine line, std::string_view text) {
  return fmt::format("line {}: {}", line.line, text);
}

Plan sequential(std::string reason) {
  return {.mode = Mode::kSequential, .reason = std::move(reason)};
}

// The analysis sees one object under two names as two objects, so none such may change.
std::string find_aliasing(const Loop& loop) {
  if (std::ranges::all_of(loop.facts, [](auto& facts) { return facts.shares_with.empty(); }))
    return "";
  const Inference inference(loop);
  for (const VariableIndex variable : inference.written) {
    const std::vector<VariableIndex>& others = loop.facts[variable].shares_with;
    if (others.empty() || !inference.reach[variable].intersects(inference.mutated)) continue;
    return at(
        loop.line,
        others[0] == variable
            ? fmt::format("`{}` holds one object in several places, and the loop changes it; "
                          "make a new one for each place",
                          loop.name_of(variable))
            : fmt::format("`{}` and `{}` share an object that the loop changes; give each a copy",
                          loop.name_of(variable), loop.name_of(others[0])));
  }
  return "";
}

// The analysis takes a lookup in a defaultdict to do the same whenever it is replayed.
std::string find_stateful_factory(const Loop& loop) {
  if (loop.program.functions.size() == 1) return "";
  const Inference inference(loop);
  IndexSet used;
  for (const auto& [instruction, behaviour] : inference.behaviours) {
    if (behaviour.filled.empty()) continue;
    used.merge(behaviour.stores);
    for (const VariableIndex variable : behaviour.loads & inference.written) {
      if (!inference.reach[variable].intersects(behaviour.filled)) used.insert(variable);
    }
  }
  if (used.empty()) return "";
  return at(loop.line, fmt::format("a defaultdict's factory uses {}, which the loop changes; make "
                                   "new entries in the loop itself",
                                   loop.names_of(used)));
}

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

const Instruction* find_certain_stop(const Loop& loop) {
  for (const Instruction& statement : loop.body().body) {
    if (statement.op == Op::kStop && !statement.name.empty()) return &statement;
    if (!exits_of(statement).empty()) break;
  }
  return nullptr;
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
  IndexSet needed;
  for (const auto& [instruction, behaviour] : inference.behaviours) {
    const auto column = instruction->op == Op::kGetAttribute
                            ? program.schema.find(instruction->name)
                            : std::nullopt;
    if (column) needed.insert(*column);
    leave |=
        instruction->op == Op::kEmit && std::ranges::any_of(behaviour.arguments, holds_records);
  }
  if (leave) return;
  std::erase_if(program.record_columns, [&](ColumnIndex column) {
    return !needed.contains(column) && std::ranges::count(program.schema.key, column) == 0;
  });
}

// Simplifies a piece program, and gives each variable its role and type. `carry` lists the
// variables that are carried whether or not the body still uses them.
void settle(Loop& loop, const IndexSet& carry, const IndexSet& per_key) {
  simplify(loop, IndexSet{});
  std::ranges::for_each(loop.program.functions, limit_turns);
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
    variable.type = type_of(loop.facts[index].value);
  }
}

Register load_from_home(const Loop& loop, VariableIndex variable, Builder& out) {
  const std::optional<Home>& home = loop.homes[variable];
  if (!home) return out.load(variable);
  const Register parent = load_from_home(loop, home->parent, out);
  if (!home->attribute) return out.get_item(parent, out.constant(home->key));
  return out.value(
      {.op = Op::kGetAttribute, .arguments = {parent}, .name = std::string(home->key.text())});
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

void assemble(const LoweredLoop& lowered, Loop loop, std::vector<Bound> bounds, Plan& plan) {
  for (Bound& bound : bounds) {
    loop.remarks.push_back(
        {loop.line, fmt::format("records are skipped by their `{}`",
                                loop.program.schema.columns[bound.column].name)});
    plan.conditions.push_back(
        {bound.column, bound.relation, loop.add_function(std::move(bound.value))});
  }
  for (FunctionIndex i = lowered.program.functions.size(); i < loop.program.functions.size(); ++i) {
    if (i != loop.program.finish) send_parts_home(loop, loop.program.functions[i]);
  }
  for_each_instruction(loop.body().body, [&](const Instruction& instruction) {
    if (instruction.op != Op::kStop || instruction.name.empty()) return;
    loop.remarks.push_back(
        {instruction.line, "a record that gets here is run by the driver: " + instruction.name});
  });
  for (VariableIndex i = 0; i < loop.facts.size(); ++i) {
    const auto is_sent = [&](const Program& program) {
      return program.variables[i].role != Role::kDriver;
    };
    const bool is_needed = i >= lowered.facts.size() || is_sent(loop.program) ||
                           (plan.totals && is_sent(*plan.totals));
    plan.values.push_back(is_needed ? loop.facts[i].value : Value());
  }
  for (const Sink& sink : loop.program.sinks) {
    bool shows = false;
    for_each_instruction(loop.program.functions[sink.handler].body, [&](const Instruction& step) {
      const bool reaches_state = step.op == Op::kLoad || step.op == Op::kStore;
      shows = shows || (reaches_state && loop.facts[step.index].layout_seen);
    });
    plan.shows_set_order.push_back(shows);
  }
  plan.remarks = std::move(loop.remarks);
  plan.program = std::move(loop.program);
}

std::string why_partly(const Classification& classes) {
  const Loop& loop = classes.split.loop;
  if (classes.split.logged.empty()) {
    return at(loop.line,
              fmt::format("each value of {} depends on all the records before it, so the "
                          "pieces run one after another",
                          loop.names_of(classes.serial)));
  }
  for (const auto& [variable, refusal] : classes.refusals) {
    if (!classes.split.logged.contains(variable)) continue;
    return at(classes.split.logged_line, fmt::format("`{}` {}", loop.name_of(variable), refusal));
  }
  return at(classes.split.logged_line,
            fmt::format("the updates of {} depend on their order, and are made in one place",
                        loop.names_of(classes.split.logged)));
}

void remark_on_carry(Classification& classes) {
  Loop& loop = classes.split.loop;
  const Schema& schema = loop.program.schema;
  for (const Cell& cell : classes.cells) {
    loop.remarks.push_back(
        {loop.line, fmt::format("`{}` is kept for one `{}` at a time", loop.name_of(cell.container),
                                schema.columns[schema.key[0]].name)});
  }
  for (const VariableIndex variable : classes.carried) {
    loop.remarks.push_back(
        {loop.line,
         fmt::format(
             classes.prefix.contains(variable)
                 ? fmt::runtime("`{}` is a running total: a first round finds it at each cut")
                 : fmt::runtime("`{}` is carried: guessed at each cut, then checked"),
             loop.name_of(variable))});
  }
  for (const VariableIndex variable : classes.split.logged) {
    loop.remarks.push_back(
        {classes.split.logged_line,
         fmt::format("`{}` is updated in one place, in record order", loop.name_of(variable))});
  }
}

void plan_pieces(Classification& classes, Plan& plan) {
  Loop& loop = classes.split.loop;
  IndexSet per_key;
  for (const Cell& cell : classes.cells) {
    per_key.merge({cell.value, cell.deleted.value_or(cell.value), *loop.program.current_key});
  }
  remark_on_carry(classes);
  settle(loop, classes.carried | per_key, per_key);
  if (!loop.program.carry().empty() || !loop.deferrals.empty())
    plan.restore = add_restore(loop, classes.rebound, classes.cells);
  plan.restore_at_end =
      !loop.deferrals.empty() || std::ranges::any_of(classes.carried, [&](VariableIndex variable) {
        return loop.facts[variable].used_after;
      });
  if (!classes.totals) return;
  Loop& totals = *classes.totals;
  settle(totals, {}, per_key);
  for (size_t i = totals.facts.size(); i < loop.facts.size(); ++i) {
    totals.add_variable(loop.name_of(i), {});
  }
  // The totals make the carry that the main program starts from.
  totals.program.record_columns = loop.program.record_columns;
  plan.totals = std::move(totals.program);
}

}  // namespace
}  // namespace analysis

Plan plan_loop(const LoweredLoop& lowered) {
  using namespace analysis;
  Loop loop(lowered);
  fix_set_orders(loop);
  for (const auto find : {find_aliasing, find_stateful_factory}) {
    if (std::string reason = find(loop); !reason.empty()) return sequential(std::move(reason));
  }
  normalize(loop);
  if (const Instruction* stop = find_certain_stop(loop))
    return sequential(at(stop->line, stop->name));

  Classification classes = classify(loop);
  std::vector<Bound> bounds = find_bounds(loop, Inference(loop));
  Plan plan{.mode = Mode::kParallel};
  if (!classes.split.logged.empty() || !classes.serial.empty()) {
    plan.mode = Mode::kPartly;
    plan.reason = why_partly(classes);
  }
  if (classes.split.logs_stop) {
    std::optional<Loop> filter = make_filter(loop);
    if (!filter) return sequential(std::move(plan.reason));
    plan.filter = true;
    filter->remarks.push_back(
        {loop.line, "pieces pick the records that matter, and the driver runs the loop on them"});
    settle(*filter, {}, {});
    assemble(lowered, std::move(*filter), std::move(bounds), plan);
    return plan;
  }
  plan_pieces(classes, plan);
  assemble(lowered, std::move(classes.split.loop), std::move(bounds), plan);
  return plan;
}

}  // namespace chunkwise
