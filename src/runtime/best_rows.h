// The calls of a top-k sink as columns, so that they travel in few bytes and merge without being
// boxed. Pure.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "runtime/collector.h"

namespace chunkwise {

// As flat as they allow.
ValueColumn in_columns(std::vector<Value> values);

// As is_plain_like, but equal ones may differ, as 0.0 and -0.0 or two Decimals do.
bool is_ordered_like(const Value& score, const Value& model);

// Whether such scores are enough for displaced calls to be dropped.
inline bool bears_ties(const Sink& sink, const SinkOptions& options, bool scores_have_parts) {
  return options.is_stable || (!sink.limit && options.limit == 1 && !scores_have_parts);
}

// The calls that the fold keeps, where `groups` numbers each call's. None unless the columns show
// that the scores are plain, or are ordered and the sink bears ties.
std::optional<CallTable> best_calls(const CallTable& calls, std::span<const uint32_t> groups,
                                    const Sink& sink, const SinkOptions& options);

}  // namespace chunkwise
