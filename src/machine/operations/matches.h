// A re.Match is a kMatch. Its items are the str that it is in, its pattern, and the bytes at which
// each group starts and ends, or -1. Its number is its Anchor, or kLaterMatch.
//
// One that only CPython could find has None in place of the str, and then the kBuilt that stands
// for the call. One whose word no code looks at has no items, and an odd word.
#pragma once

#include "machine/machine.h"

namespace chunkwise::codegen {

// One of those that finditer() gives. No call makes it alone.
inline constexpr int64_t kLaterMatch = -1;

// A match is not plain data, so as a Value it is a call that makes it.
Value call_of_match(const Machine& machine, Cell match);

Cell make_match(Heap& heap, Cell text, const Pattern& pattern, int64_t number, const size_t* spans);
Cell make_foreign_match(Heap& heap, Cell call);
inline constexpr Cell kUnreadMatch = {Tag::kMatch, 1};

}  // namespace chunkwise::codegen
