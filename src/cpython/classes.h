// A job's classes, rebuilt in a worker from what the program says of them.
#pragma once

#include "cpython/convert.h"

namespace chunkwise {

// Sets definitions.classes. Their methods run in the interpreter that serves `definitions`.
void rebuild_classes(const Program& program, Definitions& definitions);

}  // namespace chunkwise
