// Lists that a loop fills, uses when they are full, and empties
// (docs/guide/environments.md#batches).
//
// Each becomes a dict's entry at the batch's number, which follows from a running count. That is
// state at a key, so the items are regrouped and each batch is one piece's work.
#pragma once

#include "analysis/loop.h"
#include "plan/plan.h"

namespace chunkwise::analysis {

struct Batches {
  struct Buffer {
    VariableIndex list = 0;
    VariableIndex by_number = 0;
    bool is_rebound = false;
  };

  std::vector<Buffer> buffers;  // The first is the one whose length is tested.
  VariableIndex count = 0;      // Of all the items that it has had.
  int64_t size = 0;
};

// `loop` is normalised. None if it has no such list.
std::optional<Batches> number_batches(Loop& loop);

// Makes the plan put the unfinished batch back in the job's lists.
void restore_buffers(const Batches& batches, Plan& plan);

}  // namespace chunkwise::analysis
