// A large key index is not in the cache, and the body would wait for each probe in turn. So it
// works out the keys of a later row, if they follow from that row's fields alone, and prefetches
// their entries.
#pragma once

#include "codegen/emit/filter.h"

namespace chunkwise::codegen {

// The slot at which a probe of the index begins.
Wire emit_first_slot(Flow& f, size_t index, std::span<const Wire> words);

// After the vector loops, which must not see it. `position` is the body's.
void emit_group_prefetches(Flow& f, const RowLoop& loop, Wire position);

}  // namespace chunkwise::codegen
