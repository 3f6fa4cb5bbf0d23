// Looks an int or a date up in a container that never changes, by reads that the vector loops can
// do too (machine/word_indexes.h). Each gives null for other containers or keys.
#pragma once

#include "codegen/emit/flow.h"

namespace chunkwise::codegen {

Ref emit_fixed_membership(Flow& f, Ref container, Ref key);
// The key's value in a dict, or else what `missing` gives.
Ref emit_fixed_lookup(Flow& f, Ref dict, Ref key, Flow::Path missing);

}  // namespace chunkwise::codegen
