// What a generator does outside its loop: on the way out, after it, around it, and when it is
// closed. The lowering sees none of that, so it must not matter where a model changes its time.
#pragma once

#include "frontend/hooks/hooks.h"
#include "frontend/lower/lower.h"

namespace chunkwise {

// Whether any of the job's generators yields inside a `try` or `with` statement.
bool may_see_closing(const JobSource& source);

// Whether the rest of the generators under `level` may run out of turn, given that their loops may.
bool may_end_out_of_turn(const Nest& nest, size_t level, const LiveLoop& lowered);

// Whether, once it has given an item, it always asks its own source next.
bool asks_after_each_item(const NestedLoop& level);

// Whether its generator yields nothing before this loop, and does nothing after it.
bool is_whole_generator(const Node& loop);

}  // namespace chunkwise
