// A process's state before it has met any user, and the way back to it: a reset. The way back holds
// even if a job has taken the process over, so one process can serve many users in turn
// (docs/operations/security.md has the argument). For a process with one thread.
//
// What the process has written is moved to a sealed file and mapped privately, and every mapping is
// sealed. The kernel then knows which pages may differ, and a reset copies just those. Page tables
// stay as they are, which is why it costs a small part of what a fork does.
#pragma once

#include <csignal>
#include <cstdint>

#include "base/fields.h"

namespace chunkwise::worker {

// Resets the process that takes it. Its value is a nonce, which only the reset can read.
inline constexpr int kResetSignal = 40;
// The process's own page map. A reset closes every descriptor above it.
inline constexpr int kPageMapDescriptor = 4;
inline constexpr unsigned long kScanPagesRequest = 0xc0606610;  // PAGEMAP_SCAN

// It takes Linux 6.10, and a build without sanitizers.
bool supports_checkpoints();

struct AtCheckpoint {
  uint64_t nonce = 0;  // Zero the first time.
  uint64_t saved_bytes = 0;

  CW_FIELDS(nonce, saved_bytes)
};

// Returns at once, and again after each reset. Before it runs job code, the process must enter a
// sandbox that is made for this. Throws kUnreachable.
AtCheckpoint take_checkpoint();

}  // namespace chunkwise::worker
