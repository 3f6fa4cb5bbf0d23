#include "driver/result/results.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <set>
#include <sstream>

#include "base/text.h"
#include "cpython/convert.h"
#include "driver/result/identities.h"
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
constexpr size_t kMaxTracebackFrames = 100;

py::object make_pickler(const Returner& returner, const PersistentIds& ids, py::handle buffer,
                        int protocol) {
  const py::dict members("reducer_override"_a = returner.reducer());
  if (const py::object hook = ids.hook()) members["persistent_id"] = hook;
  return library_object("builtins.type")(
      "Pickler", py::make_tuple(library_object("pickle.Pickler")), members)(buffer, protocol);
}

// Call it while `error` is being handled.
[[noreturn]] void refuse_result(const py::error_already_set& error) {
  if (error.matches(PyExc_MemoryError)) throw;
  if (text_of(error.type().attr("__name__")) == "NoRow") {
    throw Error(ErrorCode::kRefused,
                "the job's result holds {}, which the client does not rebuild; return plain data, "
                "arrays, frames, or objects of the job's own classes",
                text_of(error.value()));
  }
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
    const Returner returner;
    returner.dump(make_pickler(returner, ids, buffer, kPickleProtocol), value);
  }
  return buffer.attr("getvalue")().cast<Bytes>();
}

bool is_json_scalar(py::handle value) {
  PyObject* const raw = value.ptr();
  return value.is_none() || PyLong_Check(raw) || PyFloat_Check(raw) || PyUnicode_Check(raw);
}

// Those in its slots too. Null if it has no place for any.
py::object attributes_with_slots(py::handle object) {
  const py::list slots = library_object("copyreg._slotnames")(py::type::handle_of(object));
  if (slots.empty()) return py::getattr(object, "__dict__", py::handle());
  py::dict attributes;
  for (const py::handle name : slots) {
    if (py::hasattr(object, name)) attributes[name] = object.attr(name);
  }
  attributes.attr("update")(py::getattr(object, "__dict__", py::dict()));
  return attributes;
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

PartPickler::PartPickler()
    : buffer_(library_object("io.BytesIO")()),
      pickler_(make_pickler(returner_, ids_, buffer_, kLastProtocolWithNamedMemo)) {}

Bytes PartPickler::dump(py::handle value) {
  ids_.leave_unnamed(value);
  try {
    returner_.dump(pickler_, value);
  } catch (const py::error_already_set& error) {
    refuse_result(error);
  }
  // The memo keeps every object alive, but without it the client would make a class twice.
  if (!returner_.has_made_class()) pickler_.attr("clear_memo")();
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
