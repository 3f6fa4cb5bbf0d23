// Splits the records of one leading key whose state grows, where a lane would hand all of that
// state from piece to piece, or whose state is a fold that forecasts may not find.
// docs/internals/groups.md has the argument.
//
// The key's part of the loop is planned as a loop of its own (plan/groups/excerpts.h), and
// comes to ordinary links of the pass. It changes none of the job's objects, so wherever it cannot
// go on, a lane can. For the driver's thread only.
#pragma once

#include "pass/hot_pass.h"

namespace chunkwise {

// The pass's rounds must outlive the result.
SplitKey split_hot_key(const HotPass& pass, const HotKey& key);

}  // namespace chunkwise
