#include "frontend/hooks/wrappers.h"

#include "base/text.h"
#include "cpython/convert.h"
#include "frontend/classes.h"
#include "frontend/hooks/models.h"
#include "frontend/hooks/table_object.h"
#include "frontend/place.h"
#include "frontend/scoped.h"

namespace chunkwise {
namespace {

const PyObject* opening_frame = nullptr;

}  // namespace

py::object opened_if_own(py::handle iterable) {
  constexpr const char* kOwnIterators = "<own iterators>";
  static PyObject* const name = PyUnicode_InternFromString("__iter__");
  PyTypeObject* const type = Py_TYPE(iterable.ptr());
  PyObject* const method =
      PyType_HasFeature(type, Py_TPFLAGS_MANAGED_DICT) ? _PyType_Lookup(type, name) : nullptr;
  if (method == nullptr || !PyFunction_Check(method) || running() == nullptr ||
      current_run().source.definition_of(PyFunction_GET_CODE(method)) == nullptr ||
      !wraps_table(iterable) || current_run().banned.contains(kOwnIterators) ||
      !why_not_plain(py::type::handle_of(iterable), current_run().source).empty()) {
    return py::reinterpret_borrow<py::object>(iterable);
  }
  const Scoped<const PyObject*> opening(opening_frame, running_frame().ptr());
  py::object iterator = py::iter(iterable);
  // It will be asked for an iterator once more.
  if (is_job_class(py::type::handle_of(iterator))) give_up_model(kOwnIterators);
  return iterator;
}

bool is_being_opened() {
  return opening_frame != nullptr && caller_of(running_frame()).ptr() == opening_frame;
}

bool only_iterates(py::handle function, py::handle argument, size_t before) {
  py::object receiver;
  const std::string name = model_name(function, receiver);
  if (before > 0) return among(name, {"builtins.map", "builtins.filter"});
  // These two ask for its length first.
  if (among(name, {"builtins.list", "builtins.sorted"})) {
    const py::handle type = py::type::handle_of(argument);
    return !find_member(type, "__len__") && !find_member(type, "__length_hint__");
  }
  return among(name, {"builtins.sum", "builtins.any", "builtins.all", "builtins.min",
                      "builtins.max", "builtins.set", "builtins.enumerate", "collections.Counter",
                      "math.fsum", "itertools.groupby"});
}

}  // namespace chunkwise
