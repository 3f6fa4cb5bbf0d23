#include "driver/result/json_form.h"

#include <cmath>

#include "base/text.h"
#include "cpython/convert.h"
#include "driver/result/results.h"
#include "frontend/classes.h"
#include "frontend/remote/stand_in.h"

namespace chunkwise {
namespace {

constexpr int kMaxJsonDepth = 200;

enum class Form : uint8_t { kNone, kBase64, kIsoFormat, kText, kItems, kNumPy };

// By the name of a class and of its top module, so that none needs to be imported.
Form form_of_class(py::handle type) {
  const std::string module = text_of(type.attr("__module__"));
  const std::string name =
      module.substr(0, module.find('.')) + "." + text_of(type.attr("__name__"));
  if (among(name, {"builtins.bytes", "builtins.bytearray", "builtins.memoryview"})) {
    return Form::kBase64;
  }
  if (among(name, {"datetime.date", "datetime.time"})) return Form::kIsoFormat;
  if (among(name, {"builtins.BaseException", "builtins.complex", "collections.UserString",
                   "datetime.timedelta", "datetime.timezone", "decimal.Decimal",
                   "fractions.Fraction", "ipaddress._IPAddressBase", "pandas.Interval",
                   "pandas.Period", "pathlib.PurePath", "uuid.UUID", "zoneinfo.ZoneInfo"})) {
    return Form::kText;
  }
  if (among(name, {"numpy.generic", "numpy.ndarray"})) return Form::kNumPy;
  const bool is_librarys_iterable =
      reinterpret_cast<PyTypeObject*>(type.ptr())->tp_iter != nullptr &&
      among(module,
            {"array", "builtins", "chunkwise", "collections", "collections.abc", "itertools"}) &&
      !among(name, {"collections.Iterable", "collections.Iterator"});
  return is_librarys_iterable || among(name, {"pandas.ExtensionArray", "pandas.Index"})
             ? Form::kItems
             : Form::kNone;
}

Form form_of(py::handle value) {
  for (const py::handle type : py::type::handle_of(value).attr("__mro__")) {
    if (const Form form = form_of_class(type); form != Form::kNone) return form;
  }
  return Form::kNone;
}

[[noreturn]] void refuse_type_of(py::handle value) {
  throw Error(ErrorCode::kInvalidInput,
              "the job's result holds a {}, which has no form in JSON; return plain data, such as "
              "a frame's to_dict(), or use the Python client",
              text_of(py::type::handle_of(value).attr("__name__")));
}

bool is_json_scalar(py::handle value) {
  PyObject* const raw = value.ptr();
  return value.is_none() || PyLong_Check(raw) || PyFloat_Check(raw) || PyUnicode_Check(raw);
}

py::object in_base64(py::handle bytes) {
  return library_object("binascii.b2a_base64")(bytes, py::arg("newline") = false).attr("decode")();
}

// Whether all its state is in its attributes.
bool is_only_attributes(py::handle value) {
  if (py::isinstance(value, library_object("types.SimpleNamespace"))) return true;
  const py::handle type = py::type::handle_of(value);
  for (const py::handle base : type.attr("__mro__")) {
    if (!is_job_class(base) && !base.is(library_object("builtins.object")) &&
        !among(text_of(base.attr("__module__")), {"abc", "collections.abc", "typing"})) {
      return false;
    }
  }
  return is_job_class(type);
}

// Those in its slots too.
py::dict attributes_of(py::handle object) {
  py::dict attributes;
  for (const py::handle name : library_object("copyreg._slotnames")(py::type::handle_of(object))) {
    if (py::hasattr(object, name)) attributes[name] = object.attr(name);
  }
  attributes.attr("update")(py::getattr(object, "__dict__", py::dict()));
  return attributes;
}

py::object items_for_json(py::handle value, int depth) {
  py::list items;
  for (const py::handle item : value) {
    items.append(for_json(item, depth + 1));
  }
  return items;
}

py::object numpy_for_json(py::handle value, int depth) {
  const std::string kind = text_of(value.attr("dtype").attr("kind"));
  if (among(kind, {"M", "m"})) {  // As Python's values, some would be bare numbers.
    return value.attr("ndim").cast<int>() == 0 ? py::str(value) : items_for_json(value, depth);
  }
  const py::object plain = value.attr("tolist")();
  if (py::type::handle_of(plain).is(py::type::handle_of(value))) refuse_type_of(value);
  return for_json(plain, depth + 1);
}

}  // namespace

py::object for_json(py::handle value, int depth) {
  if (PyFloat_Check(value.ptr()) && !std::isfinite(PyFloat_AS_DOUBLE(value.ptr()))) {
    return library_object("json.dumps")(value);  // As text, like a scan's.
  }
  if (is_json_scalar(value)) return py::reinterpret_borrow<py::object>(value);
  if (is_stand_in(value)) return for_json(real_object(value, "the job's result"), depth);
  if (depth > kMaxJsonDepth) {
    throw Error(ErrorCode::kInvalidInput,
                "the job's result holds itself, or nests too deeply for JSON");
  }
  if (is_table_record(value)) return for_json(fields_of_record(value), depth + 1);
  if (PyList_Check(value.ptr()) || PyTuple_Check(value.ptr())) return items_for_json(value, depth);
  if (PyDict_Check(value.ptr()) ||
      py::isinstance(value, library_object("collections.abc.Mapping"))) {
    py::dict entries;
    for (const py::handle key : value) {
      entries[json_name_of(key)] = for_json(value[key], depth + 1);
    }
    if (entries.size() < py::len(value)) throw same_names_error();
    return entries;
  }
  if (py::isinstance(value, library_object("enum.Enum"))) {
    return for_json(value.attr("value"), depth + 1);
  }
  // Each type is looked up once, and is kept so that no other gets its address.
  static auto& forms = *new py::dict;
  const py::handle type = py::type::handle_of(value);
  const py::int_ address(reinterpret_cast<uintptr_t>(type.ptr()));
  if (!forms.contains(address)) {
    forms[address] = py::make_tuple(static_cast<int>(form_of(value)), type);
  }
  switch (static_cast<Form>(py::tuple(forms[address])[0].cast<int>())) {
    case Form::kBase64:
      return in_base64(value);
    case Form::kIsoFormat:
      return value.attr("isoformat")();
    case Form::kText:
      return py::str(value);
    case Form::kItems:
      return items_for_json(value, depth);
    case Form::kNumPy:
      return numpy_for_json(value, depth);
    case Form::kNone:
      break;
  }
  if (py::hasattr(value, "__dataclass_fields__") && !PyType_Check(value.ptr())) {
    return for_json(fields_of_dataclass(value), depth + 1);
  }
  if (!is_only_attributes(value)) refuse_type_of(value);
  return for_json(attributes_of(value), depth + 1);
}

py::object json_name_of(py::handle key) {
  if (PyUnicode_Check(key.ptr())) return py::reinterpret_borrow<py::object>(key);
  if (PyBytes_Check(key.ptr())) return in_base64(key);
  const PyTypeObject* const type = Py_TYPE(key.ptr());
  if (type->tp_repr == PyBaseObject_Type.tp_repr && type->tp_str == PyBaseObject_Type.tp_str) {
    refuse_type_of(key);  // Its text would be its address.
  }
  const bool is_literal = is_json_scalar(key) && !PyLong_CheckExact(key.ptr());
  return is_literal ? library_object("json.dumps")(key) : py::str(key);
}

Error same_names_error() {
  return {ErrorCode::kInvalidInput,
          "a dict in the job's result has two keys that are the same as text, which JSON "
          "cannot show; return its items as a list"};
}

}  // namespace chunkwise
