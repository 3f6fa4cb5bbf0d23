// Guesses the types for which a log's rows get columns. A value that does not fit costs a round.
#pragma once

#include <algorithm>

#include "program/type.h"

namespace chunkwise::analysis {

inline bool has_kind(const Type& type, Kind kind) {
  return std::ranges::count(type.shapes, kind, &Shape::kind) != 0;
}

// What is likely, out of all that is `possible`.
Type likely(Type possible);
// The same, once some values have been `seen`. It covers those.
Type likely(const Type& possible, Type seen);

}  // namespace chunkwise::analysis
