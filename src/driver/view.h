// Views: dicts and sets that are never built. A loop that only builds them by the leading key, and
// cannot raise (analysis/separable.h), is skipped. Its collections get stand-ins, and a lookup runs
// the loop on the records of the keys that are wanted. If they turn out to be needed whole, the job
// starts again without them.
#pragma once

#include "driver/table_stream.h"
#include "frontend/lower/lower.h"

namespace chunkwise {

// Whether the loop over `keys` has been put off. Its work goes on the receipt with this index.
bool make_views(const StreamContext& context, const Nest& nest, LiveLoop& loop, const Plan& plan,
                const KeySet& keys, size_t receipt);

}  // namespace chunkwise
