// Hash tables for code that goes on, or unwinds, after an allocation has failed: all that runs in a
// driver or a worker. One of Abseil's that has failed to grow frees a wild pointer when destroyed.
#pragma once

#include <absl/hash/hash.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <string_view>

namespace chunkwise {

// Lets a view find a string.
struct ViewHash : absl::Hash<std::string_view> {
  using is_transparent = void;
};

template <class Key, class Mapped, class Hash = absl::Hash<Key>>
using FlatMap = boost::unordered_flat_map<Key, Mapped, Hash, std::equal_to<>>;

template <class Key>
using FlatSet = boost::unordered_flat_set<Key, absl::Hash<Key>, std::equal_to<>>;

}  // namespace chunkwise
