#include "plan/route/heavy_sums.h"

#include <algorithm>

#include "analysis/taint.h"
#include "plan/route/logs.h"
#include "program/packages.h"
#include "transform/normalize/simplify.h"

namespace chunkwise {
namespace {

using namespace analysis;  // NOLINT(google-build-using-namespace)

bool is_all(const Type& type, Kind kind) {
  return !has_shape(type,
                    [&](auto& part) { return part.kind != kind && part.kind != Kind::kNone; });
}

// Looking it up in a set runs none of the job's code.
bool is_plain_key(const Type& type) {
  return !has_shape(type, [](const Shape& shape) { return shape.kind > Kind::kTuple; });
}

SinkIndex add_maker(Program& program, SinkIndex sum) {
  const Sink sink = program.sinks[sum];
  Function handler = program.functions[sink.handler];
  rewrite(handler, handler.body, [](const Instruction& step, Builder& out) {
    if (step.op != Op::kAddAll) return false;
    const Register first = step.arguments[0];
    const Register start = step.arguments.size() == 1 ? out.binary(first, "-", first) : first;
    out.branch(out.compare(start, "!=", out.constant(Value::integer(0))), [&] { out.stop(); });
    return out.move(step.result, start), true;
  });
  program.functions.push_back(std::move(handler));
  program.sinks.push_back({.name = sink.name,
                           .fold = Fold::kFirst,
                           .keys = sink.keys,
                           .operands = sink.operands,
                           .handler = static_cast<FunctionIndex>(program.functions.size() - 1)});
  return program.sinks.size() - 1;
}

using Call = std::function<void(const Instruction&, Builder&)>;

// The heavy keys are in the program's last variable.
void part_calls(Program& program, std::span<const SinkIndex> sums, const Call& heavy,
                const Call& light) {
  Function& body = program.functions[program.body];
  rewrite(body, body.body, [&](const Instruction& step, Builder& out) {
    if (step.op != Op::kEmit || std::ranges::count(sums, step.index) == 0) return false;
    out.branch(
        out.compare(step.arguments[0], "in", out.load(program.variables.size() - 1)),
        [&] { heavy(step, out); }, [&] { light(step, out); });
    return true;
  });
}

void keep_call(const Instruction& call, Builder& out) {
  out.keep(call);
}

std::map<SinkIndex, SinkIndex> call_makers(Program& program, std::span<const SinkIndex> sums) {
  std::map<SinkIndex, SinkIndex> makers;
  for (const SinkIndex sum : sums) {
    makers[sum] = add_maker(program, sum);
  }
  const auto make = [&](auto& call, Builder& out) { out.emit(makers[call.index], call.arguments); };
  part_calls(program, sums, make, keep_call);
  return makers;
}

// What else may raise is left to the rest. None if the addends depend on the carry.
std::optional<Program> only_heavy_calls(Loop loop, std::span<const SinkIndex> sums) {
  part_calls(loop.program, sums, keep_call, [](auto&, auto&) {});
  const Inference inference(loop);
  const IndexSet carry(loop.program.carry());
  const Taint of_carry(loop, inference, carry);
  slice(loop, inference, [&](const Instruction& step, bool in_try) {
    if (step.op == Op::kEmit) return std::ranges::count(sums, step.index) > 0;
    if (step.op == Op::kStop || (step.op == Op::kRaise && !in_try)) return !of_carry.has(step);
    return in_try && (step.op == Op::kRaise || inference.of(step).may_raise);
  });
  Program& program = loop.program;
  const Inference sliced(loop);
  for (const auto& [step, behaviour] : sliced.behaviours) {
    if ((behaviour.loads | behaviour.stores).intersects(carry)) return std::nullopt;
  }
  for (const VariableIndex variable : carry) {
    program.variables[variable] = {.name = program.variables[variable].name};
  }
  if (program.finish) program.functions[*std::exchange(program.finish, {})].body.clear();
  if (program.closing) program.functions[std::exchange(program.closing, {})->function].body.clear();
  program.current_key.reset();
  program.keys_grow = false;
  return std::move(program);
}

bool is_called_by_body_alone(const Program& program, SinkIndex sink) {
  bool alone = true;
  for (const Function& function : program.functions) {
    for_each_instruction(function.body, [&](const Instruction& step) {
      alone &= step.op != Op::kEmit || step.index != sink ||
               &function == &program.functions[program.body];
    });
  }
  return alone;
}

}  // namespace

std::vector<SinkIndex> partable_sums(const Plan& plan, const Log& log) {
  const Program& program = plan.program;
  if (!log.is_folded || plan.totals || plan.stride != 0 || packages_are_loaded ||
      plan.basis->split->facts.size() != program.variables.size()) {
    return {};
  }
  std::vector<SinkIndex> sums;
  std::ranges::copy_if(log.sinks, std::back_inserter(sums), [&](SinkIndex index) {
    const Sink& sink = program.sinks[index];
    if (sink.fold != Fold::kSum || sink.keys == 0) return false;
    const std::vector<Argument>& arguments = plan.basis->arguments[index];
    const Type& addend = arguments[sink.keys].type;
    return is_called_by_body_alone(program, index) && is_plain_key(arguments[0].type) &&
           !arguments[0].is_leading_key &&
           (is_all(addend, Kind::kFloat) || is_all(addend, Kind::kDecimal));
  });
  return sums;
}

std::optional<HeavySums> part_sums(const Plan& plan, std::span<const SinkIndex> sums,
                                   const Value& keys) {
  const auto basis = std::make_shared<Basis>(*plan.basis);
  Loop& split = *basis->split;
  Plan rest = plan;
  rest.program.variables.push_back({"the heavy hitters", Role::kConstant, type_of(keys)});
  rest.values.push_back(keys);
  split.add_variable(rest.program.variables.back().name, keys);

  Plan totals = rest;
  Loop assembled = split;
  assembled.program = rest.program;
  std::optional<Program> summing = only_heavy_calls(std::move(assembled), sums);
  if (!summing) return std::nullopt;
  totals.program = std::move(*summing);
  totals.mode = Mode::kParallel;
  totals.logs.clear();
  totals.limited.assign(sums.begin(), sums.end());

  call_makers(split.program, sums);
  std::map<SinkIndex, SinkIndex> makers = call_makers(rest.program, sums);
  for (const SinkIndex sum : sums) {
    basis->arguments.push_back(basis->arguments[sum]);
    rest.shows_set_order.push_back(plan.shows_set_order[sum]);
    for (Log& log : rest.logs) {
      if (std::ranges::count(log.sinks, sum) > 0) log.sinks.push_back(makers[sum]);
    }
  }
  rest.basis = basis;
  return HeavySums{std::move(totals), std::move(rest), std::move(makers)};
}

}  // namespace chunkwise
