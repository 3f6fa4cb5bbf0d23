#include "driver/result/results.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <set>
#include <sstream>

#include "base/text.h"
#include "cpython/convert.h"
#include "cpython/packages.h"
#include "cpython/record_dicts.h"
#include "driver/result/identities.h"
#include "driver/result/local_classes.h"
#include "driver/support.h"
#include "frontend/classes.h"
#include "frontend/interrupt.h"
#include "frontend/remote/stand_in.h"

namespace chunkwise {
namespace {

using namespace pybind11::literals;

constexpr int kPickleProtocol = 5;
constexpr int kLastProtocolWithNamedMemo = 3;
constexpr int kMaxJsonDepth = 200;
constexpr int kMaxFactoryDepth = 4;
constexpr size_t kMaxTracebackFrames = 100;

// The name under which the client knows a function or class that it sent, or else null.
py::object name_in_client(py::handle object) {
  if (PyCallable_Check(object.ptr()) == 0 || !py::hasattr(object, "__qualname__")) return {};
  const py::object home = py::module_::import("sys").attr("modules").attr("get")(
      py::getattr(object, "__module__", py::none()));
  if (!PyModule_Check(home.ptr())) return {};
  auto names = py::reinterpret_borrow<py::dict>(PyModule_GetDict(home.ptr()));
  if (const py::object hidden = from_support("hidden_names"))
    names = hidden.attr("get")(object.attr("__module__"), names);
  for (auto [name, value] : names) {
    if (value.is(object) && text_of(name).starts_with("_sent_")) return py::str(name);
  }
  return {};
}

py::object recipe(const char* maker, auto&&... arguments) {
  return py::make_tuple(library_object(maker), py::make_tuple(arguments...));
}

py::object view_recipe(py::handle view) {
  const bool is_keys = PyDictKeys_Check(view.ptr());
  const bool is_items = PyDictItems_Check(view.ptr());
  const py::object pairs = is_items  ? py::reinterpret_borrow<py::object>(view)
                           : is_keys ? library_object("builtins.zip")(view, view)
                                     : library_object("builtins.enumerate")(view);
  const bool is_ordered = Py_TYPE(view.ptr())->tp_base != &PyBaseObject_Type;
  const py::object kind = library_object(is_ordered ? "collections.OrderedDict" : "builtins.dict");
  const char* const part = is_keys ? "keys" : is_items ? "items" : "values";
  return py::make_tuple(kind.attr(part), py::make_tuple(kind(pairs)));
}

// These classes pickle an object of a subclass without its attributes, and the dicts among them
// call its constructor with their own arguments.
py::object subclass_recipe(py::handle object) {
  const py::handle kind = py::type::handle_of(object);
  if (has_own_recipe(kind)) return {};
  const auto inherits = [&](const char* name) {
    const py::object base = library_object(name);
    return !kind.is(base) && py::isinstance(object, base) &&
           kind.attr("__reduce__").is(base.attr("__reduce__")) &&
           kind.attr("__reduce_ex__").is(base.attr("__reduce_ex__"));
  };
  if (PyDict_Check(object.ptr())) {
    const bool has_factory = inherits("collections.defaultdict");
    if (!has_factory && !inherits("collections.Counter")) return {};
    py::dict members;
    if (has_factory) members["default_factory"] = object.attr("default_factory");
    return py::make_tuple(library_object("copyreg.__newobj__"), py::make_tuple(kind),
                          py::make_tuple(object.attr("__dict__"), members), py::none(),
                          py::iter(object.attr("items")()));
  }
  if (!std::ranges::any_of(std::array{"decimal.Decimal", "fractions.Fraction", "datetime.date",
                                      "datetime.datetime", "datetime.timedelta"},
                           inherits)) {
    return {};
  }
  const py::tuple plain = object.attr("__reduce_ex__")(kPickleProtocol);
  return py::make_tuple(plain[0], plain[1], object.attr("__dict__"));
}

// For the objects that pickle would refuse, or would bring back changed. Null for the others.
py::object faithful_recipe(py::handle object) {
  PyObject* const raw = object.ptr();
  const std::string_view type = Py_TYPE(raw)->tp_name;
  if (PyDictKeys_Check(raw) || PyDictValues_Check(raw) || PyDictItems_Check(raw)) {
    return view_recipe(object);
  }
  // Every client has these classes.
  if (is_table_record(object)) {
    return py::make_tuple(library_object("types.SimpleNamespace"), py::tuple(),
                          fields_of_record(object));
  }
  if (py::type::handle_of(object).is(record_dict_type())) {
    return py::make_tuple(scanned_record_class(), py::tuple(), py::none(), py::none(),
                          py::iter(checked(PyDict_Items(raw))));
  }
  if (type == "datetime.IsoCalendarDate") {
    const py::object date = library_object("datetime.date");
    return py::make_tuple(date.attr("isocalendar"),
                          py::make_tuple(date.attr("fromisocalendar")(*object)));
  }
  // Its own recipe leaves out the scope.
  if (type == "IPv6Address" && library_name(py::type::handle_of(object))) {
    return py::make_tuple(py::type::of(object), py::make_tuple(py::str(object)));
  }
  // Its own recipe names a function that a guard may have replaced.
  if (type == "re.Pattern")
    return recipe("re.compile", object.attr("pattern"), object.attr("flags"));
  // Older protocols leave out `fold`.
  if (type == "datetime.datetime" || type == "datetime.time") {
    return object.attr("__reduce_ex__")(kPickleProtocol);
  }
  return Py_TYPE(raw)->tp_dictoffset != 0 && !PyType_Check(raw) ? subclass_recipe(object)
                                                                : py::object();
}

// Whether a call gives the same whenever it is made, and changes nothing: the function uses no
// variable that holds state, except to read a plain container.
bool is_constant_factory(py::handle function, int depth = 0) {
  const py::object used = library_object("inspect.getclosurevars")(function);
  const py::object code = function.attr("__code__");
  bool only_reads = true;
  for (const py::handle step : library_object("dis.get_instructions")(code)) {
    const std::string operation = text_of(step.attr("opname"));
    if (among(operation, {"STORE_DEREF", "STORE_GLOBAL", "STORE_ATTR"})) return false;
    if (among(operation, {"STORE_SUBSCR", "DELETE_SUBSCR", "STORE_FAST"})) only_reads = false;
    if (among(operation, {"LOAD_ATTR", "LOAD_METHOD"})) {
      only_reads &= among(text_of(step.attr("argval")),
                          {"copy", "deepcopy", "fromkeys", "get", "items", "keys", "values"});
    }
  }
  const auto is_fixed = [&](py::handle value) {
    if (PyList_CheckExact(value.ptr()) || PyDict_CheckExact(value.ptr()) ||
        PySet_CheckExact(value.ptr()))
      return only_reads && depth == 0;
    if (PyFunction_Check(value.ptr()) && !library_name(value))
      return depth < kMaxFactoryDepth && is_constant_factory(value, depth + 1);
    if (PyModule_Check(value.ptr())) return text_of(value.attr("__name__")) != "random";
    return PyType_Check(value.ptr()) || PyTuple_Check(value.ptr()) || library_name(value) ||
           (Py_TYPE(value.ptr())->tp_hash != PyBaseObject_Type.tp_hash &&
            Py_TYPE(value.ptr())->tp_hash != PyObject_HashNotImplemented);
  };
  return std::ranges::all_of(std::array{"nonlocals", "globals"}, [&](const char* part) {
    const py::list values = used.attr(part).attr("values")();
    return std::all_of(values.begin(), values.end(), is_fixed);
  });
}

py::object factory_recipe(py::handle function) {
  const bool takes_arguments = py::bool_(function.attr("__code__").attr("co_argcount"));
  if (takes_arguments || is_constant_factory(function))
    return recipe("functools.partial", library_object("copy.deepcopy"), function());
  return recipe("functools.partial", py::handle(Py_NotImplemented), function.attr("__qualname__"));
}

// A client cannot import what was defined inside a function, so it gets the nearest thing.
py::object stand_in(py::handle object) {
  if (py::object faithful = faithful_recipe(object)) return faithful;
  if (py::object name = name_in_client(object)) return name;
  if (py::object original = recipe_of_original(object)) return original;
  if (py::object laid_out = recipe_of_set_subclass(object)) return laid_out;
  if (has_own_recipe(py::type::handle_of(object))) return from_support("recipe_for_result")(object);
  if (const py::object describe = has_packages() ? from_support("package_recipe") : py::object()) {
    if (py::object recipe = describe(object); !recipe.is_none()) return recipe;
  }
  // Almost always a defaultdict's factory.
  if (PyFunction_Check(object.ptr()) && is_local(object)) return factory_recipe(object);
  if (py::object local = recipe_of_local_class(object)) return local;
  return py::reinterpret_borrow<py::object>(Py_NotImplemented);
}

py::object lenient_pickler(const py::cpp_function& reducer, const PersistentIds& ids,
                           py::handle buffer, int protocol) {
  const py::dict members("reducer_override"_a = reducer);
  if (const py::object hook = ids.hook()) members["persistent_id"] = hook;
  return library_object("builtins.type")(
      "Pickler", py::make_tuple(library_object("pickle.Pickler")), members)(buffer, protocol);
}

// Call it while `error` is being handled.
[[noreturn]] void refuse_result(const py::error_already_set& error) {
  if (error.matches(PyExc_MemoryError)) throw;
  throw Error(ErrorCode::kInvalidInput,
              "the job's result cannot be sent back: {}; return plain data, or instances of "
              "classes that are defined outside any function",
              text_of(error.value()));
}

Bytes pickled(py::handle value) {
  const py::object picklings = from_support("picklings_of_result");  // For a job with packages.
  const py::object attempts = picklings ? picklings() : py::object(py::make_tuple(py::none()));
  py::object buffer;
  for ([[maybe_unused]] const py::handle attempt : attempts) {
    buffer = library_object("io.BytesIO")();
    const PersistentIds ids;
    lenient_pickler(py::cpp_function(stand_in), ids, buffer, kPickleProtocol).attr("dump")(value);
  }
  return buffer.attr("getvalue")().cast<Bytes>();
}

bool is_json_scalar(py::handle value) {
  PyObject* const raw = value.ptr();
  return value.is_none() || PyLong_Check(raw) || PyFloat_Check(raw) || PyUnicode_Check(raw);
}

// A copy of `value` that holds only what JSON has.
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
  const bool is_sequence = PyList_Check(value.ptr()) || PyTuple_Check(value.ptr());
  if (PyDict_Check(value.ptr()) ||
      (!is_sequence && py::isinstance(value, library_object("collections.abc.Mapping")))) {
    py::dict entries;
    for (py::handle key : value) {
      entries[json_name_of(key)] = for_json(value[key], depth + 1);
    }
    if (entries.size() < py::len(value)) throw same_names_error();
    return entries;
  }
  if (PyBytes_Check(value.ptr())) return value.attr("hex")();
  if (py::hasattr(value, "isoformat")) return value.attr("isoformat")();
  if (!is_sequence && py::isinstance(value, library_object("enum.Enum")))
    return for_json(value.attr("value"), depth + 1);
  const py::handle type = py::type::handle_of(value);
  // These can be gone through or have attributes, but are their text.
  if (!is_sequence &&
      (text_of(type.attr("__module__")) == "ipaddress" || PyExceptionInstance_Check(value.ptr()) ||
       py::isinstance(value, library_object("collections.UserString")))) {
    return py::str(value);
  }
  if (Py_TYPE(value.ptr())->tp_iter != nullptr) {
    py::list items;
    for (py::handle item : value) {
      items.append(for_json(item, depth + 1));
    }
    return items;
  }
  if (py::hasattr(value, "__dataclass_fields__") && !PyType_Check(value.ptr())) {
    return for_json(fields_of_dataclass(value), depth + 1);
  }
  const bool is_own = is_job_class(type) && reinterpret_cast<PyTypeObject*>(type.ptr())->tp_new ==
                                                PyBaseObject_Type.tp_new;
  const py::object attributes =
      is_own ? attributes_with_slots(value) : py::getattr(value, "__dict__", py::handle());
  const bool has_attributes = attributes && PyCallable_Check(value.ptr()) == 0;
  return has_attributes ? for_json(attributes, depth + 1) : py::str(value);
}

std::string traceback_of(py::object entry, const JobRequest& request) {
  std::vector<std::string> frames;
  for (; entry && !entry.is_none(); entry = entry.attr("tb_next")) {
    const py::object code = entry.attr("tb_frame").attr("f_code");
    const std::string filename = text_of(code.attr("co_filename"));
    if (std::ranges::count(request.sources, filename, &SourceUnit::filename) == 0) continue;
    const std::vector<std::string> lines = lines_of(request, filename);
    const py::object number = entry.attr("tb_lineno");
    const size_t line = number.is_none() ? 0 : number.cast<size_t>();
    std::string& frame = frames.emplace_back(fmt::format(
        "  File \"{}\", line {}, in {}\n", filename, line, text_of(code.attr("co_name"))));
    if (line == 0 || line > lines.size() || lines[line - 1].empty()) continue;
    frame += "    " + lines[line - 1].substr(lines[line - 1].find_first_not_of(" \t")) + "\n";
  }
  const auto shown = std::span(frames).last(std::min(frames.size(), kMaxTracebackFrames));
  return fmt::format("Traceback (most recent call last):\n{}", fmt::join(shown, ""));
}

std::string column_hint(const py::error_already_set& error, const Schema& schema) {
  if (!error.matches(PyExc_AttributeError)) return "";
  const py::object owner = py::getattr(error.value(), "obj", py::none());
  if (!is_table_record(owner)) return "";
  std::vector<std::string_view> names;
  for (const Column& column : schema.columns) {
    names.push_back(column.name);
  }
  return fmt::format("The table has no column '{}'. Its columns are {}.",
                     text_of(error.value().attr("name")), fmt::join(names, ", "));
}

}  // namespace

