// pandas makes a dict of every record before it makes a frame of them, so a frame that cannot fit
// would fill the driver's memory only after many seconds. This ends such a job at its first
// records. It counts only memory that is sure to be needed at once. For the driver's thread only.
#pragma once

#include <cstdint>

namespace chunkwise {

// For the jobs that follow.
void refuse_frames_over(uint64_t bytes);

}  // namespace chunkwise
