#include "cpython/record_dicts.h"

#include <algorithm>
#include <vector>

#include "cpython/convert.h"
#include "cpython/internals.h"
#include "cpython/objects.h"
#include "cpython/record_slots.h"

namespace chunkwise {
namespace {

struct RecordDict {
  PyDictObject dict;
  PyObject* key;  // Null, or the names of its key's columns, which are kept for ever.
};

Py_hash_t hash_by_key(PyObject* object) {
  const py::handle names = reinterpret_cast<RecordDict*>(object)->key;
  if (!names) return PyObject_HashNotImplemented(object);
  const auto key = py::reinterpret_steal<py::object>(guarded([&] {
    py::list fields;
    for (const py::handle name : names) {
      fields.append(py::handle(object)[name]);
    }
    return py::tuple(fields);
  }));
  return key ? PyObject_Hash(key.ptr()) : -1;
}

void set_key(py::handle record, const py::tuple& names) {
  static const py::handle kKeys = py::dict().release();
  reinterpret_cast<RecordDict*>(record.ptr())->key = kKeys.attr("setdefault")(names, names).ptr();
}

PyObject* reduce_with_key(PyObject* object, PyObject* /*unused*/) {
  return guarded([&] {
    const py::handle names = reinterpret_cast<RecordDict*>(object)->key;
    const py::object entries =
        py::handle(reinterpret_cast<PyObject*>(&PyDict_Type)).attr("items")(py::handle(object));
    return py::make_tuple(record_dict_type(), py::tuple(), names ? names : py::handle(Py_None),
                          py::none(), py::iter(entries));
  });
}

PyObject* restore_key(PyObject* object, PyObject* names) {
  return guarded([&] {
    set_key(object, py::reinterpret_borrow<py::object>(names));
    return py::none();
  });
}

// For a record dict that has just raised AttributeError. Python normalises the names in source
// text, so `name` may yet be a column's. Else the error stands.
PyObject* field_by_normal_name(PyObject* record, PyObject* name) {
  py::error_already_set missing;
  return guarded([&] {
    for (const auto [column, value] : py::reinterpret_borrow<py::dict>(record)) {
      if (PyUnicode_Check(column.ptr()) && !PyUnicode_IS_ASCII(column.ptr()) &&
          library_object("unicodedata.normalize")("NFKC", column).equal(py::handle(name))) {
        return py::reinterpret_borrow<py::object>(value);
      }
    }
    throw missing;
  });
}

PyObject* get_entry_as_attribute(PyObject* object, PyObject* name) {
  PyObject* const own = PyObject_GenericGetAttr(object, name);
  PyObject* const entry = own == nullptr ? PyDict_GetItem(object, name) : nullptr;
  if (own != nullptr) return own;
  if (entry == nullptr) return field_by_normal_name(object, name);
  PyErr_Clear();
  return Py_NewRef(entry);
}

// Anything but a record is left as it is.
py::object as_dict(py::handle object) {
  return is_table_record(object) ? py::dict() | object : py::reinterpret_borrow<py::object>(object);
}

py::object (*json_replacement)(py::handle) = nullptr;

// The second argument of an encoder's maker converts what the encoder does not know.
py::list taking_records(const py::args& given) {
  const py::list options = given;
  options[1] = py::cpp_function([otherwise = py::object(given[1])](py::handle value) {
    if (is_table_record(value)) return checked(guarded([&] { return as_dict(value); }));
    const py::object known = json_replacement != nullptr ? json_replacement(value) : py::object();
    return known && !known.is(value) ? known : otherwise(value);
  });
  return options;
}

void let_json_take_records() {
  const py::module_ encoder = py::module_::import("json.encoder");
  encoder.attr("c_make_encoder") =
      py::cpp_function([real = py::object(encoder.attr("c_make_encoder"))](const py::args& given) {
        return real(*taking_records(given));
      });
  // With an indent it would call `items`, which may be a column.
  encoder.attr("_make_iterencode") = py::cpp_function(
      [real = py::object(encoder.attr("_make_iterencode"))](const py::args& given) {
        const py::cpp_function is_instance([](py::handle value, py::handle type) {
          return !is_table_record(value) && py::isinstance(value, type);
        });
        return real(*taking_records(given), py::arg("isinstance") = is_instance);
      });
}

py::object replacing_argument(py::object real, size_t index, py::object (*replace)(py::handle)) {
  return py::cpp_function(
      [index, replace, real = std::move(real)](const py::args& given, const py::kwargs& keywords) {
        const py::list arguments = given;
        if (given.size() > index) arguments[index] = replace(given[index]);
        const py::tuple positional = arguments;
        return checked(call_for_wrapper(
            [&] { return PyObject_Call(real.ptr(), positional.ptr(), keywords.ptr()); }));
      });
}

// From Python 3.13 on, it goes by the true type.
void let_asdict_take_records() {
  const py::module_ module = py::module_::import("dataclasses");
  module.attr("_asdict_inner") =
      replacing_argument(module.attr("_asdict_inner"), 0, [](py::handle value) {
        if (!is_table_record(value)) return py::reinterpret_borrow<py::object>(value);
        return checked(guarded([&] { return record_dict_type()(as_dict(value)); }));
      });
}

// Whether one of dict's methods is given a record in place of a dict.
bool meets_record(PyObject* method, PyObject* self) {
  return PyDescr_TYPE(method) == &PyDict_Type && !PyDict_Check(self) && is_table_record(self);
}

py::object dict_for(PyObject* method, py::handle record) {
  py::object fields = py::dict() | record;
  const auto is = [&](const char* name) {
    return PyUnicode_CompareWithASCIIString(PyDescr_NAME(method), name) == 0;
  };
  if (std::ranges::any_of(kChangingMethods, is) ||
      std::ranges::any_of(std::array{"__setitem__", "__delitem__", "__ior__", "__init__"}, is)) {
    refuse_record_change();
  }
  return fields;
}

// Each way of calling has its own function, and so its own instance of this.
template <int kFlags>
void hook_descriptor(PyMethodDescrObject& descriptor) {
  if ((descriptor.d_method->ml_flags & ~METH_COEXIST) != kFlags) return;
  static const vectorcallfunc kPlain = descriptor.vectorcall;
  descriptor.vectorcall = [](PyObject* method, PyObject* const* all, size_t count,
                             PyObject* names) {
    const Py_ssize_t positional = PyVectorcall_NARGS(count);
    if (positional == 0 || !meets_record(method, all[0])) return kPlain(method, all, count, names);
    return guarded([&] {
      const py::object fields = dict_for(method, all[0]);
      std::vector<PyObject*> given(all, all + positional + (names ? Py_SIZE(names) : 0));
      given[0] = fields.ptr();
      return checked(kPlain(method, given.data(), positional, names));
    });
  };
}

void let_dict_take_records() {
  for (const auto [name, member] :
       py::reinterpret_borrow<py::dict>(members_of_type(&PyDict_Type))) {
    if (!Py_IS_TYPE(member.ptr(), &PyMethodDescr_Type)) continue;
    auto& descriptor = *reinterpret_cast<PyMethodDescrObject*>(member.ptr());
    hook_descriptor<METH_NOARGS>(descriptor);
    hook_descriptor<METH_O>(descriptor);
    hook_descriptor<METH_FASTCALL>(descriptor);
    hook_descriptor<METH_VARARGS | METH_KEYWORDS>(descriptor);
  }
  static const ternaryfunc kCallSlot = PyWrapperDescr_Type.tp_call;
  PyWrapperDescr_Type.tp_call = [](PyObject* method, PyObject* given, PyObject* keywords) {
    if (Py_SIZE(given) == 0 || !meets_record(method, PyTuple_GET_ITEM(given, 0))) {
      return kCallSlot(method, given, keywords);
    }
    return guarded([&] {
      const py::list arguments = py::reinterpret_borrow<py::tuple>(given);
      arguments[0] = dict_for(method, PyTuple_GET_ITEM(given, 0));
      return checked(kCallSlot(method, py::tuple(arguments).ptr(), keywords));
    });
  };
}

bool asks_for_real_dict(std::string_view message) {
  // Of the mappings that are no dicts, `eval` does not say which it was given.
  if (message.starts_with("globals must be a real dict")) return true;
  const size_t given = message.rfind(kRecordClassName);
  const size_t wanted = message.find("dict", message.find(" must be "));
  return given != message.npos && wanted < given;
}

// Whatever C code takes only real dicts would take a scanned record, so its error must not be seen.
void refuse_uses_of_real_dicts() {
  auto& type = *reinterpret_cast<PyTypeObject*>(PyExc_TypeError);
  static const initproc kPlain = type.tp_init;
  type.tp_vectorcall = nullptr;
  type.tp_init = [](PyObject* error, PyObject* given, PyObject* keywords) {
    PyObject* const text = Py_SIZE(given) == 1 ? PyTuple_GET_ITEM(given, 0) : Py_None;
    if (!PyUnicode_Check(text) || !PyUnicode_IS_ASCII(text) ||
        !asks_for_real_dict(PyUnicode_AsUTF8(text))) {
      return kPlain(error, given, keywords);
    }
    if (PySys_Audit(kRealDictEvent, nullptr) == 0) PyErr_SetObject(PyExc_BaseException, text);
    return -1;
  };
}

}  // namespace

py::handle record_dict_type() {
  static PyMethodDef methods[] = {
      {"__reduce__", reduce_with_key, METH_NOARGS}, {"__setstate__", restore_key, METH_O}, {}};
  static PyType_Slot slots[] = {
      {Py_tp_methods, methods},
      {Py_tp_getattro, reinterpret_cast<void*>(get_entry_as_attribute)},
      {Py_tp_hash, reinterpret_cast<void*>(hash_by_key)},
      {Py_tp_richcompare, reinterpret_cast<void*>(PyDict_Type.tp_richcompare)},
      {}};
  // Pickle needs a module in which to find it.
  static PyType_Spec spec{.name = "copyreg.Record",
                          .basicsize = sizeof(RecordDict),
                          .flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_IMMUTABLETYPE,
                          .slots = slots};
  static const py::handle type =
      PyType_FromSpecWithBases(&spec, reinterpret_cast<PyObject*>(&PyDict_Type));
  return type;
}

py::object make_record_dict(py::handle fields, const Schema& schema) {
  py::list names;
  for (const ColumnIndex column : schema.key) {
    names.append(schema.columns[column].name);
  }
  py::object made = record_dict_type()(fields);
  set_key(made, names);
  return made;
}

void replace_for_pprint(py::object (*replace)(py::handle)) {
  const py::object printer = library_object("pprint.PrettyPrinter");
  for (const char* name : {"_format", "_safe_repr"}) {
    const py::object method = replacing_argument(printer.attr(name), 1, replace);
    printer.attr(name) = checked(PyInstanceMethod_New(method.ptr()));
  }
}

void replace_for_json(py::object (*replace)(py::handle)) {
  json_replacement = replace;
}

void let_library_take_records() {
  py::module_::import("copyreg").attr("Record") = record_dict_type();
  let_json_take_records();
  replace_for_pprint(
      [](py::handle value) { return checked(guarded([&] { return as_dict(value); })); });
  if (PY_MINOR_VERSION >= 13) let_asdict_take_records();
  let_dict_take_records();
  refuse_uses_of_real_dicts();
}

}  // namespace chunkwise
