// What a generator does outside its loop: after it, around it, and when it is closed. The lowering
// sees none of that, so it must not matter where a model changes its time.
#pragma once

#include "frontend/hooks/hooks.h"

namespace chunkwise {

// Whether any of the job's generators yields inside a `try` or `with` statement.
bool may_see_closing(const JobSource& source);

// Whether the rest of this generator may run ahead of its reader, given that its loop may.
bool may_end_early(const NestedLoop& level);

// Whether, once it has given an item, it always asks its own source next.
bool asks_after_each_item(const NestedLoop& level);

}  // namespace chunkwise
