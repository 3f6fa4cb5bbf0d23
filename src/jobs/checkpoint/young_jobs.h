// A young job is cheap to start again, so nothing is sent, copied or moved to guard it. On a busy
// cluster some node is always late, and such work would only make more of them late. Pure.
#pragma once

#include "jobs/calls.h"
#include "jobs/settings.h"

namespace chunkwise::jobs {

inline bool is_young(const JobSettings& settings, Duration age) {
  constexpr int kIntervalsOfYouth = 6;
  return age < kIntervalsOfYouth * std::min<Duration>(settings.checkpoint_interval, 1s);
}

// Whether its job still is, that long `after` the order was sent.
inline bool is_young(const JobSettings& settings, const Order& order, Duration after) {
  return is_young(settings,
                  Duration(order.round->seniority_nanoseconds + order.waited_nanoseconds) + after);
}

}  // namespace chunkwise::jobs
