// Decides, from its file and its mark, whether a member that starts can vouch for its disk. A pure
// function.
#pragma once

#include <optional>

#include "log/log_format.h"

namespace chunkwise::raft {

struct Identity {
  ClusterId cluster;
  Address address;
  Incarnation fresh;  // Taken unless the restart is ordinary.
};

struct Start {
  HardState state;
  EntryLog log;
  uint64_t run = 1;
  bool has_history = false;  // It had a file or a mark.
};

// Throws kInvalidInput if the file is of another cluster.
Start recover(const Identity& identity, std::optional<FileContents> file, std::optional<Mark> mark);

// Whether the file has every write that anybody has heard of.
bool is_ordinary(const FileContents& file, const Mark& mark);

}  // namespace chunkwise::raft
