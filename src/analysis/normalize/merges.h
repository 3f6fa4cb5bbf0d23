// A container that is merged into another becomes the changes that this makes, one by one.
#pragma once

#include "analysis/infer/inference.h"
#include "analysis/loop.h"

namespace chunkwise::analysis {

// Whether the instruction looks like such a merge, whatever its operands' types.
bool may_merge(const Instruction& step, const std::vector<const Instruction*>& definitions);

// All but the merges of one set into another, which need to know that no order is seen.
bool spell_out_ordered_merges(Loop& loop, const Inference& inference);

}  // namespace chunkwise::analysis
