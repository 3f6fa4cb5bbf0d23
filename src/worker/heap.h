// The allocator's settings. It is mimalloc, except under the sanitizers, which bring their own.
#pragma once

#include <cstdint>

#include "io/image.h"

namespace chunkwise::worker {

// Keeps freed memory from one job to the next, which saves faulting it in again, or only `briefly`.
// Call it first before any thread starts.
void keep_freed_memory(bool briefly = false);
// Gives back to the system what is kept for no thread in particular.
void release_freed_memory();

Descriptor open_sizes(int pid);

// That process's resident memory, without files and shared memory that it maps. 0 if it has ended.
uint64_t private_bytes_in(const Descriptor& sizes);

}  // namespace chunkwise::worker
