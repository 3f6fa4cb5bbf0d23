// The commit log's settings and limits. Plain values.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "io/clock.h"

namespace chunkwise {

class Settings;

inline constexpr size_t kMaxCommandBytes = size_t{32} << 20;

struct LogSettings {
  Duration election_timeout = 500ms;
  uint64_t snapshot_epochs = 16384;
  uint64_t snapshot_bytes = uint64_t{16} << 20;
  uint64_t message_bytes = uint64_t{1} << 20;
  std::string machine;  // The same for all its nodes, whatever their addresses. Empty if unknown.
  // Nodes that were started with this one, where it is meant to have others. They go back with it,
  // so after a reboot some other must bear witness.
  std::vector<std::string> no_witnesses;

  Duration heartbeat() const { return election_timeout / 10; }
  void declare(Settings& settings);
};

}  // namespace chunkwise
