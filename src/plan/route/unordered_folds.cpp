#include "plan/route/unordered_folds.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "analysis/edit.h"
#include "plan/route/logs.h"
#include "program/operations.h"
#include "program/sort_key.h"

namespace chunkwise::analysis {
namespace {

// It appends to a list, so no call has to make an entry. Where one does, it may be replayed twice,
// which only the single best can bear.
bool is_shortlist(const Loop& loop, const Sink& sink) {
  return std::ranges::any_of(
      variables_in(loop.program.functions[sink.handler]),
      [&](VariableIndex variable) { return loop.facts[variable].best_only.has_value(); });
}

bool is_order_free(const Loop& loop, const Sink& sink, const std::vector<Argument>& arguments) {
  const auto is_number = [](const Shape& shape) {
    return shape.kind >= Kind::kBool && shape.kind <= Kind::kFloat;
  };
  switch (sink.fold) {
    case Fold::kFirst:
    case Fold::kLast:
    case Fold::kSummary:
      return true;
    case Fold::kSum:
      return !needs_each_addend(sink, loop.program.functions[sink.handler]);
    case Fold::kBest:
      return !sink.keep_displaced && (!sink.limit || is_shortlist(loop, sink)) &&
             (std::ranges::all_of(arguments[sink.keys].type.shapes, is_number) ||
              is_totally_ordered(arguments[sink.keys].type));
    default:
      return false;
  }
}

// The handler, taking `extra` unused parameters before its own.
FunctionIndex with_extra(Loop& loop, Function handler, uint32_t extra) {
  std::vector<Register> parameters(extra + handler.parameters);
  std::iota(parameters.begin(), parameters.begin() + extra, handler.registers);
  std::iota(parameters.begin() + extra, parameters.end(), 0);
  handler.registers += extra;
  renumber(handler, parameters);
  return loop.add_function(std::move(handler));
}

// Ranks the calls of each group. A call brings its own keys, since equal ones may differ.
Sink ranking(Loop& loop, const Sink& sink, Function handler, bool greatest) {
  return {.name = sink.name,
          .fold = Fold::kBest,
          .keys = sink.keys,
          .operands = 1 + sink.keys + sink.operands,
          .handler = with_extra(loop, std::move(handler), sink.keys + 1),
          .greatest = greatest};
}

// The sink for each group's first calls, which make its entry.
Sink earliest(Loop& loop, const Sink& sink) {
  Function handler = loop.program.functions[sink.handler];
  for_each_instruction(handler.body, [&](Instruction& step) {
    if (sink.fold == Fold::kSummary && step.op == Op::kCallMethod &&
        step.name == Operation::kAppend) {
      step = {.op = Op::kConstant, .result = step.result, .constant = Value::none()};
    }
    if (step.op != Op::kAddAll) return;
    step.op = Op::kMove;
    step.arguments.pop_back();
  });
  Sink first = ranking(loop, sink, std::move(handler), false);
  if (sink.fold == Fold::kFirst) first.limit = sink.limit;
  return first;
}

// The sink for what each group comes to. A sum is replayed after all else.
Sink outcome(Loop& loop, const Sink& sink) {
  if (is_total(sink.fold)) return sink;
  Sink best = ranking(loop, sink, loop.program.functions[sink.handler],
                      sink.fold == Fold::kLast || sink.greatest);
  best.limit = sink.limit;
  return best;
}

void emit_ranked(SinkIndex index, const Sink& sink, Register rank, std::vector<Register> arguments,
                 Builder& out) {
  std::vector<Register> all(arguments.begin(), arguments.begin() + sink.keys);
  all.push_back(rank);
  all.insert(all.end(), arguments.begin(), arguments.end());
  out.emit(index, std::move(all));
}

// A tuple is spread out, since native code screens calls by the first scalar of their scores.
Register rank_of(const Sink& sink, const Type& score, const std::vector<Register>& arguments,
                 Builder& out) {
  Register position = arguments.back();
  if (sink.fold == Fold::kLast) return position;
  if (sink.greatest != sink.later_wins) {
    position = out.value({.op = Op::kUnary, .arguments = {position}, .name = "-"});
  }
  const bool is_tuple = score.shapes.size() == 1 && score.shapes[0].kind == Kind::kTuple;
  std::vector<Register> parts;
  for (int64_t i = 0; is_tuple && i < score.shapes[0].number; ++i) {
    parts.push_back(out.get_item(arguments[sink.keys], out.constant(Value::integer(i))));
  }
  if (parts.empty()) parts.push_back(arguments[sink.keys]);
  parts.push_back(position);
  return out.value({.op = Op::kMakeTuple, .arguments = std::move(parts)});
}

}  // namespace

Split split_unordered(const Loop& loop, const Inference& inference, const IndexSet& state) {
  IndexSet logged = inference.captured.intersects(state) ? state : IndexSet{};
  for (const VariableIndex variable : state) {
    if (loop.facts[variable].held || loop.facts[variable].is_large) logged.insert(variable);
  }
  while (true) {
    Split split = split_logging(loop, inference, state, logged);
    const Arguments arguments = describe_arguments(split.loop, Inference(split.loop));
    const Program& program = split.loop.program;
    IndexSet more = split.logged;
    for (SinkIndex index = loop.program.sinks.size(); index < program.sinks.size(); ++index) {
      const Sink& sink = program.sinks[index];
      const IndexSet variables = variables_in(program.functions[sink.handler]) & state;
      if (!is_order_free(split.loop, sink, arguments[index]) || variables.intersects(more)) {
        more.merge(variables);
      }
    }
    if (!logged.merge(more)) return split;
  }
}

std::vector<SinkIndex> reorder(Loop& loop, SinkIndex first) {
  std::vector<Sink>& sinks = loop.program.sinks;
  const std::vector<Sink> old = sinks;
  const Arguments types = std::ranges::count(old, Fold::kBest, &Sink::fold) > 0
                              ? describe_arguments(loop, Inference(loop))
                              : Arguments();
  std::vector<SinkIndex> made;
  std::map<SinkIndex, SinkIndex> outcomes;
  for (SinkIndex index = first; index < old.size(); ++index) {
    if (old[index].fold == Fold::kAll) continue;
    made.push_back(index);
    if (old[index].fold == Fold::kBest && is_shortlist(loop, old[index])) {
      sinks[outcomes[index] = index] = outcome(loop, old[index]);
      continue;
    }
    sinks[index] = earliest(loop, old[index]);
    if (old[index].fold == Fold::kFirst) continue;
    made.push_back(outcomes[index] = sinks.size());
    sinks.push_back(outcome(loop, old[index]));
  }
  rewrite(loop.body(), loop.body().body, [&](const Instruction& emit, Builder& out) {
    if (emit.op != Op::kEmit || std::ranges::count(made, emit.index) == 0) return false;
    const Sink& sink = old[emit.index];
    std::vector<Register> arguments = emit.arguments;
    if (!outcomes.contains(emit.index) || outcomes[emit.index] != emit.index) {
      emit_ranked(emit.index, sink, arguments.back(), arguments, out);
    }
    if (is_total(sink.fold)) {
      arguments.back() = out.constant(Value::integer(INT64_MAX));
      out.emit(outcomes[emit.index], std::move(arguments));
    } else if (sink.fold != Fold::kFirst) {
      const Type score = sink.fold == Fold::kBest ? types[emit.index][sink.keys].type : Type();
      emit_ranked(outcomes[emit.index], sink, rank_of(sink, score, arguments, out), arguments, out);
    }
    return true;
  });
  return made;
}

}  // namespace chunkwise::analysis
