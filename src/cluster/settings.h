// Settings of membership, replicas and clean-up. Plain values.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

#include "io/clock.h"

namespace chunkwise {

class LayoutPool;
class Settings;

struct ClusterSettings {
  std::string failure_domain;
  uint32_t cell_size = 32;
  uint32_t direct_nodes = 9;
  Duration heartbeat_interval = 500ms;
  Duration flush_interval = 20s;
  uint64_t max_untrimmed_bytes = uint64_t{8} << 30;
  Duration snapshot_retention = 2min;
  Duration scrub_interval = 24h;
  Duration rehome_after = 10s;
  Duration disk_timeout = 15s;
  Duration load_timeout = 30min;
  // Follows from node_memory_bytes, as all that is on its way may be for one range.
  uint64_t most_undelivered_bytes = UINT64_MAX;
  // A real node finds it out, unless it is set. Without one, it counts as a machine of its own.
  std::string machine;
  // The addresses of the nodes that one `chunkwise machine` runs, if this is one of several.
  std::vector<std::string> run_together;
  // Only a large simulation has one.
  LayoutPool* layout_pool = nullptr;

  bool runs_together(const std::string& address) const {
    return std::ranges::count(run_together, address) > 0;
  }

  // How often a node makes sure that its files are still there.
  Duration file_check_interval() const { return std::min<Duration>(scrub_interval, 10s); }
  Duration suspect_after() const { return 5 * heartbeat_interval; }
  // What nodes write between two flushes grows with their number.
  uint64_t untrimmed_limit(size_t nodes) const {
    constexpr size_t kNodes = 256;
    return nodes <= kNodes ? max_untrimmed_bytes : max_untrimmed_bytes / kNodes * nodes;
  }
  void declare(Settings& settings);
};

}  // namespace chunkwise
