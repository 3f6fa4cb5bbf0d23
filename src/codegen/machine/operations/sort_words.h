// The start of each sort key as plain numbers, so that a sort of tuples seldom follows a pointer.
#pragma once

#include <span>
#include <vector>

#include "codegen/machine/objects.h"

namespace chunkwise::codegen {

// If two keys' words differ, Python can compare the keys, and they sort as the words do.
struct SortWords {
  unsigned __int128 lead = 0;
  uint64_t last = 0;
  uint32_t place = 0;
};

struct SortKeys {
  std::vector<SortWords> words;
  bool is_whole = false;  // Keys with the same words are equal.
};

SortKeys sort_words(std::span<const Cell> keys, bool descending);

// By their words, and then by their places.
void sort_by_words(std::vector<SortWords>& words);

}  // namespace chunkwise::codegen
