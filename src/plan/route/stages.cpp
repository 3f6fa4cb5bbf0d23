// Makes the loop that replays a log from its rows, and the other programs that a route needs.
#include "plan/route/stages.h"

#include <algorithm>

#include "plan/classify/cell_writer.h"
#include "plan/route/unread_columns.h"
#include "plan/write/assemble.h"
#include "transform/sides.h"

namespace chunkwise {
namespace analysis {
namespace {

// The job's functions and variables, with an empty body that reads `schema`.
Loop next_loop(const Loop& earlier, const Schema& schema) {
  Loop loop = earlier;
  Program& program = loop.program;
  program.job_schema = earlier.program.record_schema();
  program.schema = schema;
  program.functions.resize(loop.given_functions);
  loop.body() = {.name = loop.body().name};
  program.sinks.clear();
  program.finish.reset();
  program.current_key.reset();
  for (Variable& variable : program.variables) {
    variable = {.name = variable.name};
  }
  for (VariableFacts& facts : loop.facts) {
    facts.keys_are_local = false;
  }
  loop.group.reset();
  loop.unordered_rows.reset();
  loop.deferrals.clear();
  loop.plain_cells.clear();
  loop.cell_sinks = loop.wanted_cells = {};
  loop.shared_entries.clear();
  loop.sides.clear();
  loop.remarks.clear();
  loop.given_variables = loop.facts.size();
  ++loop.depth;
  return loop;
}

// A row has one addend where the handler expects many.
void add_one(const Sink& sink, const Instruction& add_all, bool may_be_whole, Builder& out) {
  if (add_all.arguments.size() == 1) return out.move(add_all.result, add_all.arguments[0]);
  const Register sum = add_all.arguments[0];
  // -0.0 - 0 is -0.0, but -0.0 + -0 is 0.0, and likewise for a Decimal.
  if (sink.subtracts && sink.peek && may_be_whole) {
    out.branch(out.compare(sum, "==", out.constant(Value::integer(0))), [&] {
      const Register text = out.call("builtins.str", {sum});
      out.branch(out.call_method("startswith", {text, out.constant(Value::str("-"))}),
                 [&] { out.stop(); });
    });
  }
  out.move(add_all.result, out.binary(sum, "+", add_all.arguments[1]));
}

class ReplayWriter {
 public:
  ReplayWriter(const Basis& basis, const LogRoute& route)
      : earlier_(basis.split->program),
        route_(route),
        loop_(next_loop(*basis.split, route.format.schema)),
        key_(loop_.add_variable("the key", {})),
        out_(loop_.body(), loop_.body().body, loop_.line) {}

  VariableIndex key() const { return key_; }

  Loop write() {
    write_from(0);
    if (loop_.reader) fill_unread_columns();
    return std::move(loop_);
  }

 private:
  void fill_unread_columns() {
    rewrite(loop_.body(), loop_.body().body, [&](Instruction& make, Builder& out) {
      for (const ColumnIndex index : earlier_.record_columns) {
        const Column& column = earlier_.record_schema().columns[index];
        if (make.op != Op::kMakeRecord || std::ranges::count(make.keywords, column.name) > 0)
          continue;
        make.keywords.push_back(column.name);
        make.arguments.push_back(out.constant(blank_of(column)));
      }
      return false;
    });
  }

  void write_from(size_t index) {
    const size_t calls = route_.outputs.size();
    const Output& output =
        index < calls ? route_.outputs[index] : route_.bases[index - calls].output;
    const auto own = [&] {
      index < calls ? write_call(output, route_.keys.empty() ? std::nullopt : route_.keys[index])
                    : write_base(route_.bases[index - calls]);
    };
    if (index + 1 == calls + route_.bases.size()) return own();
    const Register tag = out_.value({.op = Op::kField, .index = *output.tag_column});
    out_.branch(out_.compare(tag, "==", out_.constant(Value::integer(output.tag))), own,
                [&] { write_from(index + 1); });
  }

  Register read(const Output& output, uint32_t argument, bool is_key) {
    const Register value = read_packed(loop_, *output.arguments[argument],
                                       {.orders_sets = route_.format.orders_sets}, out_);
    if (!is_key) return value;
    out_.store(key_, value);
    return out_.load(key_);
  }

  void write_call(const Output& output, std::optional<uint32_t> key) {
    const Sink& sink = earlier_.sinks[output.sink];
    Function handler = earlier_.functions[sink.handler];
    const bool may_be_whole =
        sink.fold == Fold::kSum &&
        type_of(*output.arguments[sink.keys], output.schema) != type_of(Value::real(0));
    rewrite(handler, handler.body, [&](const Instruction& instruction, Builder& out) {
      if (instruction.op == Op::kAddAll) add_one(sink, instruction, may_be_whole, out);
      return instruction.op == Op::kAddAll;
    });
    const Register first = loop_.body().registers;
    loop_.body().registers += handler.registers;
    for (uint32_t i = 0; i < handler.parameters; ++i) {
      if (output.arguments[i]) out_.move(first + i, read(output, i, i == key));
    }
    out_.keep(shifted(std::move(handler.body), first));
  }

