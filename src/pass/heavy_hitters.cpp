#include "pass/heavy_hitters.h"

#include <cmath>

#include "base/codec.h"
#include "pass/addends.h"
#include "pass/stage.h"
#include "plan/route/heavy_sums.h"

namespace chunkwise {
namespace {

// One call for each group, whose addend is its sum from zero. The sign of a zero would depend on
// that of the start.
std::optional<CallTable> as_totals(const Sink& sink, const CallTable& calls,
                                   Definitions& definitions) {
  const bool is_listed = !calls.addend_rows.empty();
  if (is_listed && calls.addends.floats() == nullptr) return std::nullopt;
  CallTable totals = pick(calls, row_range(0, calls.size()));
  totals.operands[0] = {};
  const Addends addends(sink, calls, definitions);
  for (size_t row = 0; row < calls.size(); ++row) {
    const py::object total = addends.add(is_listed ? py::object(py::float_()) : py::object(), row);
    if (!std::isnormal(py::float_(total).cast<double>())) return std::nullopt;
    totals.operands[0].push_back(to_value(total, definitions));
  }
  return totals;
}

}  // namespace

std::optional<Plan> total_heavy_hitters(const Plan& plan, const HeavyHitters& heavy,
                                        TableLink& table, const KeySet& keys,
                                        std::vector<py::object> variables, PassContext& context) {
  auto parted = part_sums(plan, heavy.sums, Value::of_items(Kind::kSet, heavy.keys));
  if (!parted) return std::nullopt;
  HeavySums& parts = *parted;
  // The totals start from zero, whatever the variables have.
  for (Sink& sink : parts.totals.program.sinks) {
    sink.peek.reset();
  }
  PassStage stage(std::move(parts.totals), table, nullptr, std::move(variables), context);
  try {
    stage.prepare(keys);
  } catch (const Misfit&) {
    return std::nullopt;
  }
  const Link& link = stage.link();
  if (link.end == LinkEnd::kStop || link.calls.empty()) return std::nullopt;
  for (const SinkIndex sum : heavy.sums) {
    if (link.calls[sum].size() == 0) continue;
    auto totals = as_totals(plan.program.sinks[sum], link.calls[sum], context.definitions);
    if (!totals) return std::nullopt;
    context.totals[sum] = std::move(*totals);
  }
  std::map<Bytes, Misfit>& lessons = context.holding.known->large_logs;
  if (const auto lesson = lessons.find(encode(plan.program)); lesson != lessons.end()) {
    Misfit& known = lessons[encode(parts.rest.program)] = lesson->second;
    for (CallSighting seen : lesson->second.sightings) {
      if (!parts.makers.contains(seen.sink)) continue;
      seen.sink = parts.makers[seen.sink];
      known.add(seen);
    }
  }
  return std::move(parts.rest);
}

}  // namespace chunkwise
