// Cells to and from the encoding of Values. A long list then costs no allocation for each item.
#pragma once

#include "codegen/machine/machine.h"
#include "runtime/calls.h"

namespace chunkwise::codegen {

// What encoding Machine::to_tree() would give. It gives up where that does.
EncodedValue to_box(const Machine& machine, Cell cell);

// As Machine::to_cell() of what the bytes encode. Throws kCorrupt.
Cell from_box(Machine& machine, std::string_view bytes);

}  // namespace chunkwise::codegen
