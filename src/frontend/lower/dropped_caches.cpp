#include "frontend/lower/dropped_caches.h"

#include <opcode.h>

#include <algorithm>
#include <cmath>

#include "base/text.h"
#include "cpython/convert.h"
#include "cpython/decimal_context.h"
#include "cpython/internals.h"
#include "cpython/scalars.h"
#include "frontend/classes.h"
#include "frontend/hooks/table_object.h"
#include "frontend/interrupt.h"
#include "frontend/lower/parts.h"
#include "frontend/scoped.h"
#include "frontend/text_of.h"

namespace chunkwise {
namespace {

// The name under which it is banned to drop a cache.
constexpr const char* kDroppedCaches = "<dropped caches>";

#if PY_MINOR_VERSION >= 12
constexpr std::array kNamingOpcodes = {LOAD_ATTR, IMPORT_FROM, CALL_INTRINSIC_1};
#else
constexpr std::array kNamingOpcodes = {LOAD_ATTR, LOAD_METHOD, IMPORT_FROM, IMPORT_STAR};
#endif

// Whether a key's part equals only those of the pieces' values that are just like it.
bool is_apart(py::handle part, analysis::Kinds numbers) {
  PyObject* const raw = part.ptr();
  if (PyFloat_CheckExact(raw) && numbers != 0) {
    const double value = PyFloat_AS_DOUBLE(raw);
    return numbers == analysis::kFloat ? value != 0 || !std::signbit(value)
                                       : value != std::floor(value);
  }
  if (PyBool_Check(raw)) return numbers == 0 || numbers == analysis::kBool;
  if (PyLong_CheckExact(raw)) return numbers == 0 || numbers == analysis::kInt;
  if (PyUnicode_CheckExact(raw) || PyTuple_CheckExact(raw) || PyFrozenSet_CheckExact(raw) ||
      Py_TYPE(raw)->tp_richcompare == PyBaseObject_Type.tp_richcompare) {
    return true;
  }
  const Value value = scalar_to_value(part);
  return value.bound() && (value.kind() != Kind::kDecimal || numbers == 0);
}

bool is_apart(py::handle key, const CacheUse& use) {
  return std::ranges::all_of(use.numbers, [&](const auto& place) {
    return !PyTuple_Check(key.ptr()) || py::len(key) <= place.first ||
           is_apart(PyTuple_GET_ITEM(key.ptr(), place.first), place.second);
  });
}

// The inference has shown that the job's own objects in it cannot be changed.
bool is_listed_as_fixed(py::handle result, int depth = 20) {
  static const Names listed = {"datetime.date",
                               "datetime.datetime",
                               "datetime.time",
                               "datetime.timedelta",
                               "datetime.timezone",
                               "decimal.Decimal",
                               "fractions.Fraction",
                               "ipaddress.IPv4Address",
                               "ipaddress.IPv6Address",
                               "re.Match",
                               "re.Pattern",
                               "urllib.parse.ParseResult",
                               "uuid.UUID",
                               "urllib.parse.SplitResult",
                               "zoneinfo.ZoneInfo"};
  const py::handle type = py::type::handle_of(result);
  const auto is_fixed = [&](py::handle part) {
    return depth > 0 && is_listed_as_fixed(part, depth - 1);
  };
  if (is_literal(result) || is_job_enum(type)) return true;
  if (PyTuple_CheckExact(result.ptr()) || PyFrozenSet_CheckExact(result.ptr()))
    return std::all_of(result.begin(), result.end(), is_fixed);
  if (!is_job_class(type)) return listed.contains(library_name(type).value_or(""));
  return std::ranges::all_of(fields_of(type), [&](const FieldOfClass& field) {
    return is_fixed(py::getattr(result, field.name.c_str(), py::none()));
  });
}

// Whether the attribute that is being read is named by the running instruction.
bool is_spelt_out() {
  PyFrameObject* const frame = PyEval_GetFrame();
  if (frame == nullptr || PyFrame_GetLasti(frame) < 0) return true;
  const py::object code = checked(reinterpret_cast<PyObject*>(PyFrame_GetCode(frame)));
  const py::object bytes = checked(PyCode_GetCode(reinterpret_cast<PyCodeObject*>(code.ptr())));
  return std::ranges::count(
             kNamingOpcodes,
             static_cast<uint8_t>(PyBytes_AS_STRING(bytes.ptr())[PyFrame_GetLasti(frame)])) > 0;
}

bool is_table_of_job(PyObject* module, PyObject* /*name*/, PyObject* value) {
  if (!PyDict_CheckExact(value) && !PyList_CheckExact(value) && !PySet_CheckExact(value) &&
      !PyTuple_CheckExact(value)) {
    return false;
  }
  // A job that takes the whole namespace is not split at all.
  if (value == PyModule_GetDict(module)) return false;
  PyObject* const builtins = PyDict_GetItemString(PyModule_GetDict(module), "__builtins__");
  return builtins != nullptr && is_job_builtins(builtins) && !is_literal(value);
}

bool is_job_function(py::handle object) {
  return PyFunction_Check(object.ptr()) &&
         current_run().source.definition_of(PyFunction_GET_CODE(object.ptr())) != nullptr;
}

bool shows_entries(PyObject* cache, PyObject* name, PyObject* /*value*/) {
  return among(text_of(name), {"cache_clear", "cache_info"}) &&
         is_job_function(py::getattr(cache, "__wrapped__", py::none()));
}

template <bool (*kMatters)(PyObject* owner, PyObject* name, PyObject* value)>
void watch_attributes(PyTypeObject* type) {
  static const getattrofunc real = type->tp_getattro;
  type->tp_getattro = [](PyObject* owner, PyObject* name) {
    PyObject* const found = real(owner, name);
    if (found == nullptr || running() == nullptr || splitter_is_looking) return found;
    return for_python([&] {
      auto value = py::reinterpret_steal<py::object>(found);
      if (kMatters(owner, name, found) && !is_spelt_out())
        DroppedCaches::of_this_run().note_unspelt_use();
      return value;
    });
  };
}

void watch_calls(PyTypeObject* type) {
  static const ternaryfunc real = type->tp_call;
  const ternaryfunc watched = [](PyObject* cache, PyObject* arguments, PyObject* keywords) {
    const DroppedCaches* const dropped =
        running() != nullptr ? running()->dropped_caches.get() : nullptr;
    if (dropped == nullptr || !dropped->has(cache)) return real(cache, arguments, keywords);
    return for_python([&] {
      dropped->check_call(cache, arguments, keywords);
      auto result = py::reinterpret_steal<py::object>(real(cache, arguments, keywords));
      dropped->check_result(cache, result);
      return result;
    });
  };
  type->tp_call = watched;
  PyObject* const method = PyDict_GetItemString(members_of_type(type), "__call__");
  reinterpret_cast<PyWrapperDescrObject*>(method)->d_wrapped = reinterpret_cast<void*>(watched);
}

// A function's code and defaults are assigned with this event.
int watch_functions(const char* event, PyObject* arguments, void* /*state*/) {
  if (running() == nullptr || std::string_view(event) != "object.__setattr__") return 0;
  const auto noted = py::reinterpret_steal<py::object>(for_python([&]() -> py::object {
    if (is_job_function(PyTuple_GET_ITEM(arguments, 0)))
      DroppedCaches::of_this_run().note_unspelt_use();
    return py::none();
  }));
  return noted ? 0 : -1;
}

}  // namespace

// The collector is shown the type, a bounded cache's keys, results and links, and then its dict.
std::vector<std::pair<py::handle, py::handle>> results_in_cache(py::handle cache) {
  const Scoped looking(splitter_is_looking, true);
  const py::object counts = cache.attr("cache_info")();
  const std::vector<py::handle> parts = parts_of(cache);
  std::vector<std::pair<py::handle, py::handle>> results;
  if (counts.attr("maxsize").is_none()) {
    for (const auto entry : py::reinterpret_borrow<py::dict>(parts.at(1))) {
      results.emplace_back(entry);
    }
  }
  for (const auto size = counts.attr("currsize").cast<size_t>(); results.size() < size;) {
    results.emplace_back(parts.at(3 * results.size() + 1), parts.at(3 * results.size() + 2));
  }
  return results;
}

void DroppedCaches::install_watches() {
  auto* const cache =
      reinterpret_cast<PyTypeObject*>(library_object("functools._lru_cache_wrapper").ptr());
  watch_calls(cache);
  watch_attributes<shows_entries>(cache);
  watch_attributes<is_table_of_job>(&PyModule_Type);
  CW_CHECK(PySys_AddAuditHook(watch_functions, nullptr) == 0);
}

DroppedCaches& DroppedCaches::of_this_run() {
  std::shared_ptr<DroppedCaches>& caches = current_run().dropped_caches;
  if (!caches) caches = std::make_shared<DroppedCaches>();
  return *caches;
}

bool DroppedCaches::drop(const py::object& cache, const CacheUse& use) {
  if (has_unspelt_use_ || current_run().banned.contains(kDroppedCaches)) return false;
  Dropped now = has(cache) ? dropped_.at(cache.ptr())
                           : Dropped{.cache = cache, .decimal_context = current_decimal_context()};
  now.use.gives_library_objects |= use.gives_library_objects;
  for (const auto [place, numbers] : use.numbers) {
    if (!std::has_single_bit(now.use.numbers[place] |= numbers) && now.use.numbers[place] != 0)
      return false;
  }
  const auto is_harmless = [&](const auto& entry) {
    return is_apart(entry.first, now.use) &&
           (!now.use.gives_library_objects || is_listed_as_fixed(entry.second));
  };
  if (now.decimal_context != current_decimal_context() ||
      !std::ranges::all_of(results_in_cache(cache), is_harmless)) {
    return false;
  }
  dropped_[cache.ptr()] = std::move(now);
  return true;
}

void DroppedCaches::check_call(py::handle cache, py::handle arguments, py::handle keywords) const {
  const Dropped& dropped = dropped_.at(cache.ptr());
  auto key = py::reinterpret_borrow<py::object>(arguments);
  if (keywords && py::len(keywords) > 0) {
    key = key + py::make_tuple(py::none());  // For the mark.
    for (const auto [name, value] : py::reinterpret_borrow<py::dict>(keywords)) {
      key = key + py::make_tuple(name, value);
    }
  }
  if (!is_apart(key, dropped.use) || dropped.decimal_context != current_decimal_context())
    give_up_model(kDroppedCaches);
}

void DroppedCaches::check_result(py::handle cache, py::handle result) const {
  // With the pieces' entries, the call might not have gone as deep.
  if (!result && PyErr_ExceptionMatches(PyExc_RecursionError) != 0) {
    PyErr_Clear();
    give_up_model(kDroppedCaches);
  }
  if (result && dropped_.at(cache.ptr()).use.gives_library_objects && !is_listed_as_fixed(result))
    give_up_model(kDroppedCaches);
}

void DroppedCaches::note_unspelt_use() {
  has_unspelt_use_ = true;
  if (!dropped_.empty()) give_up_model(kDroppedCaches);
}

}  // namespace chunkwise
