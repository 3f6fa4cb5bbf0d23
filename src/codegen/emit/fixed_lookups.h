// Looks an int, a date or a str up in a container that never changes, by reads that the
// vector loops can do too (machine/word_indexes.h, text_sets.h). Null for other containers or keys.
#pragma once

#include "codegen/emit/flow.h"

namespace chunkwise::codegen {

// Whether the key is a text field whose membership is settled for a whole dictionary at once.
bool is_searched_by_code(Ref container, Ref key);
Ref emit_fixed_membership(Flow& f, Ref container, Ref key);
// The key's value in a dict, or else what `missing` gives.
Ref emit_fixed_lookup(Flow& f, Ref dict, Ref key, Flow::Path missing);

}  // namespace chunkwise::codegen
