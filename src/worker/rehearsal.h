// A small job on an empty table, run for its side effects on the process. In the zygote it does the
// imports, set-up and caching that every child would otherwise repeat. In a spare driver it takes
// the page faults of a fresh fork before the real job comes. Single-threaded.
#pragma once

namespace chunkwise::worker {

void rehearse();

}  // namespace chunkwise::worker
