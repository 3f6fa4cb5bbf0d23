// The start of each sort key as plain numbers, so that a sort of tuples seldom follows a pointer.
#pragma once

#include <absl/container/fixed_array.h>

#include <span>

#include "machine/objects.h"

namespace chunkwise::codegen {

// If two keys' words differ, Python can compare the keys, and they sort as the words do.
class SortWords {
 public:
  static constexpr size_t kFew = 64;  // So many keys need no allocation.

  SortWords(std::span<const Cell> keys, bool descending);

  // Whether keys with the same words are equal.
  bool is_whole() const { return is_whole_; }
  bool are_same(uint32_t left, uint32_t right) const { return compare(left, right) == 0; }

  // The keys' places, by their words and then by those places.
  std::span<uint32_t> order();

 private:
  std::strong_ordering compare(uint32_t left, uint32_t right) const {
    for (size_t first = 0; first < parts_ * size_; first += size_) {
      if (const auto order = words_[first + left] <=> words_[first + right]; order != 0)
        return order;
    }
    return std::strong_ordering::equal;
  }
  auto precedes() const {
    return [this](uint32_t left, uint32_t right) {
      const std::strong_ordering order = compare(left, right);
      return order != 0 ? order < 0 : left < right;
    };
  }
  void order_few(std::span<uint32_t> places) const;

  static constexpr size_t kWords = 3;

  size_t size_;
  size_t parts_ = 0;
  bool is_whole_ = true;
  // By part, and then by place. It has room for one more part.
  absl::FixedArray<int64_t, (kWords + 1) * kFew> words_;
  absl::FixedArray<uint32_t, kFew> places_;
};

}  // namespace chunkwise::codegen
