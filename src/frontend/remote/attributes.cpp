#include "frontend/remote/attributes.h"

#include "base/probe.h"
#include "base/text.h"
#include "cpython/convert.h"
#include "frontend/classes.h"
#include "frontend/hooks/table_object.h"
#include "frontend/place.h"
#include "frontend/remote/followed.h"
#include "frontend/remote/holders.h"
#include "frontend/text_of.h"

namespace chunkwise {
namespace {

// The object's `__dict__`, or a method of `object` such as `__reduce_ex__`, which reads that.
bool shows_all(py::handle name, py::handle value) {
  PyObject* const raw = value.ptr();
  const bool is_native =
      PyCFunction_Check(raw) || std::string_view(Py_TYPE(raw)->tp_name) == "method-wrapper";
  return is_native
             ? is_special(text_of(name)) &&
                   !among(text_of(name), {"__delattr__", "__eq__", "__hash__", "__init__", "__ne__",
                                          "__repr__", "__setattr__", "__str__"})
             : PyDict_Check(raw) && PyUnicode_CompareWithASCIIString(name.ptr(), "__dict__") == 0;
}

PyObject* read_attribute(PyObject* object, PyObject* name) {
  auto value = py::reinterpret_steal<py::object>(PyObject_GenericGetAttr(object, name));
  if (!value || running() == nullptr || UnguardedReads::apply()) return value.release().ptr();
  if (shows_all(name, value)) {
    const UnguardedReads own;
    if (!is_cached_property_running() && !is_harmless_reader_running(object))
      fill_attributes(object, "a look at all of its object's attributes");
  } else if (!is_read_followed(name) && has_stand_in(value) &&
             !is_harmless_reader_running(object)) {
    CW_PROBE("frontend.attribute_left_the_job");
    value = real_throughout(value, "a library's code");
  }
  return value.release().ptr();
}

constexpr getattrofunc kGuard = EntryPoint<read_attribute>::call;

}  // namespace

bool may_have_stand_in(py::handle owner, const std::string& attribute) {
  const py::handle type = py::type::handle_of(owner);
  const getattrofunc read = Py_TYPE(owner.ptr())->tp_getattro;
  const UnguardedReads own;
  const JobSource& source = current_run().source;
  return (read == PyObject_GenericGetAttr || read == kGuard) && is_job_class(type) &&
         why_not_plain(type, source).empty() && takes_attribute(type, attribute) &&
         !shares_attributes(owner);
}

bool guard_attributes(py::handle type) {
  auto* const raw = reinterpret_cast<PyTypeObject*>(type.ptr());
  if (raw->tp_getattro == kGuard) return true;
  if (raw->tp_getattro != PyObject_GenericGetAttr) return false;
  raw->tp_getattro = kGuard;
  // CPython's specialised instructions would go on reading without it.
  PyType_Modified(raw);
  return true;
}

}  // namespace chunkwise
