// Any error but kOutcomeUnknown says that no copy of the request will make its change either. So
// the attempt is first ended in the commit log. For the node's thread only.
#pragma once

#include "server/routes/route_table.h"

namespace chunkwise {

// As far as its head tells. Clients say when a job began only if it saves.
bool is_named_change(const ApiRoute& route, const ApiCall& call);

// The error to answer with: `error`, or kOutcomeUnknown. It may find out the call's user.
Task<Error> rule_out_copies(const ApiRoute& route, ApiCall& call, bool was_read, Error error);

}  // namespace chunkwise
