// Whatever depends only on one text field and on constants is computed once for each entry of the
// column's dictionary: one operation, a chain of them, or a whole helper with its loops. The
// results are in a table by code, which the vector loops can read too.
//
// A hash of the leading key is likewise computed only when the key changes.
#pragma once

#include <optional>
#include <span>

#include "codegen/emit/flow.h"

namespace chunkwise::codegen {

// Some instructions in a row.
struct EntryRun {
  size_t length = 0;
  ColumnIndex column = 0;
  Register result = kNoRegister;  // The only one that is written here and read elsewhere.
  std::vector<Register> others;   // The rest of those that are written.
};

// The longest that `code` begins with, if one is worth a table. `registers` are the function's.
std::optional<EntryRun> find_entry_run(Flow& f, std::span<const Instruction> code,
                                       std::span<const Ref> registers, const Liveness& liveness);

// `compute` emits the instructions, and gives the result.
Ref emit_entry_run(Flow& f, ColumnIndex column, Flow::Path compute);

// Told of each expression that is emitted, since a run may call functions that do anything.
void watch_entry_run(Flow& f, const Instruction& instruction, const Refs& arguments);

}  // namespace chunkwise::codegen
