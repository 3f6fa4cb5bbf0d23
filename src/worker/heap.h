// The allocator's settings. It is mimalloc, except under the sanitizers, which bring their own.
#pragma once

namespace chunkwise::worker {

// Keeps freed memory from one job to the next, which saves faulting it in again. Call it before any
// thread starts.
void keep_freed_memory();

}  // namespace chunkwise::worker
