// Hints about mapped files. They change no result, and any thread may give them.
#pragma once

#include <string_view>

namespace chunkwise {

// Starts reading just these bytes from the disk. Left to itself, the kernel reads as much around
// each fault as the device's read_ahead_kb says, which may be a whole file. This does nothing, at
// next to no cost, while nearly all that the thread touches is in memory.
void will_read(std::string_view bytes);

// This thread gives no more hints until it has had to read from the disk.
void expect_warm_files();

}  // namespace chunkwise
