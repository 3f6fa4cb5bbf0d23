// The random numbers of generated tables.
#pragma once

#include <cmath>
#include <cstdint>
#include <numbers>

namespace chunkwise {

// SplitMix64: cheap to seed, so each record and each stretch gets a stream of its own.
class Draws {
 public:
  enum Purpose : uint8_t { kCounts, kKeys, kFields, kTraffic, kOwner, kText };

  Draws(uint64_t seed, Purpose purpose, uint64_t number) : state_(seed) {
    state_ = next() + purpose;
    state_ = next() ^ number;
    state_ = next();
  }

  uint64_t next() {
    uint64_t z = state_ += 0x9e3779b97f4a7c15;
    z = (z ^ (z >> 30)) * 0xbf58476d1ce4e5b9;
    z = (z ^ (z >> 27)) * 0x94d049bb133111eb;
    return z ^ (z >> 31);
  }
  double fraction() { return static_cast<double>(next() >> 11) * 0x1p-53; }
  bool chance(double probability) { return fraction() < probability; }
  uint64_t below(uint64_t bound) {
    return static_cast<uint64_t>((static_cast<__uint128_t>(next()) * bound) >> 64);
  }
  template <class Choices>
  const auto& one_of(const Choices& choices) {
    return choices[below(choices.size())];
  }
  double normal() {
    const double radius = std::sqrt(-2 * std::log(1 - fraction()));
    return radius * std::cos(2 * std::numbers::pi * fraction());
  }
  // Takes as many draws as `normal`, so that what follows is the same whether it is wanted or not.
  double normal_if(bool wanted) {
    if (wanted) return normal();
    next();
    next();
    return 0;
  }

 private:
  uint64_t state_;
};

}  // namespace chunkwise
