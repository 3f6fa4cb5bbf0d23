#include "frontend/lower/births.h"

#include <algorithm>

#include "frontend/lower/lowerer.h"

namespace chunkwise {

void Births::settle() const {
  if (!assigned) return;
  const auto store = [](const Place& place, PyObject* value) {
    return PyObject_GenericSetAttr(place.owner().ptr(), py::str(place.name()).ptr(), value) == 0;
  };
  std::vector<py::object> values;
  for (const Place& place : attributes) {
    values.push_back(place.get());
    if (!store(place, nullptr)) PyErr_Clear();  // It was never set.
  }
  for (const py::handle key : assigned) {
    const auto index = key.cast<size_t>();
    if (!store(attributes.at(index), values[index].ptr())) throw py::error_already_set();
  }
}

void Lowerer::note_birth(const Place& attribute) {
  Births& births = result_.births;
  if (!births.assigned) births.assigned = py::dict();
  const auto index = std::ranges::find(births.attributes, attribute) - births.attributes.begin();
  if (index == std::ssize(births.attributes)) births.attributes.push_back(attribute);
  out_->effect({.op = Op::kSetItem,
                .arguments = regs({read_object(births.assigned, "the new attributes"),
                                   Operand::constant(py::int_(index)), Operand::none()})});
}

}  // namespace chunkwise
