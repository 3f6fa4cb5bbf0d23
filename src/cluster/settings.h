// Settings of membership, replicas and clean-up. Plain values.
#pragma once

#include <cstdint>
#include <string>

#include "io/clock.h"

namespace chunkwise {

class Settings;

struct ClusterSettings {
  std::string failure_domain;
  uint32_t cell_size = 32;
  Duration heartbeat_interval = 500ms;
  Duration flush_interval = 5s;
  uint64_t flush_bytes = uint64_t{256} << 20;
  Duration snapshot_retention = 2min;
  Duration scrub_interval = 24h;
  Duration rehome_after = 10s;
  Duration load_timeout = 30min;

  Duration suspect_after() const { return 4 * heartbeat_interval; }
  void declare(Settings& settings);
};

}  // namespace chunkwise
