// Operations that only read their strs, which may therefore be loose (text_uses.h).
#pragma once

#include <span>

#include "codegen/emit/flow.h"

namespace chunkwise::codegen {

bool reads_text(const Instruction& operation, const Refs& arguments);
// One of the manifest's operations that does. Its results are remembered where that may pay.
Ref emit_on_text(Flow& f, size_t operation, const Refs& arguments, StaticType result);

// The address of a str's padded text, and how many bytes it has.
std::pair<Wire, Wire> emit_extent(Flow& f, Ref text);

// `in`, startswith or endswith of two strs. Null for anything else.
Ref emit_text_test(Flow& f, const Instruction& operation, const Refs& arguments);

// If `run` begins with such as `text.split(".")[2]`, a tuple that has that piece at that index.
Ref emit_only_piece(Flow& f, std::span<const Instruction> run, const Liveness& liveness,
                    const Refs& arguments);

}  // namespace chunkwise::codegen
