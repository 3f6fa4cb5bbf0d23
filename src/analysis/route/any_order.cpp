#include "analysis/route/any_order.h"

#include <algorithm>

#include "analysis/classify/cell_writer.h"
#include "analysis/normalize/normalize.h"
#include "analysis/normalize/simplify.h"
#include "analysis/route/logs.h"
#include "analysis/route/sides.h"
#include "analysis/specialise/specialise.h"
#include "analysis/write/sinks.h"
#include "program/sort_key.h"

namespace chunkwise {
namespace {

using namespace analysis;  // NOLINT(google-build-using-namespace)

// Whether the sink's calls leave the same entries in a dict of scalars, in any order.
bool commutes_in_dict(const Sink& sink, const Function& handler, VariableIndex dict,
                      std::span<const Argument> arguments, bool has_distinct_keys) {
  if (sink.keys != 1 || !is_plain_type(arguments[0].type)) return false;
  if (sink.fold == Fold::kSum) return sink.operands == 1 && !needs_each_addend(sink, handler);
  return sink.fold == Fold::kLast && has_distinct_keys && arguments[0].is_leading_key &&
         only_assigns(handler, dict);
}

}  // namespace

std::optional<IndexSet> disordered_by(const LoweredLoop& lowered) {
  const auto is_shared = [](const VariableFacts& facts) { return !facts.shares_with.empty(); };
  if (lowered.grouper || std::ranges::any_of(lowered.facts, is_shared)) return std::nullopt;
  Loop loop(lowered);
  read_source(loop, *lowered.source);
  loop = as_runnable(std::move(loop));
  normalize(loop);
  // What follows a stop is not seen here, and a plan might find a way past it.
  bool stops = false;
  for_each_instruction(loop.body().body,
                       [&](const Instruction& step) { stops |= step.op == Op::kStop; });
  if (stops) return std::nullopt;
  const IndexSet state = changed_variables(Inference(loop));
  simplify(loop, state);
  const Inference inference(loop);
  const Split split = split_logging(loop, inference, state, {});
  if (!split.logged.empty() || !split.entangled.empty() || !split.gated.empty() ||
      inference.captured.intersects(state)) {
    return std::nullopt;
  }
  const Arguments arguments = describe_arguments(split.loop, Inference(split.loop));
  const Program& program = split.loop.program;
  IndexSet disordered;
  IndexSet met;
  for (SinkIndex index = 0; index < program.sinks.size(); ++index) {
    const Sink& sink = program.sinks[index];
    const Function& handler = program.functions[sink.handler];
    const IndexSet variables = variables_in(handler) & state;
    if (variables.size() != 1) return std::nullopt;
    const VariableIndex variable = *variables.begin();
    const VariableFacts& facts = loop.facts[variable];
    const bool is_first = met.insert(variable);
    const bool is_total = sink.fold == Fold::kSum && facts.value.kind() == Kind::kInt &&
                          !needs_each_addend(sink, handler);
    if (sink.keys == 0 && (is_total || sink.fold == Fold::kExactSum)) continue;

    const std::optional<uint32_t> member = only_adds(handler, variable);
    const bool adds = member && facts.container().kind() == Kind::kSet &&
                      is_plain_type(arguments[index][*member].type);
    if (adds && !facts.layout_seen) continue;
    const bool has_scalars =
        inference.heap.item(inference.variables[variable], nullptr).objects.empty();
    const bool fills_dict =
        (kinds_of(facts.value.kind()) & kDicts) != 0 && has_scalars && is_first &&
        commutes_in_dict(sink, handler, variable, arguments[index], program.schema.key.size() == 1);
    if (!(adds || fills_dict) || facts.held || variable >= lowered.facts.size() ||
        !entries_of(facts.value).empty()) {
      return std::nullopt;
    }
    disordered.insert(variable);
  }
  return disordered;
}

}  // namespace chunkwise
