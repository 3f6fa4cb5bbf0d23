// Lazy collections that a pass looks into. For the driver's thread only.
#pragma once

#include "frontend/lower/lower.h"
#include "pass/stream_context.h"

namespace chunkwise {

// For a loop over `keys` of the context's table. If a first pass finds that it looks up few keys in
// its lazy variables, those entries are fetched, and each variable gives way to a constant with
// them. Where pieces cannot be given such a constant, it says why the driver must run the loop.
// That pass goes on the receipt with this index.
std::optional<std::string> excerpt_lazy_variables(const StreamContext& context, LiveLoop& loop,
                                                  const KeySet& keys, size_t receipt);

// Builds those that remain. True if there were any, so that the loop must be lowered again.
bool build_lazy_variables(const LiveLoop& loop);

}  // namespace chunkwise
