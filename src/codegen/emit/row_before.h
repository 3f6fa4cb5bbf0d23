// Lets a vector loop read the carry. Where a row leaves a value that follows from its own fields,
// such as its leading key or a run that it resets to zero, the next lane starts with that value.
#pragma once

#include "codegen/emit/lanes.h"

namespace chunkwise::codegen {

struct LaggedValue {
  Wire before = nullptr;  // What each row starts with. It is right in the steady rows.
  Wire steady = nullptr;  // The rows that are sure to leave it as they found it.
};

// By phi of the loop's head, for those that the body sets afresh on every path. It is emitted in
// the vector loop's only block, which `VectorLoop::preheader` enters.
std::map<Wire, LaggedValue> emit_lagged_carry(Flow& f, const RowLoop& loop, VectorLoop vector_loop);

}  // namespace chunkwise::codegen
