// Tells from a stretch's first groups that a log will be too large for the driver, so that the
// round which learns this ends after a few thousand records. A wrong forecast costs only time.
// Pure.
#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "runtime/collector.h"

namespace chunkwise {

class GroupForecast {
 public:
  // To be called now and then, with the totals so far.
  bool foretells_too_many(const SinkOptions& limits, uint64_t groups, uint64_t records) {
    if (limits.all_records == 0 || limits.most_rows == UINT64_MAX || records <= records_ ||
        groups < std::max({kLeastGroups, limits.most_rows / kTrialsInLimit, 2 * groups_})) {
      return false;
    }
    const auto ratio = [](uint64_t a, uint64_t b) { return double(a) / double(b); };
    const uint64_t earlier_groups = std::exchange(groups_, groups);
    const uint64_t earlier_records = std::exchange(records_, records);
    if (earlier_groups == 0) return false;
    // The groups now grow as this power of the records.
    double power = std::min(
        1.0, std::log(ratio(groups, earlier_groups)) / std::log(ratio(records, earlier_records)));
    double doublings = 0;  // That the groups have ahead of them.
    for (uint64_t later = 2 * records; later <= limits.all_records && power > 0; later *= 2) {
      doublings += power -= kSlowing;
    }
    return std::exp2(doublings) > kSafety * ratio(limits.most_rows, groups);
  }

 private:
  static constexpr uint64_t kLeastGroups = 64;
  static constexpr uint64_t kTrialsInLimit = 16;
  // Near the limit rows cost what the driver does, and a round that runs to its end costs more.
  static constexpr double kSafety = 0.7;
  // The power falls by about this as the records double, if keys are as skewed as merchants are.
  // For keys that are drawn evenly it falls sooner, so a third of the limit of those may be taken
  // for too many.
  static constexpr double kSlowing = 0.1;

  uint64_t groups_ = 0;  // When they had last doubled.
  uint64_t records_ = 0;
};

}  // namespace chunkwise
