// The bytes of a member's file and mark, and of a node's landmark. All are made of frames:
//
//   magic (4) | format version (4) | size (8) | payload checksum (8) | header checksum (8) |
//   payload
//
// The file's first frame is written atomically and each later one is synced before the next is
// begun, so a crash can tear only the last. Pure functions.
#pragma once

#include <optional>
#include <string_view>

#include "log/durable.h"
#include "log/entry_log.h"

namespace chunkwise::raft {

inline constexpr uint32_t kFormatVersion = 2;  // 1 has no roles but learner and voter.
inline constexpr uint32_t kLandmarkVersion = 2;
inline constexpr const char* kLandmarkFile = "commit-log-voters";

// The state after the last of the file's leading good frames.
struct FileContents {
  Serial serial;
  HardState state;
  EntryLog log;
  bool damaged = false;  // A frame is bad, and no crash can explain it.
};

Bytes encode_write(Write write);
// Throws kInvalidInput for a format version that this build cannot read.
FileContents read_file(std::string_view bytes);

Bytes encode_mark(const Mark& mark);
// None if it is damaged.
std::optional<Mark> read_mark(std::string_view bytes);

Bytes encode_landmark(const StoredLandmark& landmark);
// The default if it is damaged.
StoredLandmark read_landmark(std::string_view bytes);

}  // namespace chunkwise::raft
