// The allocator's settings. It is mimalloc, except under the sanitizers, which bring their own.
#pragma once

#include <cstdint>

namespace chunkwise::worker {

// Keeps freed memory from one job to the next, which saves faulting it in again. Call it before any
// thread starts.
void keep_freed_memory();

// A process's resident memory, without files and shared memory that it maps. 0 if it has ended.
uint64_t private_bytes_of(int pid);

}  // namespace chunkwise::worker
