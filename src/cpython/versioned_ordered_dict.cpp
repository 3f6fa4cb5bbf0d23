#include "cpython/versioned_ordered_dict.h"

#include <absl/cleanup/cleanup.h>

#include "cpython/convert.h"
#include "cpython/internals.h"

namespace chunkwise {
namespace {

bool shows_dicts = false;
reprfunc own_text = nullptr;

PyObject* ordered_dict_text(PyObject* self) {
  if (!shows_dicts || PyDict_GET_SIZE(self) == 0) return own_text(self);
  if (const int is_inside = Py_ReprEnter(self); is_inside != 0)
    return is_inside > 0 ? PyUnicode_FromString("...") : nullptr;
  const absl::Cleanup leave = [self] { Py_ReprLeave(self); };
  const auto plain = py::reinterpret_steal<py::object>(PyDict_Copy(self));
  return plain ? PyUnicode_FromFormat("%s(%R)", _PyType_Name(Py_TYPE(self)), plain.ptr()) : nullptr;
}

}  // namespace

void show_ordered_dicts_as_dicts(bool is_wanted) {
  shows_dicts = is_wanted;
  if (own_text != nullptr) return;
  own_text = std::exchange(PyODict_Type.tp_repr, ordered_dict_text);
  // A subclass takes its slot from this descriptor.
  PyObject* const method = PyDict_GetItemString(members_of_type(&PyODict_Type), "__repr__");
  reinterpret_cast<PyWrapperDescrObject*>(method)->d_wrapped =
      reinterpret_cast<void*>(ordered_dict_text);
}

}  // namespace chunkwise
