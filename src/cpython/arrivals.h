// A set's layout follows from the order in which its members came. CPython forgets that order, so
// the Python engine notes it here, and a set that only grows can be made again from its Value.
#pragma once

#include <pybind11/pybind11.h>

#include <unordered_map>

namespace chunkwise {

namespace py = pybind11;

class Arrivals {
 public:
  // `member` has been added to `set`, perhaps not for the first time.
  void note(py::handle set, py::handle member);

  // Its members: those that were never noted, and then the others as they came.
  py::list members_of(py::handle set) const;

  // Forgets the sets that nothing else holds. Constants and opened boxes outlive a piece.
  void forget_unused() {
    std::erase_if(sets_, [](const auto& entry) { return entry.second.set.ref_count() == 1; });
  }

 private:
  struct Noted {
    py::object set;  // So that no other gets its address.
    py::dict ranks;
  };

  std::unordered_map<PyObject*, Noted> sets_;
};

}  // namespace chunkwise
