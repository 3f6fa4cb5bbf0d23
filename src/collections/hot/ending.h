// Runs the code that ends a hot key, on state that may be held in the cluster. A loop over such a
// collection is a pass, a median or a sort is the cluster's, and the few other steps are the
// driver's. For the driver's thread only.
#pragma once

#include "collections/hot/workspace.h"

namespace chunkwise {

// `function` is the program's closing or its finish. Throws CannotSplit, also if it would raise.
void run_ending(Workspace& space, FunctionIndex function);

}  // namespace chunkwise
