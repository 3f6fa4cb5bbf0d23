// State that one process needs all of, such as union-find's, cannot be spilled as rows. That
// process keeps its heap in a *page file* instead: a nameless file in the node's folder, which the
// kernel writes out and reads back as the machine's memory requires.
#pragma once

#include <span>

#include "io/image.h"
#include "worker/settings.h"

namespace chunkwise::worker {

struct PageFile {
  Descriptor file;
  uint64_t bytes = 0;  // Zero if there is none.
};

// Its size where the disk has the room.
uint64_t full_page_file_bytes(const WorkerSettings& settings);

// `promised` is the size of the node's other page files. There is none if the disk has too little
// room, or is itself in memory.
PageFile make_page_file(const WorkerSettings& settings, uint64_t promised);

// In a new process, before its sandbox: all that it allocates from now on is in the file.
// Returns its mapping.
std::span<const char> page_heap_to(const PageFile& pages);

}  // namespace chunkwise::worker
