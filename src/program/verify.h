// What `verify` checks of the functions alone, which also holds while a program is being rewritten.
#pragma once

#include "program/program.h"

namespace chunkwise {

// Throws kCorrupt.
void verify_functions(const Program& program);

}  // namespace chunkwise
