#include "plan/route/unfolding.h"

#include <algorithm>
#include <map>

#include "analysis/edit.h"
#include "base/optimisation.h"
#include "plan/route/logs.h"

namespace chunkwise {
namespace {

using namespace analysis;  // NOLINT(google-build-using-namespace)

// Logs at one key.
struct Together {
  IndexSet variables;
  IndexSet sinks;
  IndexSet with_rows;  // The sinks that have a row for each call.
};

bool surely_calls(std::span<const Instruction> steps, const IndexSet& sinks) {
  const auto does = [&](const Block& block) { return surely_calls(block, sinks); };
  for (const Instruction& step : steps) {
    if (step.op == Op::kEmit && sinks.contains(step.index)) return true;
    if (step.op == Op::kIf && step.blocks.size() == 2 && std::ranges::all_of(step.blocks, does))
      return true;
    // A stop or an exception is rare.
    bool may_skip = false;
    for_each_within(step, [&](const Instruction& inner) {
      may_skip |= inner.op == Op::kReturn || inner.op == Op::kLeave || inner.op == Op::kContinue;
    });
    if (may_skip) return false;
  }
  return false;
}

// Whether each of their calls comes with one that has a row.
bool calls_come_with_rows(std::span<const Instruction> steps, const Together& logs) {
  const auto holds = [&](const Block& block) { return calls_come_with_rows(block, logs); };
  for (; !steps.empty() && !surely_calls(steps, logs.with_rows); steps = steps.subspan(1)) {
    const Instruction& step = steps.front();
    if ((step.op == Op::kEmit && logs.sinks.contains(step.index)) ||
        !std::ranges::all_of(step.blocks, holds)) {
      return false;
    }
  }
  return true;
}

// All that gain from being unfolded.
Together choose(const Plan& plan, std::span<const Log* const> logs, const IndexSet& unshrunk) {
  const Program& program = plan.program;
  std::map<std::string, Together> by_key;
  for (const Log* const log : logs) {
    const auto has_key = [&](SinkIndex sink) { return program.sinks[sink].keys > 0; };
    if (!log->is_folded || log->sinks.empty() || !std::ranges::all_of(log->sinks, has_key))
      continue;
    Together& together = by_key[plan.basis->arguments[log->sinks[0]][0].name];
    together.variables.merge(IndexSet(log->variables));
    for (const SinkIndex index : log->sinks) {
      const Sink& sink = program.sinks[index];
      together.sinks.insert(index);
      if (sink.fold == Fold::kAll || unshrunk.contains(index) ||
          needs_each_addend(sink, program.functions[sink.handler])) {
        together.with_rows.insert(index);
      }
    }
  }
  Together all;
  for (const auto& [key, together] : by_key) {
    if (together.sinks.size() < 2 ||
        !calls_come_with_rows(program.functions[program.body].body, together))
      continue;
    all.variables.merge(together.variables);
    all.sinks.merge(together.sinks);
    all.with_rows.merge(together.with_rows);
  }
  return all;
}

}  // namespace

std::optional<Plan> unfold(const Plan& plan, std::span<const Log* const> logs,
                           const IndexSet& unshrunk) {
  if (!plan.basis || !plan.basis->plan_unfolded || plan.mode != Mode::kParallel ||
      !plan.program.carry().empty() || plan.restore || !plan.prefetches.empty()) {
    return std::nullopt;
  }
  const Together chosen = choose(plan, logs, unshrunk);
  if (chosen.variables.empty()) return std::nullopt;
  Plan unfolded = plan.basis->plan_unfolded(chosen.variables);
  IndexSet variables;
  size_t sinks = 0;
  for (Log& log : unfolded.logs) {
    if (!IndexSet(log.variables).intersects(chosen.variables)) continue;
    log.must_stay = true;
    variables.merge(IndexSet(log.variables));
    sinks += log.sinks.size();
  }
  const bool gains = unfolded.mode == Mode::kParallel && unfolded.program.carry().empty() &&
                     !unfolded.restore && !nests_too_deeply(unfolded.program) &&
                     variables == chosen.variables && sinks < chosen.sinks.size() &&
                     sinks <= chosen.with_rows.size();
  return gains && CW_OPTIMISE("unfolded_logs") ? std::optional(std::move(unfolded)) : std::nullopt;
}

}  // namespace chunkwise
