#include "plan/lazy/commuting.h"

#include <algorithm>

#include "plan/classify/cell_writer.h"
#include "plan/lazy/results.h"
#include "plan/route/logs.h"
#include "program/sort_key.h"
#include "transform/sides.h"

namespace chunkwise {
namespace {

using namespace analysis;  // NOLINT(google-build-using-namespace)

// Whether the one call that stands for each group is the same in any order.
bool folds_alike(const Loop& loop, const Sink& sink, std::span<const Argument> arguments) {
  switch (sink.fold) {
    case Fold::kSum:
      return sink.operands == 1 && !needs_each_addend(sink, loop.program.functions[sink.handler]);
    case Fold::kFirst:
      return sink.operands == 0 && !sink.limit;
    case Fold::kLast:
      return sink.operands == 0 ||
             (sink.keys == 1 && arguments[0].is_leading_key && loop.program.schema.key.size() == 1);
    case Fold::kBest:
      return sink.operands == 1 && !sink.limit && is_plain_type(arguments[sink.keys].type) &&
             is_totally_ordered(arguments[sink.keys].type);
    default:
      return false;
  }
}

bool can_be_unordered(const Loop& loop, const Inference& inference, VariableIndex variable) {
  const VariableFacts& facts = loop.facts[variable];
  const Abstract& whole = inference.variables[variable];
  return facts.may_hold && !facts.held && !facts.is_summarised && entries_of(facts.value).empty() &&
         !inference.rebound.contains(variable) &&
         (inference.heap.mutable_reach(whole) - whole.objects).empty();
}

}  // namespace

std::optional<Commuting> find_commuting(const LoweredLoop& lowered) {
  if (lowered.grouper || nests_too_deeply(lowered.program)) return std::nullopt;
  Loop over_rows(lowered);
  read_source(over_rows, *lowered.source);
  const Loop loop = simplified(with_program_of(std::move(over_rows), {}));
  const Inference inference(loop);
  IndexSet changed = changed_variables(inference);
  for (const VariableIndex variable : inference.written) {
    const VariableFacts& facts = loop.facts[variable];
    if (!facts.held || (facts.container().kind() == Kind::kDefaultDict && facts.keys_seen))
      changed.insert(variable);
  }
  if (inference.has_refusals()) return std::nullopt;
  const Split split = split_off(loop, inference, changed);
  if (!(split.logged | split.gated | split.entangled).empty()) return std::nullopt;

  const Program& program = split.loop.program;
  const Arguments arguments = describe_arguments(split.loop, Inference(split.loop));
  Commuting found;
  for (const VariableIndex held : inference.written - changed) {
    const auto uses = uses_of(loop, inference, held);
    if (loop.facts[held].held->format.key && uses && std::ranges::all_of(*uses, is_use_by_key))
      found.searched.insert(held);
  }
  IndexSet used;
  for (SinkIndex index = 0; index < program.sinks.size(); ++index) {
    const Sink& sink = program.sinks[index];
    const Function& handler = program.functions[sink.handler];
    // Which of two sinks makes an entry may show in its value.
    const IndexSet own = variables_in(handler) & changed;
    if (own.size() != 1 || !used.merge(own)) return std::nullopt;
    const VariableIndex variable = *own.begin();
    const VariableFacts& facts = loop.facts[variable];
    if (facts.best_only && sink.fold == Fold::kBest &&
        (facts.best_only->sorts_all || is_totally_ordered(arguments[index][0].type))) {
      found.shortlists.insert(variable);
      continue;
    }
    const bool appends = sink.fold == Fold::kAll && facts.value.kind() == Kind::kList &&
                         only_appends(handler, variable);
    if (!appends && !folds_alike(split.loop, sink, arguments[index])) return std::nullopt;
    if (!appends && sink.keys == 0) continue;
    if (!can_be_unordered(loop, inference, variable) || sink.keys > 1 ||
        (sink.keys == 1 && !is_plain_type(arguments[index][0].type))) {
      return std::nullopt;
    }
    found.unordered.insert(variable);
  }
  return found;
}

}  // namespace chunkwise
