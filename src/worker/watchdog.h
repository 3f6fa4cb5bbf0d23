// Ends a worker whose piece is stuck at one record. A piece may run records that CPython never
// would, so the driver then runs the loop itself. It goes by processor time: a pause or a busy
// machine does not set it off.
#pragma once

namespace chunkwise::worker {

inline constexpr int kMostSecondsPerRecord = 4;

// Before the process enters its sandbox.
void start_watchdog();

}  // namespace chunkwise::worker
