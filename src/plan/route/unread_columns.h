// A record has its table's whole key, by which it is compared, hashed and given its other columns
// later. One that is only kept for a while, and read by its attributes, needs none of that.
#pragma once

#include "analysis/infer/inference.h"

namespace chunkwise::analysis {

// The columns of the loop's records that might as well hold any value of their type. None unless
// all records end with the variables `own`, which nothing reads after the loop.
IndexSet unread_columns(const Loop& loop, const Inference& inference, const IndexSet& own);

// A value for such a column. Unbound if it must be kept.
Value blank_of(const Column& column);

}  // namespace chunkwise::analysis
