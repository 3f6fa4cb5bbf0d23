#include "cpython/second_records.h"

#include <algorithm>
#include <map>
#include <span>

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

bool is_second_record(PyObject* object) {
  return is_second_record_class(py::type::handle_of(object));
}

// The job uses the record as only a dict can be used.
[[noreturn]] void need_dicts(bool in_driver) {
  if (!in_driver) throw NotPlainData("a record that is used as a mapping");
  PySys_Audit(kSecondRecordAsDictEvent, nullptr);
  if (PyErr_Occurred() == nullptr) PyErr_SetString(PyExc_TypeError, "a named tuple is no dict");
  throw py::error_already_set();
}

template <bool kInDriver>
PyObject* use_as_dict(PyObject* /*record*/, PyObject* /*more*/) {
  return guarded([]() -> py::object { need_dicts(kInDriver); });
}

// As in `for name in a: a[name]`, which has been given a value for a name.
bool is_own_field(PyObject* record, PyObject* key) {
  const std::span fields(PySequence_Fast_ITEMS(record), Py_SIZE(record));
  return std::ranges::count(fields, key) > 0;
}

template <bool kInDriver>
PyObject* subscript(PyObject* record, PyObject* key) {
  PyObject* const item = PyTuple_Type.tp_as_mapping->mp_subscript(record, key);
  if (item != nullptr || (PyLong_Check(key) && !is_own_field(record, key))) return item;
  PyErr_Clear();
  return use_as_dict<kInDriver>(record, key);
}

template <bool kInDriver>
int contains(PyObject* record, PyObject* item) {
  const int is_value = PyTuple_Type.tp_as_sequence->sq_contains(record, item);
  if (is_value != 0 || !PyUnicode_Check(item)) return is_value;
  const auto checked_name = py::reinterpret_steal<py::object>(guarded([&] {
    if (columns_of(record).contains(py::handle(item))) need_dicts(kInDriver);
    return py::none();
  }));
  return checked_name ? 0 : -1;
}

