// Library objects between their Values and their words (codegen/built_forms.h).
#pragma once

#include "codegen/built_forms.h"
#include "codegen/machine/machine.h"

namespace chunkwise::codegen {

// Gives up unless it has that form.
int64_t built_part(Machine& machine, BuiltForm form, Cell built, int part);
Cell make_built(Machine& machine, BuiltForm form, int64_t first, int64_t second, int64_t third);

// One or zero, or -1 if it is not an IPv4Network.
int64_t ipv4_is_in(int64_t address, Cell network);

}  // namespace chunkwise::codegen
