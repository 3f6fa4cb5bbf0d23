// Memory that a reset (checkpoint.h) need not look at. The kernel's search for written pages costs
// a cache miss for every writable page that has been read. For a process with one thread.
#pragma once

#include <functional>

namespace chunkwise::worker {

// What `build` takes from the default memory resource is read-only afterwards, and is never freed.
void make_read_only(const std::function<void()>& build);

}  // namespace chunkwise::worker
