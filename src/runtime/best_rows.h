// The calls of a top-k sink as columns, so that they travel in few bytes and merge without being
// boxed. Pure.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "runtime/calls.h"

namespace chunkwise {

// As flat as they allow.
ValueColumn in_columns(std::vector<Value> values);

// The `limit` best rows, in their order. None unless the columns show that the scores are totally
// ordered, and that equal ones are the same.
std::optional<std::vector<uint32_t>> best_rows(const ValueColumn& scores, const Sink& sink,
                                               uint64_t limit);

}  // namespace chunkwise
