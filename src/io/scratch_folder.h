// The one folder of a node's Disk whose files matter only until the process ends. Removing one of
// them is not made durable, which would cost a sync that the log's own would wait behind.
#pragma once

#include <string_view>

namespace chunkwise {

inline constexpr std::string_view kScratchFolder = "scratch";

}  // namespace chunkwise
