// Finds the int sums of which only the greatest few need be replayed (runtime/leaders.h).
#pragma once

#include "plan/route/logs.h"

namespace chunkwise::analysis {

// `loop` is the settled piece program that `logs` belong to.
void mark_leaders(const Loop& loop, const Arguments& arguments, std::vector<Log>& logs);

}  // namespace chunkwise::analysis
