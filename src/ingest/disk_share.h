// Keeps a user who is no administrator from filling every disk with tables of their own. Each node
// judges by its own disk, since tables that large are spread over all. For the node's thread only.
#pragma once

#include "cluster/layout.h"
#include "storage/replica_store.h"

namespace chunkwise {

// Throws kLimitExceeded if such a user made `table`, and their tables take more of this disk than
// is free or leave no room for merges, or kUnavailable if that is under a third of what is used. An
// administrator may always write, and deletes go on for longer, though they too take room at first.
Task<> require_disk_share(Env& env, const Layout& layout, const ReplicaStore& store, TableId table,
                          std::string writer, bool only_deletes);

}  // namespace chunkwise
