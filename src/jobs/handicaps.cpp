#include "jobs/handicaps.h"

#include <algorithm>

namespace chunkwise::jobs {
namespace {

// Small, since every head of the cell is correcting the same error, and queues answer late.
constexpr double kStep = 0.06;
constexpr double kFading = 0.01;
// A node that gets no work is tried again as its handicap fades.
constexpr double kLargest = 1.1;
constexpr double kLeast = -0.7;
// Shorter rounds show the network more than the node.
constexpr Duration kTellingTime = 4ms;

}  // namespace

void Handicaps::observe(const std::map<NodeId, Duration>& times) {
  double total = 0;
  for (const auto& [node, time] : times) {
    total += to_seconds(time);
  }
  const double mean = total / std::max<double>(1, static_cast<double>(times.size()));
  if (mean < to_seconds(kTellingTime)) return;
  for (auto& [node, handicap] : handicaps_) {
    handicap *= 1 - kFading;
  }
  for (const auto& [node, time] : times) {
    const double lateness = std::min(to_seconds(time) / mean - 1, 1.0);
    handicaps_[node] = std::clamp(handicaps_[node] + kStep * lateness, kLeast, kLargest);
  }
}

}  // namespace chunkwise::jobs
