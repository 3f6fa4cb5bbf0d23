// A value that its copies share until one of them changes. All copies belong to one thread.
#pragma once

#include <memory>

namespace chunkwise {

template <class T>
class CopyOnWrite {
 public:
  CopyOnWrite() = default;
  // A move copies too, so that none is left without a value.
  CopyOnWrite(const CopyOnWrite&) = default;
  CopyOnWrite& operator=(const CopyOnWrite&) = default;

  const T* operator->() const { return value_.get(); }
  T& edit() {
    if (value_.use_count() > 1) value_ = std::make_shared<T>(*value_);
    return *value_;
  }

 private:
  std::shared_ptr<T> value_ = std::make_shared<T>();
};

}  // namespace chunkwise
