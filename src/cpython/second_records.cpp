#include "cpython/second_records.h"

#include <algorithm>

#include "cpython/convert.h"
#include "cpython/objects.h"
#include "cpython/record_dicts.h"
#include "cpython/record_slots.h"

namespace chunkwise {
namespace {

constexpr int kDeepestSearch = 100;

bool any_class_made = false;

py::tuple columns_of(PyObject* record) {
  return py::type::handle_of(record).attr("_fields");
}

py::dict fields_of(PyObject* record) {
  py::dict fields;
  for (Py_ssize_t i = 0; const py::handle name : columns_of(record)) {
    if (i < Py_SIZE(record)) fields[name] = py::handle(PyTuple_GET_ITEM(record, i++));
  }
  return fields;
}

bool is_second_record(PyObject* object) {
  return is_second_record_class(py::type::handle_of(object));
}

// Anything but a record is left as it is.
py::object as_dict(PyObject* object) {
  if (is_second_record(object)) return fields_of(object);
  return is_table_record(object) ? fields_of_record(object)
                                 : py::reinterpret_borrow<py::object>(object);
}

// The analysis does not follow these uses.
template <bool kInDriver>
py::dict read_as_dict(PyObject* record) {
  if (!kInDriver) throw NotPlainData("a record that is used as a mapping");
  return fields_of(record);
}

template <bool kInDriver>
PyObject* subscript(PyObject* record, PyObject* key) {
  if (!PyUnicode_Check(key)) return PyTuple_Type.tp_as_mapping->mp_subscript(record, key);
  return guarded(
      [&] { return checked(PyObject_GetItem(read_as_dict<kInDriver>(record).ptr(), key)); });
}

template <bool kInDriver>
PyObject* refuse_change(PyObject* record, PyObject* /*more*/) {
  return guarded([&]() -> py::object {
    read_as_dict<kInDriver>(record);
    PySys_Audit(kSecondRecordChangeEvent, nullptr);
    if (PyErr_Occurred() != nullptr) throw py::error_already_set();
    refuse_record_change();
  });
}

int contains(PyObject* record, PyObject* item) {
  const auto is_column = py::reinterpret_steal<py::object>(guarded(
      [&] { return py::bool_(PyUnicode_Check(item) && columns_of(record).contains(item)); }));
  if (!is_column) return -1;
  return is_column.ptr() == Py_True ? 1 : PyTuple_Type.tp_as_sequence->sq_contains(record, item);
}

// Pickle's own recipe would be checked against `__class__`.
PyObject* reduce(PyObject* record, PyObject* /*protocol*/) {
  was_copied = true;
  return guarded([&] {
    if (copies_are_real)
      return py::make_tuple(record_dict_type(), py::make_tuple(fields_of(record)));
    return py::make_tuple(py::type::handle_of(record), py::tuple(py::iter(record)));
  });
}

template <bool kInDriver>
PyObject* attribute(PyObject* record, PyObject* name) {
  static PyMethodDef reducer{"__reduce_ex__", reduce, METH_O};
  const auto is = [&](const char* own) { return PyUnicode_CompareWithASCIIString(name, own) == 0; };
  if (is("__class__")) return Py_NewRef(&PyDict_Type);
  if (is(reducer.ml_name)) return PyCFunction_New(&reducer, record);
  PyObject* const own = PyObject_GenericGetAttr(record, name);
  if (own != nullptr || PyErr_ExceptionMatches(PyExc_AttributeError) == 0) return own;
  if (std::ranges::any_of(kChangingMethods, is)) {
    return PyErr_Clear(), refuse_change<kInDriver>(record, nullptr);
  }
  if (std::ranges::none_of(kReadingMethods, is)) return nullptr;
  PyErr_Clear();
  return guarded([&] { return py::getattr(read_as_dict<kInDriver>(record), name); });
}

PyObject* compare(PyObject* record, PyObject* other, int op) {
  if ((op != Py_EQ && op != Py_NE) || !(PyDict_Check(other) || is_table_record(other))) {
    return PyTuple_Type.tp_richcompare(record, other, op);
  }
  return guarded([&] { return checked(PyObject_RichCompare(fields_of(record).ptr(), other, op)); });
}

template <bool kInDriver>
PyObject* merge(PyObject* left, PyObject* right) {
  return guarded([&] {
    read_as_dict<kInDriver>(is_second_record(left) ? left : right);
    return as_dict(left) | as_dict(right);
  });
}

PyObject* describe_as_dict(PyObject* record) {
  return guarded([&] { return py::repr(fields_of(record)); });
}

template <bool kInDriver>
void set_slots(PyTypeObject& type) {
  type.tp_getattro = attribute<kInDriver>;
  type.tp_as_mapping->mp_subscript = subscript<kInDriver>;
  type.tp_as_mapping->mp_ass_subscript = [](PyObject* record, PyObject* key, PyObject*) {
    return refuse_change<kInDriver>(record, key), -1;
  };
  type.tp_as_number->nb_or = merge<kInDriver>;
  type.tp_as_number->nb_inplace_or = refuse_change<kInDriver>;
}

// `%` takes any tuple for its arguments. Where that fails, a record is the one argument.
void let_formats_take_records() {
  static const binaryfunc kPlain = PyUnicode_Type.tp_as_number->nb_remainder;
  PyUnicode_Type.tp_as_number->nb_remainder = [](PyObject* format, PyObject* given) {
    PyObject* const text = kPlain(format, given);
    if (text != nullptr || !is_second_record(given) || PyErr_ExceptionMatches(PyExc_TypeError) == 0)
      return text;
    PyErr_Clear();
    return guarded([&] { return checked(kPlain(format, fields_of(given).ptr())); });
  };
}

// Null if it holds no record.
py::object replaced(py::handle value, std::vector<PyObject*>& path) {
  PyObject* const raw = value.ptr();
  if (is_second_record(raw)) return fields_of(raw);
  const bool is_dict = PyDict_Check(raw);
  if (!(is_dict || PyList_Check(raw) || PyTuple_Check(raw)) || path.size() > kDeepestSearch ||
      std::ranges::count(path, raw) > 0) {
    return {};
  }
  path.push_back(raw);
  const py::list items = checked(is_dict ? PyMapping_Items(raw) : PySequence_List(raw));
  bool has_any = false;
  for (size_t i = 0; i < items.size(); ++i) {
    const py::object item = items[i];
    const py::object inner = replaced(is_dict ? py::object(item[py::int_(1)]) : item, path);
    if (inner) items[i] = is_dict ? py::make_tuple(item[py::int_(0)], inner) : inner;
    has_any = has_any || inner;
  }
  path.pop_back();
  if (!has_any) return {};
  return is_dict ? py::object(py::dict(items)) : py::object(items);
}

}  // namespace

void make_second_record_class(py::handle named_tuple, bool in_driver) {
  auto& type = *reinterpret_cast<PyTypeObject*>(named_tuple.ptr());
  in_driver ? set_slots<true>(type) : set_slots<false>(type);
  type.tp_as_sequence->sq_contains = contains;
  type.tp_richcompare = compare;
  type.tp_repr = describe_as_dict;
  type.tp_flags |= Py_TPFLAGS_MAPPING;
  PyType_Modified(&type);
  if (!std::exchange(any_class_made, true)) let_formats_take_records();
}

bool is_second_record_class(py::handle type) {
  return reinterpret_cast<PyTypeObject*>(type.ptr())->tp_repr == describe_as_dict;
}

bool has_second_record_classes() {
  return any_class_made;
}

py::object with_second_records_as_dicts(py::handle value) {
  std::vector<PyObject*> path;
  const py::object other = any_class_made ? replaced(value, path) : py::object();
  return other ? other : py::reinterpret_borrow<py::object>(value);
}

}  // namespace chunkwise
