// The zygote is this program, started again with nothing of the node's. It holds a warm CPython and
// forks every driver and worker. Single-threaded.
#pragma once

namespace chunkwise {

// Call first in main(). It returns only if this process was not started as a zygote, having
// set up the allocator either way.
void run_zygote_if_asked(int argc, char** argv);

}  // namespace chunkwise