// Pickle's own recipe would be checked against `__class__`.
PyObject* reduce(PyObject* record, PyObject* /*protocol*/) {
  was_copied = true;
  return guarded([&] {
    if (copies_are_real)
      return py::make_tuple(record_dict_type(), py::make_tuple(fields_of_second_record(record)));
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
  if (std::ranges::none_of(kChangingMethods, is) && std::ranges::none_of(kReadingMethods, is)) {
    return field_by_normal_name(record, name);
  }
  PyErr_Clear();
  return use_as_dict<kInDriver>(record, name);
}

bool are_reordered(py::handle type, py::handle other) {
  const py::object names = type.attr("_fields");
  const py::object other_names = other.attr("_fields");
  return !names.equal(other_names) && py::set(names).equal(py::set(other_names));
}

template <bool kInDriver>
PyObject* compare(PyObject* record, PyObject* other, int op) {
  const auto as_tuples = [&] { return PyTuple_Type.tp_richcompare(record, other, op); };
  if (op != Py_EQ && op != Py_NE) return as_tuples();
  if (is_second_record(other) && Py_TYPE(other) != Py_TYPE(record)) {
    return guarded([&] {
      if (are_reordered(py::type::handle_of(record), py::type::handle_of(other)))
        need_dicts(kInDriver);
      return checked(as_tuples());
    });
  }
  if (!PyDict_Check(other) && !is_table_record(other)) return as_tuples();
  return guarded([&] {
    if (fields_of_second_record(record).equal(py::handle(other))) need_dicts(kInDriver);
    return py::bool_(op == Py_NE);
  });
}

PyObject* describe_as_dict(PyObject* record) {
  return guarded([&] { return py::repr(fields_of_second_record(record)); });
}

template <bool kInDriver>
void set_slots(PyTypeObject& type) {
  type.tp_getattro = attribute<kInDriver>;
  type.tp_as_mapping->mp_subscript = subscript<kInDriver>;
  type.tp_as_mapping->mp_ass_subscript = [](PyObject* record, PyObject* key, PyObject*) {
    return use_as_dict<kInDriver>(record, key), -1;
  };
  type.tp_as_number->nb_or = use_as_dict<kInDriver>;
  type.tp_as_sequence->sq_contains = contains<kInDriver>;
  type.tp_richcompare = compare<kInDriver>;
}

// A class whose records may equal those of other classes, and hash otherwise.
struct Twin {
  py::object type;  // So that no other gets its address.
  hashfunc hash = nullptr;
  std::vector<const Twin*> others;
  bool in_driver = false;
  bool was_hashed = false;
};

Twin& twin_of(py::handle type) {
  static auto& twins = *new std::map<PyObject*, Twin>;
  return twins[type.ptr()];
}

Py_hash_t hash_twin(PyObject* record) {
  Twin& twin = twin_of(py::type::handle_of(record));
  twin.was_hashed = true;
  if (std::ranges::none_of(twin.others, &Twin::was_hashed)) return twin.hash(record);
  return guarded([&]() -> py::object { need_dicts(twin.in_driver); }), -1;
}

void watch_twin(py::handle type, py::handle other, bool in_driver) {
  Twin& twin = twin_of(type);
  twin.others.push_back(&twin_of(other));
  if (twin.type) return;
  twin.type = py::reinterpret_borrow<py::object>(type);
  twin.hash = std::exchange(reinterpret_cast<PyTypeObject*>(type.ptr())->tp_hash, hash_twin);
  twin.in_driver = in_driver;
}

// `%` takes any tuple for its arguments. Where that fails, a record is the one argument.
void let_formats_take_records() {
  static const binaryfunc kPlain = PyUnicode_Type.tp_as_number->nb_remainder;
  PyUnicode_Type.tp_as_number->nb_remainder = [](PyObject* format, PyObject* given) {
    PyObject* const text = kPlain(format, given);
    if (text != nullptr || !is_second_record(given) || PyErr_ExceptionMatches(PyExc_TypeError) == 0)
      return text;
    PyErr_Clear();
    return guarded([&] { return checked(kPlain(format, fields_of_second_record(given).ptr())); });
  };
}

// Null if it holds no record.
py::object replaced(py::handle value, std::vector<PyObject*>& path) {
  PyObject* const raw = value.ptr();
  if (is_second_record(raw)) return fields_of_second_record(raw);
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
  type.tp_repr = describe_as_dict;
  type.tp_flags |= Py_TPFLAGS_MAPPING;
  PyType_Modified(&type);
  if (!std::exchange(any_class_made, true)) let_formats_take_records();
}

void watch_hashes(const RecordClass& first, py::handle named_tuple, bool in_driver) {
  const py::tuple names = named_tuple.attr("_fields");
  const auto is_named = [&](const Column& column) { return names.contains(column.name); };
  const std::vector<Column>& columns = first.schema().columns;
  if (columns.size() != names.size() || !std::ranges::all_of(columns, is_named)) return;
  watch_twin(first.type(), named_tuple, in_driver);
  watch_twin(named_tuple, first.type(), in_driver);
}

void watch_if_reordered(py::handle named_tuple, py::handle other) {
  if (!are_reordered(named_tuple, other)) return;
  watch_twin(named_tuple, other, true);
  watch_twin(other, named_tuple, true);
}

bool has_reordered_twin(py::handle type) {
  return is_second_record_class(type) &&
         std::ranges::any_of(twin_of(type).others,
                             [](const Twin* other) { return is_second_record_class(other->type); });
}

py::dict fields_of_second_record(py::handle record) {
  py::dict fields;
  for (Py_ssize_t i = 0; const py::handle name : columns_of(record.ptr())) {
    if (i < Py_SIZE(record.ptr())) fields[name] = py::handle(PyTuple_GET_ITEM(record.ptr(), i++));
  }
  return fields;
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
