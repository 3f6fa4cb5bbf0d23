#include "plan/groups/excerpts.h"

#include <algorithm>
#include <numeric>

#include "analysis/edit.h"
#include "plan/classify/sharing.h"
#include "plan/groups/growth.h"
#include "plan/route/logs.h"
#include "plan/write/assemble.h"
#include "transform/sides.h"
#include "transform/survey.h"

namespace chunkwise {
namespace {

using namespace analysis;  // NOLINT(google-build-using-namespace)

// Those that only the driver or the end of a stretch runs.
IndexSet functions_around_body(const Plan& plan, const Program& program) {
  IndexSet functions;
  const auto add = [&](std::optional<FunctionIndex> function) {
    if (function) functions.insert(*function);
  };
  for (const Sink& sink : program.sinks) {
    std::ranges::for_each(std::array{std::optional(sink.handler), sink.limit, sink.peek}, add);
  }
  add(plan.restore);
  add(program.finish);
  if (program.closing) add(program.closing->function);
  functions.erase(program.body);
  return functions;
}

// Keeps these registers in variables, from one turn to the next.
void keep_in_variables(Function& body, const std::map<Register, VariableIndex>& homes) {
  rewrite(body, body.body, [&](Instruction& step, Builder& out) {
    for (Register& argument : step.arguments) {
      if (homes.contains(argument)) argument = out.load(homes.at(argument));
    }
    const auto home = homes.find(step.result);
    if (home != homes.end()) step.result = out.new_register();
    const Instruction store{.op = Op::kStore,
                            .arguments = {step.result},
                            .index = home != homes.end() ? home->second : 0,
                            .line = step.line};
    const bool is_compound = !step.blocks.empty();
    if (home != homes.end() && is_compound) {
      step.blocks.back().insert(step.blocks.back().begin(), store);
    }
    out.keep(std::move(step));
    if (home != homes.end() && !is_compound) out.keep(store);
    return true;
  });
}

}  // namespace

Excerpts::Excerpts(const Plan& plan, const Program& program) : program_(program), base_(program) {
  const IndexSet around = functions_around_body(plan, program);
  for (FunctionIndex index = 0; index < base_.functions.size(); ++index) {
    if (around.contains(index) || index == base_.body) base_.functions[index].body.clear();
    is_possible_ &= !variables_in(base_.functions[index]).intersects(IndexSet(program.carry()));
  }
  is_possible_ &= std::ranges::none_of(program.boxes, &Box::gives_length);
  for (Variable& variable : base_.variables) {
    variable = {.name = variable.name};
  }
  base_.sinks.clear();
  base_.finish.reset();
  base_.current_key.reset();
  base_.closing.reset();
  base_.keys_grow = base_.orders_sets = base_.walks_sets = false;
  share_out_sinks();
}

void Excerpts::share_out_sinks() {
  // A handler may reach these through the job's own functions.
  IndexSet hidden;
  for (const Function& function : base_.functions) {
    hidden.merge(variables_in(function));
  }
  std::vector<IndexSet> changed;
  std::vector<size_t> leaders(program_.sinks.size());
  for (SinkIndex sink = 0; sink < leaders.size(); ++sink) {
    IndexSet& own = changed.emplace_back();
    for (const VariableIndex variable :
         variables_in(program_.functions[program_.sinks[sink].handler]) | hidden) {
      if (program_.variables[variable].role == Role::kDriver) own.insert(variable);
    }
    leaders[sink] = sink;
    for (SinkIndex other = 0; other < sink; ++other) {
      if (own.intersects(changed[other])) std::ranges::replace(leaders, +leaders[other], sink);
    }
  }
  std::map<size_t, VariableIndex> lists;
  for (SinkIndex index = 0; index < leaders.size(); ++index) {
    const Sink& sink = program_.sinks[index];
    const auto [list, is_new] = lists.try_emplace(leaders[index], base_.variables.size());
    if (is_new) base_.variables.push_back({.name = "the changes to " + sink.name});
    size_t& width = widths_.try_emplace(list->second, 1).first->second;
    places_.push_back({list->second, std::exchange(width, width + sink.keys + sink.operands)});
  }
}

IndexSet Excerpts::read_at_end() const {
  IndexSet read;
  for (const auto function :
       {program_.finish,
        program_.closing ? std::optional(program_.closing->function) : std::nullopt}) {
    if (!function) continue;
    for_each_instruction(program_.functions[*function].body, [&](const Instruction& step) {
      if (step.op == Op::kLoad && step.result != kNoRegister) read.insert(step.index);
    });
  }
  return read;
}

Program Excerpts::with_body(Function body) const {
  rewrite(body, body.body, [&](const Instruction& emit, Builder& out) {
    if (emit.op != Op::kEmit) return false;
    const Place& place = places_[emit.index];
    std::vector<Register> parts(widths_.at(place.list), out.constant(Value::none()));
    parts[0] = out.constant(Value::integer(emit.index));
    std::ranges::copy(emit.arguments, parts.begin() + static_cast<ptrdiff_t>(place.first_argument));
    const Register call = out.value({.op = Op::kMakeTuple, .arguments = std::move(parts)});
    out.call_method("append", {out.load(place.list), call});
    return true;
  });
  Program program = base_;
  program.functions[program.body] = std::move(body);
  return program;
}

Program Excerpts::within_key(const Value& key, std::span<const Value> values) const {
  return with_body(body_within_key(program_, key, values));
}

Excerpts::Turn Excerpts::turn_of(const Function& function, const Instruction& loop,
                                 std::span<const uint32_t> fields) const {
  const Liveness liveness(function.body, {});
  const auto definitions = sole_definitions(function);
  IndexSet used{loop.result};
  for (const Instruction& step : loop.blocks[0]) {
    used.merge(read_in(step) | assigned_in(step));
  }
  Turn turn{.read_later = liveness.after(loop).registers};
  Function body{.name = function.name, .registers = function.registers};
  Builder out(body, body.body, loop.line);
  std::map<Register, VariableIndex> homes;
  for (const Register each : used&(liveness.before(loop) | turn.read_later)) {
    const Instruction* const source = definitions[each];
    if (source != nullptr && source->op == Op::kConstant && !assigned_in(loop).contains(each)) {
      out.keep(*source);
    } else {
      homes[each] = variable_count() + turn.registers.size();
      turn.registers.push_back(each);
    }
  }
  std::vector<Register> parts;
  for (const uint32_t field : fields) {
    parts.push_back(out.value({.op = Op::kField, .index = field}));
  }
  out.move(loop.result,
           parts.size() == 1 ? parts[0] : out.value({.op = Op::kMakeTuple, .arguments = parts}));
  Instruction rest{.op = Op::kBlock, .index = UINT32_MAX, .blocks = loop.blocks};
  const std::vector<const Instruction*> exits = exits_of(rest);
  for_each_instruction(rest.blocks[0], [&](Instruction& step) {
    if (std::ranges::count(exits, &step) == 0) return;
    const bool goes_on = step.op == Op::kContinue && step.index == loop.index;
    step = {.op = goes_on ? Op::kReturn : Op::kStop, .line = step.line};
  });
  out.keep(std::move(rest.blocks[0]));
  keep_in_variables(body, homes);

  turn.program = with_body(std::move(body));
  turn.program.schema = program_.record_schema();
  turn.program.job_schema.reset();
  turn.program.variables.resize(variable_count() + homes.size(), {.name = "a value of one group"});
  return turn;
}

bool Excerpts::arguments_are_final(const LoweredLoop& excerpt) const {
  const Survey survey(excerpt);
  const Inference& inference = survey.inference;
  std::vector<Abstract> lists;
  IndexSet list_objects;
  IndexSet lasting;  // For another record, or another turn of an inner loop.
  for (VariableIndex index = 0; index < excerpt.facts.size(); ++index) {
    if (first_list() <= index && index < variable_count()) {
      list_objects.merge(lists.emplace_back(inference.variables[index]).objects);
    } else {
      lasting.merge(inference.reach[index]);
    }
  }
  IndexSet given;
  bool is_changed = false;
  for_each_instruction(survey.loop.body().body, [&](const Instruction& step) {
    const Behaviour& behaviour = inference.of(step);
    is_changed |= (behaviour.mutated | behaviour.filled).intersects(given);
    if (behaviour.mutated.intersects(list_objects))
      given.merge(inference.heap.mutable_reach(behaviour.arguments.back()));
  });
  const IndexSet changing = given & inference.mutated;
  if (!changing.empty()) lasting.merge(Sharing(survey.loop, inference).shared_among(lists));
  return !is_changed && !changing.intersects(lasting);
}

Program Excerpts::replay_of(VariableIndex list, const HeldShape& held) const {
  LoweredLoop lowered{program_, std::vector<VariableFacts>(program_.variables.size())};
  Program& program = lowered.program;
  program.variables.assign(base_.variables.begin(), base_.variables.begin() + first_list());
  program.job_schema = program_.record_schema();
  program.schema = held.format.schema;
  program.finish.reset();
  program.current_key.reset();
  program.closing.reset();
  program.keys_grow = false;
  Loop loop(lowered);
  loop.body() = {.name = loop.body().name};
  Builder out(loop.body(), loop.body().body);
  const Packing& item = *held.format.value;
  const Register whole = item.column ? read_packed(loop, item, box_of(held), out) : kNoRegister;
  const auto part = [&](size_t position) {
    return item.column
               ? out.get_item(whole, out.constant(Value::integer(static_cast<int64_t>(position))))
               : read_packed(loop, item.items.at(position), box_of(held), out);
  };
  for (SinkIndex index = 0; index < places_.size(); ++index) {
    if (places_[index].list != list) continue;
    out.branch(out.compare(part(0), "==", out.constant(Value::integer(index))), [&] {
      std::vector<Register> arguments;
      for (size_t i = 0; i < program_.sinks[index].keys + program_.sinks[index].operands; ++i) {
        arguments.push_back(part(places_[index].first_argument + i));
      }
      out.emit(index, std::move(arguments));
    });
  }
  return std::move(loop.program);
}

}  // namespace chunkwise
