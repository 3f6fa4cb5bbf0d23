// A digest of a dict that is computed again only after the dict has changed.
#pragma once

#include <pybind11/pybind11.h>

#include <cstddef>
#include <cstdint>

#include "cpython/internals.h"

namespace chunkwise {

class DictDigest {
 public:
  // `compute` may depend only on which keys and values `object` has. It is called every time for
  // anything but a plain dict.
  template <class Compute>
  size_t of(PyObject* object, Compute compute) {
    if (!PyDict_CheckExact(object)) return compute();
    if (version_ != version_of_dict(object)) {
      digest_ = compute();
      version_ = version_of_dict(object);
    }
    return digest_;
  }

 private:
  uint64_t version_ = 0;
  size_t digest_ = 0;
};

}  // namespace chunkwise