std::vector<std::string> lines_of(const JobRequest& request, const std::string& filename) {
  std::vector<std::string> lines;
  for (const SourceUnit& unit : request.sources) {
    if (unit.filename != filename) continue;
    std::istringstream text(unit.text);
    std::string line;
    for (size_t i = 0; std::getline(text, line); ++i) {
      if (i == lines.size()) lines.emplace_back();
      line.erase(line.find_last_not_of(" \t\r") + 1);
      if (!line.empty()) lines[i] = line;
    }
  }
  return lines;
}

Bytes encode_result(py::handle value, ResultFormat format) {
  try {
    if (format == ResultFormat::kPickle) return pickled(value);
    if (format == ResultFormat::kRepr) return text_of(py::repr(value));
    return text_of(library_object("json.dumps")(for_json(value, 0)));
  } catch (const py::error_already_set& error) {
    refuse_result(error);
  }
}

PartPickler::PartPickler() : buffer_(library_object("io.BytesIO")()) {
  const py::cpp_function reducer([made_class = made_class_](py::handle object) {
    py::object recipe = stand_in(object);
    *made_class = *made_class || (PyType_Check(object.ptr()) && PyTuple_Check(recipe.ptr()));
    return recipe;
  });
  pickler_ = lenient_pickler(reducer, ids_, buffer_, kLastProtocolWithNamedMemo);
}

