// Library objects between their Values and their words (machine/built_forms.h).
#pragma once

#include "machine/built_forms.h"
#include "machine/machine.h"

namespace chunkwise::codegen {

// Gives up unless it has that form.
int64_t built_part(Machine& machine, BuiltForm form, Cell built, int part);
Cell make_built(Machine& machine, BuiltForm form, int64_t first, int64_t second, int64_t third);

// Python's % on the words of a wide int. The divisor is not zero.
int64_t wide_remainder(uint64_t low, uint64_t middle, int64_t high, int64_t divisor);

// One or zero, or -1 if it is not an IPv4Network.
int64_t ipv4_is_in(int64_t address, Cell network);

}  // namespace chunkwise::codegen
