// Settings and limits of writes. Plain values.
#pragma once

#include <cstdint>

#include "io/clock.h"

namespace chunkwise {

class Settings;

struct IngestSettings {
  Duration seal_interval = 10ms;
  uint64_t chunk_bytes = uint64_t{1} << 20;
  uint64_t intake_bytes = uint64_t{256} << 20;
  uint64_t chunk_file_bytes = uint64_t{64} << 20;
  uint64_t chunk_cache_bytes = uint64_t{128} << 20;
  uint64_t delivery_bytes = uint64_t{32} << 20;
  Duration pull_spacing = 2ms;
  uint64_t relayed_bytes = uint64_t{32} << 10;
  uint64_t relay_cache_bytes = uint64_t{64} << 20;
  uint64_t chunk_expiry_epochs = 10'000;
  Duration orphan_after = 1min;
  // About what a message takes from a node's thread, which paces those that grow with the cells.
  // This is for one core, which a tunnel and the jobs may share. It follows from the cores.
  Duration message_cost = 250us;
  uint32_t max_writers = 20'000;
  // Puts and deletes go unvouched if they would need more; see replica_check.h. Only tests set it.
  uint32_t most_holders_asked = 3;

  void declare(Settings& settings);
};

}  // namespace chunkwise
