// The ids that the log knows a client's writers and loads by. Clients choose the numbers, so each
// user has numbers of their own on each table.
#pragma once

#include "server/http/api_call.h"

namespace chunkwise::routes {

// None if the request names no writer. It goes by the table's name, which a retry has too.
std::optional<BatchId> clients_batch_id(const ApiCall& call);

// For a batch that the log has at `epoch`. If that was in an earlier table of this name, and the
// request does not show that it was sent to that one, it only reuses a number, and gets this id.
std::optional<BatchId> id_if_reused(const ApiCall& call, BatchId id, const TableInfo& table,
                                    Epoch epoch);

// The log has the batches of releases up to 0.4 under their writers' bare numbers. This gives that
// id, unless the batch was first tried after this node started, and so after any upgrade.
std::optional<BatchId> id_before_upgrade(const ApiCall& call, BatchId id);

LoadId load_id(const ApiCall& call);
// The same, or the bare number if a release up to 0.4 has committed that load to the table.
Task<LoadId> find_load(const ApiCall& call, TableId table);

}  // namespace chunkwise::routes
