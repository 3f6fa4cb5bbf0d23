// The part of a checkpoint (checkpoint.h) that runs while the process's own memory cannot be used:
// as it is saved, and as it is put back after a job has had it. So this code has its own stack,
// reads only sealed memory, and calls no library.
#pragma once

#include <csignal>
#include <cstddef>
#include <cstdint>

namespace chunkwise::worker {

inline constexpr size_t kPageBytes = 4096;

struct AddressRange {
  uintptr_t begin;
  uintptr_t end;
};

// A mapping that is private to the process.
struct Region {
  AddressRange range;
  int protection;
  bool is_anonymous;
};

// Pages that are kept in the checkpoint's file. The rest of an anonymous region is zeros.
struct SavedRun {
  AddressRange range;
  size_t offset;
  int protection;
};

// All that a reset needs. It is sealed read-only, and its lists are in the order of addresses.
struct alignas(kPageBytes) CheckpointIndex {
  static constexpr size_t kMostRegions = 1024;
  static constexpr size_t kMostRuns = 4096;
  static constexpr size_t kMostGaps = 256;

  // The assembly code knows where these three are.
  uintptr_t thread_pointer;
  uintptr_t own_stack_top;
  uintptr_t saved_stack_pointer;

  const char* saved;  // The file, mapped read-only.
  size_t saved_bytes;
  size_t region_count;
  size_t run_count;
  size_t gap_count;
  Region regions[kMostRegions];
  SavedRun runs[kMostRuns];
  AddressRange gaps[kMostGaps];  // Where nothing is mapped.
};

// NOLINTBEGIN(bugprone-dynamic-static-initializers)
extern "C" CheckpointIndex chunkwise_checkpoint_index;
// NOLINTEND(bugprone-dynamic-static-initializers)

// Moves the written pages of the index's regions to `file`, lists them, and makes the index
// read-only. Returns 0, and later the nonce of each reset, with all signals blocked. A process that
// cannot do it ends.
extern "C" uint64_t chunkwise_save_pages(int file);

// The handler of the reset signal.
extern "C" void chunkwise_restore_pages(int signal, siginfo_t* details, void* context);

// Whether the kernel can tell written pages from others.
bool can_scan_pages(int page_map);

}  // namespace chunkwise::worker