  void write_base(const LogRoute::Base& base) {
    const Register key = read(base.output, 0, true);
    const Register container = out_.load(base.variable);
    base.output.arguments[1] ? out_.set_item(container, key, read(base.output, 1, false))
                             : void(out_.call_method("add", {container, key}));
  }

  const Program& earlier_;
  const LogRoute& route_;
  Loop loop_;
  const VariableIndex key_;
  Builder out_;
};

// Whether the analysis can see all that the rows' boxes hold.
bool holds_only_data(const Loop& loop, size_t first_box) {
  return std::ranges::none_of(std::span(loop.program.boxes).subspan(first_box),
                              [](const Box& box) { return holds_code(box.type); });
}

}  // namespace

Staged try_stage(const Basis& basis, const Log& log, const LogRoute& route, Purpose purpose) {
  ReplayWriter writer(basis, route);
  Loop loop = writer.write();
  if (!holds_only_data(loop, basis.split->program.boxes.size())) return {};
  for (const VariableIndex variable : log.variables) {
    loop.facts[variable].used_after |= purpose == Purpose::kKeepingAll;
    loop.facts[variable].values_measured &= purpose != Purpose::kKeepingAll;
  }
  if (const IndexSet variables(log.variables);
      !loop.reader || !variables.intersects(IndexSet(loop.reader->dicts))) {
    loop.reader.reset();
  } else if (route.way != LogRoute::Way::kByKey || route.groups || route.cells != variables ||
             !(IndexSet(loop.reader->dicts) - variables).empty() ||
             purpose == Purpose::kKeepingAll) {
    return {};
  }
  if (route.way == LogRoute::Way::kByKey || route.way == LogRoute::Way::kThrough) {
    return plan_by_key(std::move(loop), route, writer.key(), purpose != Purpose::kTrial);
  }
  normalize(loop);
  const bool is_one_piece = route.way == LogRoute::Way::kOneOwner;
  Plan plan = plan_normalised(loop, {is_one_piece ? Carrying::kAll : Carrying::kBounded});
  if (plan.mode == Mode::kSequential) return {};
  return {std::move(plan)};
}

}  // namespace analysis

Plan plan_copy(const Plan& plan, VariableIndex variable) {
  using namespace analysis;
  const HeldShape& held = *plan.basis->split->facts[variable].held;
  Loop loop = next_loop(*plan.basis->split, held.format.schema);
  Builder out(loop.body(), loop.body().body, loop.line);
  const auto read = [&](const std::optional<Packing>& packing) {
    return packing ? read_packed(loop, *packing, box_of(held), out)
                   : out.constant(Value::integer(0));
  };
  out.emit(0,
           {read(held.format.key), read(held.format.value), read(Packing{held.format.position})});
  const FunctionIndex unused = loop.add_function({.name = "unused"});
  loop.program.sinks.push_back({.name = loop.name_of(variable), .operands = 3, .handler = unused});
  settle(loop, {}, {});
  Plan copy{.mode = Mode::kParallel};
  assemble(std::move(loop), {}, copy);
  return copy;
}

Plan trace(const Plan& plan) {
  using namespace analysis;
  Plan traced = plan;
  traced.traced = true;
  if (!plan.basis) return traced;
  auto basis = std::make_shared<Basis>(*plan.basis);
  Program& program = traced.program;
  IndexSet sinks;
  for (const Log& log : plan.logs) {
    for (const SinkIndex sink : log.sinks) {
      if (program.sinks[sink].fold != Fold::kAll) continue;
      sinks.insert(sink);
      program.sinks[sink].operands += program.schema.key.size();
      for (const ColumnIndex column : program.schema.key) {
        basis->arguments[sink].push_back({type_of(Packing{column}, program.schema)});
      }
    }
  }
  Function& body = program.functions[program.body];
  rewrite(body, body.body, [&](Instruction& emit, Builder& out) {
    if (emit.op != Op::kEmit || !sinks.contains(emit.index)) return false;
    for (const ColumnIndex column : program.schema.key) {
      emit.arguments.push_back(out.value({.op = Op::kField, .index = column}));
    }
    return false;
  });
  traced.basis = std::move(basis);
  return traced;
}

Plan find_first_stop(const Plan& plan) {
  using namespace analysis;
  Plan finder{.mode = Mode::kParallel, .program = plan.program, .values = plan.values};
  Program& program = finder.program;
  program.sinks = {{.name = "the first exit",
                    .fold = Fold::kBest,
                    .operands = 2,
                    .handler = program.body,
                    .greatest = false}};
  if (program.finish) program.functions[*std::exchange(program.finish, std::nullopt)].body.clear();
  const auto report = [&](Builder& out) {
    out.emit(0, {out.value({.op = Op::kField, .index = program.schema.key.back()}),
                 out.value({.op = Op::kField, .index = 0})});
    out.effect({.op = Op::kReturn});
  };
  Function& body = program.functions[program.body];
  rewrite(body, body.body, [&](const Instruction& instruction, Builder& out) {
    if (instruction.op == Op::kStop) report(out);
    return instruction.op == Op::kStop || instruction.op == Op::kEmit;
  });
  Block rest = std::exchange(body.body, {});
  Builder out(body, body.body);
  out.attempt([&] { out.keep(std::move(rest)); }, "builtins.BaseException", [&] { report(out); });
  return finder;
}

}  // namespace chunkwise
