// Records that are used as the dicts which they are. Pieces read a record only by its columns'
// names, so each such use becomes those reads, or a dict that is made of them. Specialising then
// keeps that dict in registers, and the columns that nothing needs are never read.
#pragma once

#include <functional>

#include "plan/plan.h"
#include "transform/survey.h"

namespace chunkwise {

enum class SpeltOut : uint8_t { kUnchanged, kChanged, kImpossible };

// Banned like a model once a loop needs other columns of a record that was kept than those which
// the job names. In the next run records have all their columns.
inline constexpr const char* kNamedColumns = "<named columns>";

// Impossible if it now reads a column of a kept record that is not among Program::record_columns.
SpeltOut spell_out_records(LoweredLoop& lowered,
                           const std::function<const analysis::Survey&()>& get_survey);

}  // namespace chunkwise
