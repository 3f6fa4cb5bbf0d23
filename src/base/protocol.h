// Which builds can share a cluster. Nodes compare these when they connect.
//
// A release that changes or adds any message, reply or log command raises kProtocol. It raises
// kOldestProtocol too, unless it still understands all that the older builds send and sends nothing
// new while Layout::protocol() shows that one of them is in the cluster.
#pragma once

#include <cstdint>

namespace chunkwise {

inline constexpr uint32_t kProtocol = 6;
inline constexpr uint32_t kOldestProtocol = 6;

}  // namespace chunkwise
