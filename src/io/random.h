// A seeded source of random numbers, the same on every platform. Not for secrets; not thread-safe.
#pragma once

#include <cstdint>
#include <random>
#include <utility>

#include "io/clock.h"

namespace chunkwise {

class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t next() { return engine_(); }
  uint64_t nonzero() { return 1 + below(UINT64_MAX); }
  // In [0, bound).
  uint64_t below(uint64_t bound) {
    return static_cast<uint64_t>((static_cast<__uint128_t>(next()) * bound) >> 64);
  }
  // In [0, 1).
  double fraction() { return static_cast<double>(next() >> 11) * 0x1p-53; }
  bool chance(double probability) { return fraction() < probability; }
  Duration between(Duration low, Duration high) {
    return low + Duration(below((high - low).count() + 1));
  }

  template <class Items>
  auto& pick(Items& items) {
    return items[below(items.size())];
  }
  template <class Items>
  void shuffle(Items& items) {
    for (size_t size = items.size(); size > 1; --size) {
      std::swap(items[size - 1], items[below(size)]);
    }
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace chunkwise
