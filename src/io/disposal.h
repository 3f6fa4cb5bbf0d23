// Giving memory back to the kernel takes up to half a millisecond for each MiB, and it happens in
// whichever destructor comes last. So a thread that must stay responsive leaves large blocks to a
// thread that does nothing else. Thread-safe.
#pragma once

#include <cstddef>

namespace chunkwise {

// From now on, the blocks that the calling thread disposes of are released by another.
void dispose_aside();

// Calls `release(block)`, now or soon.
void dispose(const void* block, void (*release)(void*));

}  // namespace chunkwise
