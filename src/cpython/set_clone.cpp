#include "cpython/set_clone.h"

#include <algorithm>
#include <span>

#include "base/error.h"

namespace chunkwise {

pybind11::object clone_set(pybind11::handle set) {
  CW_CHECK(PySet_CheckExact(set.ptr()));
  pybind11::set clone;
  const auto& from = *reinterpret_cast<PySetObject*>(set.ptr());
  auto& to = *reinterpret_cast<PySetObject*>(clone.ptr());
  const std::span slots(from.table, from.mask + 1);
  if (from.table != from.smalltable) {
    auto* const table = static_cast<setentry*>(PyMem_Malloc(slots.size_bytes()));
    if (table == nullptr) throw std::bad_alloc();
    to.table = table;
  }
  std::ranges::copy(slots, to.table);
  for (const setentry& slot : slots) {
    // A slot whose member has gone has this hash, and owns no reference.
    if (slot.hash != -1) Py_XINCREF(slot.key);
  }
  to.fill = from.fill;
  to.used = from.used;
  to.mask = from.mask;
  to.finger = from.finger;
  return std::move(clone);
}

}  // namespace chunkwise
