// Sees that the commit log's files on this node hold no password that the streams no longer use.
#pragma once

#include "ingest/store_node.h"

namespace chunkwise {

// For the node's thread only. It never returns.
Task<> sweep_secrets_forever(Env& env, StoreNode& store);

}  // namespace chunkwise
