// Keeps a page that waits for room (cluster/state/load_room.h) from holding up other requests. For
// the node's thread only.
#pragma once

#include "server/http/api_call.h"

namespace chunkwise::routes {

// Runs `staging`, but throws kUnavailable once the load waits for room while another request waits
// for memory. That may be the very load that it waits for. The client sends the page again.
Task<> stage_or_give_way(const ApiCall& call, LoadId load, Task<> staging);

}  // namespace chunkwise::routes
