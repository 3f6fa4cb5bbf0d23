// A small key space, in which a property can be checked key by key.
#pragma once

#include <fmt/format.h>
#include <rapidcheck.h>

#include <algorithm>

#include "base/key.h"

namespace chunkwise::catalog {

inline constexpr int kKeys = 60;

inline Key key(int number) {
  return {fmt::format("{:09}", number)};
}

inline KeyInterval interval(int begin, int end) {
  return {key(begin), key(end)};
}

inline int any_number(int low, int high) {
  return *rc::gen::resize(100, rc::gen::inRange(low, high));
}

// Sometimes empty, and sometimes open at either end.
inline KeyInterval any_interval() {
  const int begin = any_number(0, kKeys);
  const int end = begin + any_number(0, any_number(0, 2) == 0 ? 5 : kKeys);
  return {begin == 0 ? Key{} : key(begin), end >= kKeys ? std::nullopt : std::optional(key(end))};
}

inline KeySet any_keys() {
  if (any_number(0, 3) == 0) return KeySet::all();
  std::vector<KeyInterval> intervals(any_number(0, 6));
  std::ranges::generate(intervals, any_interval);
  return KeySet(std::move(intervals));
}

}  // namespace chunkwise::catalog
