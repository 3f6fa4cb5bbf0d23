#pragma once

#include <utility>

namespace chunkwise {

// Gives `slot` another value until the end of the scope.
template <class T>
class Scoped {
 public:
  Scoped(T& slot, T value) : slot_(slot), saved_(std::exchange(slot, std::move(value))) {}
  Scoped(const Scoped&) = delete;
  Scoped& operator=(const Scoped&) = delete;
  ~Scoped() { slot_ = std::move(saved_); }

 private:
  T& slot_;
  T saved_;
};

}  // namespace chunkwise
