#include "driver/guard/client_python.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <functional>
#include <string>
#include <vector>

#include "base/text.h"
#include "cpython/convert.h"
#include "cpython/internals.h"
#include "cpython/likeness.h"
#include "cpython/versioned_dataclass.h"
#include "cpython/versioned_ordered_dict.h"
#include "cpython/versioned_sort.h"
#include "driver/guard/callers.h"
#include "driver/guard/guards.h"
#include "driver/guard/later_library.h"
#include "driver/guard/new_characters.h"
#include "frontend/classes.h"
#include "frontend/interrupt.h"
#include "frontend/place.h"
#include "frontend/source/rare_features.h"

namespace chunkwise {
namespace {

constexpr uint32_t kFirstPythonToReadPastPadding = 13;
constexpr uint32_t kFirstPythonWithHour24 = 14;
constexpr uint32_t kFirstPythonWithNewEscapes = 14;
constexpr uint32_t kFirstPythonWithOneUnion = 14;

// What puts the library back as it was.
std::vector<std::function<void()>>& undoings() {
  static auto& all = *new std::vector<std::function<void()>>;
  return all;
}

// `what` completes "a job may not ...".
void refuse(std::string_view what) {
  if (on_new_character == OnNewCharacter::kRaise) {
    PyErr_SetNone(PyExc_BaseException);  // The piece leaves its record to the driver.
    throw py::error_already_set();
  }
  refuse_for_job(fmt::format("{}, as your Python and the cluster's differ there", what));
}

// setattr would be taken for the job's own doing.
void store(py::handle module, const char* name, const py::object& value) {
  py::handle(PyModule_GetDict(module.ptr()))[name] = value;
}

void replace(py::handle owner, const char* name, const py::object& value) {
  const py::object old = owner.attr("__dict__")[name];
  undoings().emplace_back([owner, name, old] { store(owner, name, old); });
  store(owner, name, PyCFunction_Check(value.ptr()) ? looking_like(old, value) : value);
}

void replace(py::handle function, PyCFunction body) {
  PyMethodDef* const method =
      PyCFunction_Check(function.ptr())
          ? reinterpret_cast<PyCFunctionObject*>(function.ptr())->m_ml
          : reinterpret_cast<PyMethodDescrObject*>(function.ptr())->d_method;
  undoings().emplace_back(
      [method, old = std::exchange(method->ml_meth, body)] { method->ml_meth = old; });
}

// Exchanges each value with the one that its class has. So doing it again undoes it.
void exchange(std::vector<LibraryMember>& members) {
  for (auto& [owner, name, value] : members) {
    auto* const type = reinterpret_cast<PyTypeObject*>(owner.ptr());
    const py::handle all = members_of_type(type);
    const py::object given = std::exchange(value, all.contains(name) ? all[name] : py::object());
    if (given) {
      all[name] = given;
    } else {
      all.attr("pop")(name, py::none());
    }
    PyType_Modified(type);
  }
}

void replace(std::vector<LibraryMember> members) {
  exchange(members);
  undoings().emplace_back([members]() mutable { exchange(members); });
}

// False with Python's error set.
bool passes(auto check) {
  return static_cast<bool>(py::reinterpret_steal<py::object>(for_python([&]() -> py::object {
    check();
    return py::none();
  })));
}

// Whether `mark` is in `text` and is followed by one of `letters`. A doubled mark is none.
bool has_directive(py::handle text, char mark, std::string_view letters) {
  if (!text || !PyUnicode_Check(text.ptr())) return false;
  bool is_open = false;
  for (Py_ssize_t i = 0; i < PyUnicode_GET_LENGTH(text.ptr()); ++i) {
    const auto next =
        static_cast<char>(std::min<Py_UCS4>(PyUnicode_READ_CHAR(text.ptr(), i), 0x7f));
    if (is_open && letters.find(next) != std::string_view::npos) return true;
    is_open = !is_open && next == mark;
  }
  return false;
}

template <bool kHasYear>
void watch_strftime(const char* owner) {
  const py::object method = library_object(owner).attr("strftime");
  static const auto real = std::bit_cast<PyCFunctionWithKeywords>(
      reinterpret_cast<PyMethodDescrObject*>(method.ptr())->d_method->ml_meth);
  const PyCFunctionWithKeywords call = [](PyObject* self, PyObject* given, PyObject* named) {
    const auto check = [&] {
      py::handle format = PyTuple_GET_SIZE(given) > 0 ? PyTuple_GET_ITEM(given, 0) : nullptr;
      if (!format && named != nullptr) format = PyDict_GetItemString(named, "format");
      if (has_directive(format, '%', ":")) refuse("use %:z in a format");
      if (format && PyUnicode_Check(format.ptr()) && format.contains(py::str("\0", 1))) {
        refuse("put a null character in a format");
      }
      static const py::handle year = PyUnicode_InternFromString("year");
      if (kHasYear && has_directive(format, '%', "YGCF") &&
          py::getattr(self, year).cast<int>() < 1000) {
        refuse("format a year before 1000 with %Y; use isoformat");
      }
    };
    return passes(check) ? real(self, given, named) : nullptr;
  };
  replace(method, std::bit_cast<PyCFunction>(call));
}

// The client has checked the names in the job's text, and Python interns those.
void check_name(py::handle owner, PyObject* name) {
  if (!PyUnicode_Check(name) || PyUnicode_CHECK_INTERNED(name) != 0 || !PyUnicode_IS_ASCII(name))
    return;
  const std::string_view text = PyUnicode_AsUTF8(name);
  const bool is_new = among(text, {"is_integer", "from_number", "resize", "fromhex", "strptime"}) &&
                      !py::hasattr(owner, name);
  if ((is_new || (text.starts_with("__") && text.ends_with("__"))) && find_caller().is_direct()) {
    refuse(fmt::format("look up {} by a name that it computes", text));
  }
}

template <bool kOnlyAsks>
void watch_lookup() {
  const py::object function = library_object(kOnlyAsks ? "builtins.hasattr" : "builtins.getattr");
  static const auto real = std::bit_cast<_PyCFunctionFast>(PyCFunction_GetFunction(function.ptr()));
  const _PyCFunctionFast call = [](PyObject* self, PyObject* const* all, Py_ssize_t count) {
    return count < 2 || passes([&] { check_name(all[0], all[1]); }) ? real(self, all, count)
                                                                    : nullptr;
  };
  replace(function, std::bit_cast<PyCFunction>(call));
}

// Only the cluster's loses a digit where all the numbers are too small to be scaled.
template <bool kOfPoints>
void watch_tiny_norms() {
  static constexpr const char* kName = kOfPoints ? "math.dist" : "math.hypot";
  const py::object function = library_object(kName);
  static const auto real = std::bit_cast<_PyCFunctionFast>(PyCFunction_GetFunction(function.ptr()));
  const _PyCFunctionFast call = [](PyObject* self, PyObject* const* all, Py_ssize_t count) {
    return for_python([&] {
      py::object norm = checked(real(self, all, count));
      if (const double size = PyFloat_AS_DOUBLE(norm.ptr()); size > 0 && size < 1e-305) {
        refuse(fmt::format("use {} for a length under 1e-305", kName));
      }
      return norm;
    });
  };
  replace(function, std::bit_cast<PyCFunction>(call));
}

// randrange asks this of each bound, and only the cluster's goes on if there is none.
void watch_random_bounds() {
  static const py::handle index = py::cpp_function([](py::handle bound) {
                                    if (PyIndex_Check(bound.ptr()) == 0)
                                      refuse("give a float as a bound of a random integer");
                                    return checked(PyNumber_Index(bound.ptr()));
                                  }).release();
  replace(py::module_::import("random"), "_index", py::reinterpret_borrow<py::object>(index));
}

// Only the cluster's strptime takes a 53rd week of any year.
void check_iso_weeks() {
  static const py::handle real = library_object("_strptime._calc_julian_from_V").release();
  static const py::handle day = py::cpp_function([](const py::args& week_date) {
                                  library_object("datetime.date.fromisocalendar")(*week_date);
                                  return real(*week_date);
                                }).release();
  replace(py::module_::import("_strptime"), "_calc_julian_from_V",
          py::reinterpret_borrow<py::object>(day));
}

// Optional[int] reads `int | None`.
void show_unions_with_bars() {
  static const py::handle show = PyInstanceMethod_New(
      py::cpp_function([](py::handle hint) {
        py::list names;
        for (const py::handle each : hint.attr("__args__")) {
          const bool is_none = each.is(py::type::handle_of(Py_None));
          names.append(is_none ? py::str("None")
                               : py::str(library_object("typing._type_repr")(each)));
        }
        return py::str(" | ").attr("join")(names);
      }).ptr());
  replace({{library_object("typing._UnionGenericAlias"), "__repr__",
            py::reinterpret_borrow<py::object>(show)}});
}

void watch_patterns() {
  static const py::handle real = library_object("re._compile").release();
  static const py::handle compile = py::cpp_function([](py::handle pattern, py::handle flags) {
                                      py::object text = py::reinterpret_borrow<py::object>(pattern);
                                      if (PyBytes_Check(text.ptr()))
                                        text = text.attr("decode")("latin-1");
                                      if (has_directive(text, '\\', "Bz"))
                                        refuse(R"(use \B or \z in a pattern)");
                                      return real(pattern, flags);
                                    }).release();
  replace(py::module_::import("re"), "_compile", py::reinterpret_borrow<py::object>(compile));
}

// json's encoder sorts in C, past the sort that follows the client. Only a NaN key shows that.
void watch_sorted_keys() {
  static const py::handle real = library_object("json.encoder.c_make_encoder").release();
  static const py::handle make =
      py::cpp_function([](const py::args& options) -> py::object {
        py::object encode = real(*options);
        if (!py::bool_(py::object(options[6]))) return encode;
        const py::object nan_key = py::str("\"NaN\"") + py::object(options[4]);
        return py::cpp_function([encode, nan_key](py::handle value, py::handle level) {
          py::object parts = encode(value, level);
          if (py::str("").attr("join")(parts).contains(nan_key))
            refuse("sort JSON keys of which one is NaN");
          return parts;
        });
      }).release();
  replace(py::module_::import("json.encoder"), "c_make_encoder",
          py::reinterpret_borrow<py::object>(make));
}

// A security fix moved these ranges. With none given, all is in doubt.
void watch_ranges(const char* type, const std::vector<const char*>& ranges) {
  const py::module_ module = py::module_::import("ipaddress");
  py::list disputed;
  for (const char* range : ranges)
    disputed.append(module.attr("ip_network")(range));
  const py::object property = module.attr(type).attr("is_private");
  const py::object real = property.attr("fget");
  const py::cpp_function getter([disputed, real](py::handle self) {
    const auto holds = [&](py::handle range) { return range.contains(self); };
    if (disputed.empty() || std::any_of(disputed.begin(), disputed.end(), holds)) {
      refuse(fmt::format("ask whether {} is private", py::str(self).cast<std::string>()));
    }
    return real(self);
  });
  // In place, as a new member of the class would be taken for the job's own patch.
  undoings().emplace_back([property, real] { property.attr("__init__")(real); });
  property.attr("__init__")(looking_like(real, getter));
}

// Its answers are cached, and must come from is_private each time.
void forget_global_addresses() {
  for (const char* type : {"ipaddress.IPv4Address", "ipaddress.IPv4Network"}) {
    const py::object getter = library_object(type).attr("is_global").attr("fget");
    if (py::hasattr(getter, "cache_clear")) getter.attr("cache_clear")();
  }
}

// A full line no longer gets an empty part of a long word, which kept the space at its end.
void wrap_without_last_space() {
  static const py::handle real = library_object("textwrap.TextWrapper").release();
  static const py::handle wrapper = [] {
    const py::cpp_function handle(
        [](py::handle self, py::handle chunks, py::handle line, py::handle used, py::handle width) {
          if (used < width || width < py::int_(1)) {
            real.attr("_handle_long_word")(self, chunks, line, used, width);
          }
        });
    const py::dict members(
        py::arg("_handle_long_word") = checked(PyInstanceMethod_New(handle.ptr())),
        py::arg("__doc__") = real.attr("__doc__"));
    return library_object("builtins.type")("TextWrapper", py::make_tuple(real), members).release();
  }();
  replace(py::module_::import("textwrap"), "TextWrapper",
          py::reinterpret_borrow<py::object>(wrapper));
}

// `tee` no longer gives back an iterator of its own as the first. Our models count on the old way.
void copy_tees() {
  const py::object function = library_object("itertools.tee");
  static const auto real = std::bit_cast<_PyCFunctionFast>(PyCFunction_GetFunction(function.ptr()));
  const _PyCFunctionFast call = [](PyObject* self, PyObject* const* all, Py_ssize_t count) {
    return for_python([&] {
      std::vector<PyObject*> given(all, all + count);
      py::object copy;
      if (count > 0 && std::string_view(Py_TYPE(all[0])->tp_name) == "itertools._tee" &&
          find_caller().is_direct()) {
        copy = py::handle(all[0]).attr("__copy__")();
        given[0] = copy.ptr();
      }
      return checked(real(self, given.data(), count));
    });
  };
  replace(function, std::bit_cast<PyCFunction>(call));
}

void read_hours_after_a_space(const char* directive, const std::string& digit) {
  const py::module_ module = py::module_::import("_strptime");
  const py::dict directives = module.attr("_TimeRE_cache");
  const auto set = [module, directives, directive](const std::string& pattern) {
    directives[directive] = pattern;
    module.attr("_regex_cache").attr("clear")();
  };
  const auto old = directives[directive].cast<std::string>();
  undoings().emplace_back([set, old] { set(old); });
  set(old.substr(0, old.size() - 1) + "| " + digit + ")");
}

// The `match` of a pattern, which is kept for good.
py::handle matcher(const py::object& pattern) {
  return py::object(library_object("re.compile")(pattern).attr("match")).release();
}

py::handle time_matcher(bool has_date, const std::string& time) {
  const char* const date = R"((?s)(\d{4}-\d\d-\d\d|\d{8}|\d{4}-?W\d\d(-?\d)?).)";
  return matcher(py::str((has_date ? date : "T?") + time));
}

// As in 10:30:00:5. A colon may also end the date.
bool has_third_colon(PyObject* text, bool has_date) {
  const auto is_colon = [&](Py_ssize_t i) { return PyUnicode_READ_CHAR(text, i) == ':'; };
  constexpr Py_ssize_t kAfterDate = 11;
  for (Py_ssize_t i = has_date ? kAfterDate : 0; i + 6 < PyUnicode_GET_LENGTH(text); ++i) {
    if (is_colon(i) && is_colon(i + 3) && is_colon(i + 6)) return true;
  }
  return false;
}

// Only the cluster reads fractions of an hour or a minute, empty ones, those of an offset and those
// after a colon. Only the client reads 24:00.
template <bool kHasDate>
void watch_iso_times() {
  const py::object method = library_object(kHasDate ? "datetime.datetime" : "datetime.time");
  static const PyCFunction real = PyCFunction_GetFunction(method.attr("fromisoformat").ptr());
  static const py::handle usual_fraction =
      time_matcher(kHasDate, R"(\d\d:?\d\d:?\d\d[.,]\d[^.,]*\Z)");
  static const py::handle hour_24 = time_matcher(kHasDate, R"(24(?!\d*[1-9]\d*\Z))");
  replace(method.attr("fromisoformat"), [](PyObject* type, PyObject* text) {
    return for_python([&] {
      const auto matches = [&](py::handle pattern) { return !pattern(py::handle(text)).is_none(); };
      const auto has = [&](char mark) {
        return PyUnicode_FindChar(text, mark, 0, PY_SSIZE_T_MAX, 1) >= 0;
      };
      auto time = py::reinterpret_steal<py::object>(real(type, text));
      if (!time) {
        const py::error_already_set error;
        if (followed_client.minor >= kFirstPythonWithHour24 && PyUnicode_Check(text) &&
            matches(hour_24)) {
          refuse("read the hour 24 with fromisoformat");
        }
        throw py::error_already_set(error);
      }
      if (has('.') || has(',') ? !matches(usual_fraction) : has_third_colon(text, kHasDate)) {
        refuse(fmt::format("read the fraction in {}", py::handle(text).cast<std::string>()));
      }
      return time;
    });
  });
}

// Only the cluster's stops at the padding, and takes too much of it when it validates.
void watch_base64_padding() {
  static const py::handle real = library_object("binascii.a2b_base64").release();
  static const py::handle goes_on = matcher(py::bytes("[^=]*=[^A-Za-z0-9+/]*[A-Za-z0-9+/]"));
  static const py::handle decode =
      py::cpp_function([](py::handle text, const py::kwargs& options) {
        const bool validates = options.contains("strict_mode") && py::bool_(options["strict_mode"]);
        if (!validates && followed_client.minor >= kFirstPythonToReadPastPadding &&
            !goes_on(text).is_none()) {
          refuse("decode base64 that goes on after its padding");
        }
        py::object data = real(text, **options);
        if (validates && py::len(text) != (py::len(data) + 2) / 3 * 4) {
          refuse("validate base64 that has too much padding");
        }
        return data;
      }).release();
  replace(py::module_::import("binascii"), "a2b_base64",
          py::reinterpret_borrow<py::object>(decode));
}

// Only the client's writer quotes a field for a line break that is not in its terminator.
void check_line_breaks(py::handle dialect, py::handle row) {
  const py::object terminator = dialect.attr("lineterminator");
  for (const py::handle field : row) {
    if (!PyUnicode_Check(field.ptr())) continue;
    const auto has = [&](const py::object& mark) {
      return !mark.is_none() && PyUnicode_Contains(field.ptr(), mark.ptr()) > 0;
    };
    const auto has_other = [&](char mark) {
      return PyUnicode_FindChar(field.ptr(), mark, 0, PY_SSIZE_T_MAX, 1) >= 0 &&
             !terminator.contains(py::str(&mark, 1));
    };
    if (!has_other('\r') && !has_other('\n')) continue;
    const auto quotes = [&](const char* rule) {
      return library_object(rule).equal(dialect.attr("quoting"));
    };
    bool is_special = has(dialect.attr("delimiter"));
    is_special |= has(dialect.attr("quotechar")) && py::bool_(dialect.attr("doublequote"));
    for (const py::handle mark : terminator)
      is_special |= has(py::reinterpret_borrow<py::object>(mark));
    if (quotes("csv.QUOTE_NONE") || (quotes("csv.QUOTE_MINIMAL") && !is_special)) {
      refuse("rely on csv's quoting of a line break that is not in its lineterminator");
    }
  }
}

// Only the client's writer quotes an empty field that a reader would skip.
void check_empty_fields(py::handle dialect, py::handle row) {
  if (!py::bool_(dialect.attr("skipinitialspace")) ||
      !py::str(" ").equal(dialect.attr("delimiter")))
    return;
  for (const py::handle field : row) {
    if (field.is_none() || (PyUnicode_Check(field.ptr()) && PyUnicode_GET_LENGTH(field.ptr()) == 0))
      refuse("write an empty field between spaces with csv's skipinitialspace");
  }
}

// The text that the writer would make of a field, unless it treats the field apart.
py::object as_written(py::handle dialect, py::handle field) {
  const bool is_bare = PyNumber_Check(field.ptr()) != 0 &&
                       library_object("csv.QUOTE_NONNUMERIC").equal(dialect.attr("quoting"));
  if (is_bare && is_job_class(py::type::handle_of(field))) {
    refuse("write a number of its own class with QUOTE_NONNUMERIC");
  }
  if (is_bare || field.is_none() || PyUnicode_Check(field.ptr())) {
    return py::reinterpret_borrow<py::object>(field);
  }
  return checked(PyObject_Str(field.ptr()));
}

void watch_csv_rows() {
  const py::object type = library_object("_csv.Writer");
  const py::object method = type.attr("writerow");
  static const PyCFunction real =
      reinterpret_cast<PyMethodDescrObject*>(method.ptr())->d_method->ml_meth;
  static constexpr PyCFunction kWriteRow = [](PyObject* self, PyObject* row) {
    return for_python([&] {
      if (Py_TYPE(row)->tp_iter == nullptr && PySequence_Check(row) == 0)
        return checked(real(self, row));  // It has an error of its own for that.
      const py::object dialect = py::handle(self).attr("dialect");
      py::list fields;
      for (const py::handle field : py::iter(row)) {
        fields.append(as_written(dialect, field));
      }
      check_line_breaks(dialect, fields);
      check_empty_fields(dialect, fields);
      return checked(real(self, fields.ptr()));
    });
  };
  replace(method, kWriteRow);
  replace(type.attr("writerows"), [](PyObject* self, PyObject* rows) {
    return for_python([&]() -> py::object {
      for (const py::handle row : py::iter(rows))
        checked(kWriteRow(self, row.ptr()));
      return py::none();
    });
  });
}

// Only the cluster's parse_qsl takes bytes for ASCII text.
void watch_queries() {
  static const py::handle real = library_object("urllib.parse._decode_args").release();
  static const py::handle is_wide = matcher(py::bytes(R"((?is).*([\x80-\xff]|%[89a-f]))"));
  static const py::handle decode =
      py::cpp_function([](const py::tuple& given) {
        const py::object frame = caller_of(running_frame());
        const py::object code = checked(reinterpret_cast<PyObject*>(
            PyFrame_GetCode(reinterpret_cast<PyFrameObject*>(frame.ptr()))));
        const py::object query = given[0];
        if (py::str("parse_qsl").equal(py::str(code.attr("co_name"))) &&
            PyObject_CheckBuffer(query.ptr()) != 0 && !is_wide(query).is_none()) {
          refuse("use parse_qs on bytes that stand for more than ASCII");
        }
        return real(given);
      }).release();
  replace(py::module_::import("urllib.parse"), "_decode_args",
          py::reinterpret_borrow<py::object>(decode));
}

// Only the cluster's folds the case of letters that came after Unicode 3.2.
void watch_domain_names() {
  static const py::handle real = library_object("stringprep.map_table_b3").release();
  static const py::handle fold =
      py::cpp_function([](py::handle letter) {
        py::object folded = real(letter);
        const py::object is_new = library_object("stringprep.in_table_a1");
        for (const py::handle each : folded.equal(letter) ? py::str() : py::str(letter + folded)) {
          if (py::bool_(is_new(each)))
            refuse("use idna on a capital that Unicode 3.2 does not fold");
        }
        return folded;
      }).release();
  replace(py::module_::import("stringprep"), "map_table_b3",
          py::reinterpret_borrow<py::object>(fold));
}

void read_times_of_later_uuids() {
  const py::object property = library_object("uuid.UUID").attr("time");
  const py::object real = property.attr("fget");
  const py::cpp_function getter([real](py::handle self) -> py::object {
    const py::object high = py::getattr(self, "int") >> py::int_(64);
    const py::object version = self.attr("version");
    if (version.equal(py::int_(7))) return high >> py::int_(16);
    if (!version.equal(py::int_(6))) return real(self);
    return (high >> py::int_(16) << py::int_(12)) | (high & py::int_(0xfff));
  });
  undoings().emplace_back([property, real] { property.attr("__init__")(real); });
  property.attr("__init__")(looking_like(real, getter));
}

// `_replace` raises a TypeError for an unknown field. Each named tuple has its own such function,
// but they all look for the class among their module's names first.
void raise_type_errors_in_replace() {
  static const py::handle make =
      py::cpp_function([](const py::str& message) {
        const bool is_of_replace = message.attr("startswith")("Got unexpected field").cast<bool>();
        return py::handle(is_of_replace ? PyExc_TypeError : PyExc_ValueError)(message);
      }).release();
  const py::module_ module = py::module_::import("collections");
  undoings().emplace_back([module] {
    py::handle(PyModule_GetDict(module.ptr())).attr("pop")("ValueError", py::none());
  });
  store(module, "ValueError", py::reinterpret_borrow<py::object>(make));
}

// These came in patch releases too, so the client says which it has (packing/releases.py).
void follow_change(std::string_view change) {
  if (change == "textwrap") wrap_without_last_space();
  if (change == "_replace") raise_type_errors_in_replace();
  if (change == "tee") copy_tees();
  if (change == "%H") read_hours_after_a_space("H", R"(\d)");
  if (change == "%I") read_hours_after_a_space("I", "[1-9]");
  if (change == "uuid") read_times_of_later_uuids();
  if (change == "fractions") watch_iso_times<true>(), watch_iso_times<false>();
  if (change == "base64") watch_base64_padding();
  if (change == "csv") watch_csv_rows();
  if (change == "query") watch_queries();
  if (change == "idna") watch_domain_names();
  replace(later_members(change));
}

void follow(const ClientPython& client) {
  for (const auto& undo : std::exchange(undoings(), {}))
    undo();
  followed_client = client;
  compare_dataclasses_by_field(client.minor >= kFirstPythonToCompareFields);
  sort_with_longer_runs(client.minor >= kFirstPythonWithLongerRuns);
  show_ordered_dicts_as_dicts(client.minor > PY_MINOR_VERSION);
  if (client.minor > PY_MINOR_VERSION) {
    watch_strftime<true>("datetime.date");
    watch_strftime<false>("datetime.time");
    watch_lookup<true>();
    watch_lookup<false>();
    watch_tiny_norms<true>();
    watch_tiny_norms<false>();
    watch_random_bounds();
    check_iso_weeks();
  }
  if (client.minor >= kFirstPythonWithLongerRuns) watch_sorted_keys();
  if (client.minor >= kFirstPythonWithNewEscapes) watch_patterns();
  if (client.minor >= kFirstPythonWithOneUnion) show_unions_with_bars();
  std::ranges::for_each(client.later_changes, follow_change);
  if (client.differs_on_ipv4) watch_ranges("IPv4Address", {"192.0.0.0/24"});
  if (client.differs_on_ipv6) {
    watch_ranges("IPv6Address", {"64:ff9b:1::/48", "2001::/23", "2002::/16", "3fff::/20"});
  }
  if (client.differs_on_ipv4 || client.differs_on_networks) {
    watch_ranges("_BaseNetwork", {});
    forget_global_addresses();
  }
}

}  // namespace

void follow_client(const ClientPython& client) {
  if (client == followed_client) return;
  if (client.later_changes.empty() && followed_client.later_changes.empty()) return follow(client);
  change_library_as_workers_do([&] { follow(client); });
}

}  // namespace chunkwise
