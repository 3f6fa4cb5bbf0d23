// When ranges split, merge and move. Plain values.
#pragma once

#include <algorithm>
#include <cstdint>

#include "io/clock.h"

namespace chunkwise {

class Settings;

struct BalanceSettings {
  // A table is cut into at least this many for each node, unless it is small.
  static constexpr uint32_t kRangesPerNode = 3;

  uint64_t range_bytes = uint64_t{256} << 20;
  uint64_t spread_bytes = uint64_t{4} << 20;
  Duration replace_after = 15s;
  Duration replace_zone_after = 1h;
  Duration merge_after = 1min;
  Duration forget_after = 1h;
  Duration interval = 250ms;
  uint32_t copies_per_node = 2;
  uint32_t dedicate_log_at = 64;

  // A smaller difference between two nodes is not worth a move.
  double least_gap() const { return static_cast<double>(std::min(range_bytes, spread_bytes)) / 4; }
  // Before a holder is given up with no replacement, or replaced though it is running.
  Duration give_up_after() const { return 4 * replace_after; }
  void declare(Settings& settings);
};

}  // namespace chunkwise
