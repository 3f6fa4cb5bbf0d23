// Records that are used as the dicts which they are. Pieces read a record only by its columns'
// names, so each such use becomes those reads, or a dict that is made of them. Specialising then
// keeps that dict in registers, and the columns that nothing needs are never read.
#pragma once

#include "plan/plan.h"

namespace chunkwise {

// Banned like a model once a loop needs other columns of a record that was kept than those which
// the job names. In the next run records have all their columns.
inline constexpr const char* kNamedColumns = "<named columns>";

// False if it now reads a column of a kept record that is not among Program::record_columns.
bool spell_out_records(LoweredLoop& lowered);

}  // namespace chunkwise
