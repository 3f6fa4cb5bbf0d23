#include "driver/result/results.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "base/text.h"
#include "cpython/convert.h"
#include "cpython/packages.h"
#include "driver/result/identities.h"
#include "driver/result/json_form.h"
#include "driver/support.h"
#include "frontend/classes.h"
#include "frontend/interrupt.h"
#include "frontend/remote/stand_in.h"

namespace chunkwise {
namespace {

using namespace pybind11::literals;

constexpr int kPickleProtocol = 5;
constexpr int kLastProtocolWithNamedMemo = 3;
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
  if (text_of(error.type().attr("__name__")) == "ChangedState") {
    throw Error(ErrorCode::kRefused, "the job's result holds {}", text_of(error.value()));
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
    if (format == ResultFormat::kRepr) {
      if (has_packages()) library_object("_packages.assume_no_terminal")();
      return text_of(py::repr(value));
    }
    return text_of(library_object("json.dumps")(for_json(value)));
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

py::dict fields_of_dataclass(py::handle value) {
  py::dict fields;
  const py::object plain = library_object("dataclasses._FIELD");
  for (const auto [name, field] : py::dict(value.attr("__dataclass_fields__"))) {
    if (plain.is(py::object(field.attr("_field_type")))) fields[name] = value.attr(name);
  }
  return fields;
}

}  // namespace chunkwise
