// Tells CPython's pickler how each object of a result goes back. The support module decides, by its
// table of types (packing/support/returning.py), and asks this for what only the driver knows. For
// the driver's thread only.
#pragma once

#include <pybind11/pybind11.h>

#include "base/schema.h"

namespace chunkwise {

namespace py = pybind11;

// One serves one pickler.
class Returner {
 public:
  Returner();

  py::object reducer() const;
  void dump(py::handle pickler, py::handle value) const;

  // Whether a class has been written that the client must make.
  bool has_made_class() const;
  // Whether the client rebuilds the class's objects from their items or their `__dict__` alone.
  bool is_bare(py::handle type) const;

 private:
  py::object returner_;
};

// The Python client's records are dicts, and their state names the key. Any other reader of a
// pickle gets a SimpleNamespace.
bool has_record_class();
py::object record_class();
py::object state_of_records(const Schema& schema);

}  // namespace chunkwise
