// Spares the body its calls of libm where their results only decide branches, as a distance does
// that is compared with a limit.
//
// A *rough path* is a copy of the code from the first such call on, which has bounds in place of
// those results. It joins the body again where none of them is needed any more. It has no effect,
// so at an effect, or a comparison that the bounds do not settle, it goes back to that call.
#pragma once

#include "codegen/emit/filter.h"

namespace chunkwise::codegen {

// The body must be complete, and nothing may read it afterwards.
void emit_rough_paths(Flow& f, const RowLoop& loop);

}  // namespace chunkwise::codegen
