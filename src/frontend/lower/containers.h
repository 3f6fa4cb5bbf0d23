// Containers that pieces do not have: an array.array, a bytearray, a mappingproxy, or the job's
// subclass of dict. The loop works on a plain list or dict with the same items, which is copied
// back after the pass. That is checked to be used only in ways that could not tell the two apart.
#pragma once

#include <pybind11/pybind11.h>

#include <vector>

namespace chunkwise {

namespace py = pybind11;

// Whether the class is the job's, extends a dict, and leaves that one's own methods as they are.
bool extends_dict_plainly(py::handle type);

// Null unless the object is such a container, or a list or tuple of arrays.
py::object plain_copy_of(py::handle object);

struct CopiedContainer {
  // Starts the job again without such copies if a number does not fit its array.
  void copy_back() const;

  py::object real;
  py::object copy;
  bool is_changed = false;
};

}  // namespace chunkwise
