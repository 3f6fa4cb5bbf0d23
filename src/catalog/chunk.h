// A chunk is a rectangle of keys and epochs that somebody holds. Plain values.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/key.h"

namespace chunkwise::catalog {

// Among chunks with the same keys, a later size encloses an earlier one.
enum class ChunkSize : uint8_t { kIntake, kBlock, kSegment, kRange, kSpan };
inline constexpr size_t kChunkSizes = 5;

// As a receipt spells it.
constexpr std::string_view name_of(ChunkSize size) {
  constexpr std::string_view kNames[kChunkSizes] = {"intake", "block", "segment", "range", "span"};
  return kNames[static_cast<size_t>(size)];
}

// Whatever the planner divides work among: cells for a driver, nodes for a head.
using Holder = uint32_t;
using Holders = std::vector<Holder>;

struct Chunk {
  ChunkSize size = ChunkSize::kRange;
  KeyInterval keys;
  double cost = 0;  // The predicted work of reading it all, in records.
  Holders holders;  // None: those of the chunk around it.
};

}  // namespace chunkwise::catalog
