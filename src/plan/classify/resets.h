// Finds a carry that the loop itself resets whenever the leading key changes:
//
//   if t.account != previous:
//       run = 0
//   previous = t.account
//
// A piece that starts on a new key then needs no guess, and so no repair.
#pragma once

#include "plan/plan.h"

namespace chunkwise::analysis {

// Makes such a carry per-key state, in a finished plan.
void mark_reset_carry(Plan& plan);

}  // namespace chunkwise::analysis
