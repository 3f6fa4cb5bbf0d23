// Joins a loop that fills collections, the *builder*, with a later loop over one of them, the
// *reader*, so that they are never made. docs/internals/lazy-collections.md has the argument.
#pragma once

#include <span>
#include <vector>

#include "plan/lazy/results.h"

namespace chunkwise {

// How the two loops meet.
struct Seam {
  std::span<const uint32_t> classes;  // The reader's number for each class of the builder's.
  // What the reader goes through. It gets a set's members in the order that they came.
  const LazyResult& source;
  // The reader's variables that hold one of the builder's, with that one.
  std::vector<std::pair<VariableIndex, VariableIndex>> shared;
};

enum class Fused : uint8_t {
  kNo,  // The reader may be spoiled.
  kOnlyReads,
  kUsesUp,  // The reader changes the collections, or keeps a part of them that could change.
};

// Makes `reader` a loop over the builder's table. The builder's variables follow its own, and
// perhaps then a Fusion::mark.
Fused fuse(LoweredLoop& reader, const LoweredLoop& builder, const LoopResults& results,
           const Seam& seam);

}  // namespace chunkwise
