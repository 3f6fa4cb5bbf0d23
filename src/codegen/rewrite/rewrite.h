// Changes to a copy of a piece program that make its native code quicker. None can be seen from
// outside a kernel, so the other engine and the driver keep the program as it was.
#pragma once

#include "program/program.h"

namespace chunkwise::codegen {

// An empty container that one branch alone uses, as with `setdefault(key, [])`, is made there.
void delay_empty_containers(Function& function);

inline Program rewrite(Program program) {
  for (Function& function : program.functions)
    delay_empty_containers(function);
  return program;
}

}  // namespace chunkwise::codegen
