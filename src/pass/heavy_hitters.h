// Finds the keys that would each make one piece of a regrouped stage far longer than the others,
// and totals their sums beforehand (plan/route/heavy_sums.h). For the driver's thread only.
#pragma once

#include "pass/outlets.h"

namespace chunkwise {

struct HeavyHitters {
  std::vector<SinkIndex> sums;
  std::vector<Value> keys;  // Distinct. They are a guess, and any others would be right too.
};

// Keeps what has been seen of these logs' keys, for any plan of the job that has such sinks.
void remember_keys(const Plan& plan, std::span<const LargeLog> logs, const Holding& holding);

// What has been remembered, or else nothing.
CallSighting recall_keys(const Sink& sink, const Holding& holding);

// None unless that pays for another scan of the `records`.
std::optional<HeavyHitters> find_heavy_hitters(const Plan& plan, std::span<const LargeLog> logs,
                                               uint64_t records, const PassContext& context);

// Gives the plan for the rest of the pass, and leaves its `totals` in the context. None if they
// cannot stand for their addends. Throws as a stage does.
std::optional<Plan> total_heavy_hitters(const Plan& plan, const HeavyHitters& heavy,
                                        TableLink& table, const KeySet& keys,
                                        std::vector<py::object> variables, PassContext& context);

}  // namespace chunkwise
