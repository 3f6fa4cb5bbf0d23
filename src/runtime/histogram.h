// Exact counts of 64-bit keys by their leading bits. It keeps as many bits as its number of buckets
// allows, so it needs no bounds in advance, and a few distinct keys are kept whole. Pure.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/fields.h"

namespace chunkwise {

class Encoder;
class Decoder;

// The keys from `low` to `high`, with both.
struct KeyWindow {
  uint64_t low = 0;
  uint64_t high = UINT64_MAX;

  auto operator<=>(const KeyWindow&) const = default;
  CW_FIELDS(low, high)
};

class Histogram {
 public:
  struct Bucket {
    uint64_t prefix = 0;
    uint64_t count = 0;
  };

  // In both, `most` is the number of buckets, and at least 2.
  static Histogram of(std::span<const uint64_t> keys, size_t most);
  void merge(Histogram other, size_t most);

  // In rising order. None is empty.
  const std::vector<Bucket>& buckets() const { return buckets_; }
  KeyWindow window_of(const Bucket& bucket) const {
    return {bucket.prefix << shift_, ((bucket.prefix + 1) << shift_) - 1};
  }

  void save(Encoder& encoder) const;
  void load(Decoder& decoder);

 private:
  void drop_bits(int bits);
  void fit(size_t most);

  uint8_t shift_ = 0;  // The bits of a key that its prefix lacks.
  std::vector<Bucket> buckets_;
};

}  // namespace chunkwise
