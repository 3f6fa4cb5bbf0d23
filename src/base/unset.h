// Arrays that are filled again and again. Pure.
#pragma once

#include <boost/core/noinit_adaptor.hpp>
#include <vector>

namespace chunkwise::packed {

// Its items are not zeroed when it grows.
template <class T>
using Unset = std::vector<T, boost::noinit_adaptor<std::allocator<T>>>;

// Gives it `count` items of any value. Growing would otherwise move the old ones, one by one.
template <class T>
T* renew(Unset<T>& items, size_t count) {
  if (items.size() != count) {
    items.clear();
    items.resize(count);
  }
  return items.data();
}

}  // namespace chunkwise::packed
