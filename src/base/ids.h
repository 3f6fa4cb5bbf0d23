// Strong types for the numbers that name things. Zero means "none".
#pragma once

#include <fmt/format.h>

#include <compare>
#include <cstdint>

#include "base/fields.h"

namespace chunkwise {

template <class Tag, class Number = uint64_t>
struct Id {
  Number value = 0;

  constexpr Id next() const { return {static_cast<Number>(value + 1)}; }
  constexpr Id previous() const { return {static_cast<Number>(value - 1)}; }
  constexpr explicit operator bool() const { return value != 0; }
  auto operator<=>(const Id&) const = default;
  CW_FIELDS(value)
};

// A position in the commit log. Snapshot S is exactly the batches with an epoch of at most S.
using Epoch = Id<struct EpochTag>;
using ClusterId = Id<struct ClusterTag>;
using NodeId = Id<struct NodeTag, uint32_t>;
using CellId = Id<struct CellTag, uint32_t>;
using TableId = Id<struct TableTag>;
using RangeId = Id<struct RangeTag>;
// Drawn at random whenever a node can no longer vouch for what its disk held.
using Incarnation = Id<struct IncarnationTag>;

}  // namespace chunkwise

template <class Tag, class Number>
struct fmt::formatter<chunkwise::Id<Tag, Number>> : fmt::formatter<Number> {
  auto format(chunkwise::Id<Tag, Number> id, fmt::format_context& context) const {
    return fmt::formatter<Number>::format(id.value, context);
  }
};