Bytes PartPickler::dump(py::handle value) {
  ids_.leave_unnamed(value);
  try {
    pickler_.attr("dump")(value);
  } catch (const py::error_already_set& error) {
    refuse_result(error);
  }
  // The memo keeps every object alive, but without it the client would make a class twice.
  if (!*made_class_) pickler_.attr("clear_memo")();
  ids_.forget();
  auto bytes = buffer_.attr("getvalue")().cast<Bytes>();
  buffer_.attr("seek")(0);
  buffer_.attr("truncate")();
  bytes.pop_back();
  return bytes;
}

JobException describe_exception(const py::error_already_set& error, const JobRequest& request,
                                const Schema& schema) {
  const std::string module = text_of(error.type().attr("__module__"));
  const std::string name = text_of(error.type().attr("__qualname__"));
  JobException exception{module + "." + name, text_of(error.value())};
  exception.traceback = traceback_of(error.trace(), request) + name +
                        (exception.message.empty() ? "" : ": ") + exception.message + "\n";
  if (const std::string hint = column_hint(error, schema); !hint.empty()) {
    exception.traceback += hint + "\n";
    error.value().attr("add_note")(hint);
  }
  if (request.result_format != ResultFormat::kPickle) return exception;
  try {
    exception.pickle = pickled(error.value());
  } catch (const py::error_already_set&) {
    // The client makes one from the message and the names of its classes, which follow.
    exception.pickle.clear();
  }
  exception.pickle += "\nbases:";
  for (const py::handle base : error.type().attr("__mro__")) {
    exception.pickle +=
        fmt::format(" {}.{}", text_of(base.attr("__module__")), text_of(base.attr("__qualname__")));
  }
  return exception;
}

py::object json_name_of(py::handle key) {
  const bool is_literal = is_json_scalar(key) && !PyUnicode_Check(key.ptr());
  return PyUnicode_Check(key.ptr())                    ? py::reinterpret_borrow<py::object>(key)
         : is_literal && !PyLong_CheckExact(key.ptr()) ? library_object("json.dumps")(key)
                                                       : py::str(key);
}

Error same_names_error() {
  return {ErrorCode::kInvalidInput,
          "a dict in the job's result has two keys that are the same as text, which JSON "
          "cannot show; return its items as a list"};
}

py::dict fields_of_dataclass(py::handle value) {
  py::dict fields;
  const py::object plain = library_object("dataclasses._FIELD");
  for (const auto [name, field] : py::dict(value.attr("__dataclass_fields__"))) {
    if (plain.is(py::object(field.attr("_field_type")))) fields[name] = value.attr(name);
  }
  return fields;
}

}  // namespace chunkwise
