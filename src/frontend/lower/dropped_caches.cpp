#include "frontend/lower/dropped_caches.h"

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

constexpr size_t kMostOrigins = 256;
constexpr int64_t kMostStepsForOrigins = 1 << 23;
constexpr int64_t kFirstCredit = 1 << 16;
constexpr int64_t kCreditForEachCall = 4;
constexpr int64_t kStepsForTheContext = 100;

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

// In a bounded cache the pieces' calls would evict the driver's entries. That cannot be told if no
// later key equals one of those but differs, so their keys count as the pieces' own.
bool add_keys_of_driver(py::handle cache, CacheUse& use) {
  const Scoped looking(splitter_is_looking, true);
  if (cache.attr("cache_info")().attr("maxsize").is_none()) return true;
  for (const auto& [key, result] : results_in_cache(cache)) {
    for (size_t place = 0; PyTuple_Check(key.ptr()) && place < py::len(key); ++place) {
      PyObject* const part = PyTuple_GET_ITEM(key.ptr(), place);
      const analysis::Kinds number = PyBool_Check(part)         ? analysis::kBool
                                     : PyLong_CheckExact(part)  ? analysis::kInt
                                     : PyFloat_CheckExact(part) ? analysis::kFloat
                                                                : 0;
      if (number == 0 && !PyUnicode_CheckExact(part) && !PyBytes_CheckExact(part) &&
          part != Py_None && Py_TYPE(part)->tp_richcompare != PyBaseObject_Type.tp_richcompare) {
        return false;
      }
      use.numbers[place] |= number;
    }
  }
  return true;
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

bool caches_job_function(py::handle cache) {
  PyObject* const function = function_in_cache(cache).ptr();
  return PyFunction_Check(function) &&
         current_run().source.definition_of(PyFunction_GET_CODE(function)) != nullptr;
}

void watch_attributes(PyTypeObject* type) {
  static const getattrofunc real = type->tp_getattro;
  type->tp_getattro = [](PyObject* cache, PyObject* name) {
    if (running() == nullptr || splitter_is_looking) return real(cache, name);
    return for_python([&] {
      const std::string word = text_of(name);
      if ((word == "cache_info" ||
           (word == "cache_clear" && !current_run().source.has_word(word))) &&
          caches_job_function(cache)) {
        DroppedCaches::of_this_run().note_look_inside();
      }
      return py::reinterpret_steal<py::object>(real(cache, name));
    });
  };
}

void watch_calls(PyTypeObject* type) {
  static const ternaryfunc real = type->tp_call;
  const ternaryfunc watched = [](PyObject* cache, PyObject* arguments, PyObject* keywords) {
    if (running() == nullptr || current_run().rare_feature) return real(cache, arguments, keywords);
    return for_python([&] {
      DroppedCaches& caches = DroppedCaches::of_this_run();
      caches.check_call(cache, arguments, keywords);
      auto result = py::reinterpret_steal<py::object>(real(cache, arguments, keywords));
      caches.check_result(cache, result);
      return result;
    });
  };
  type->tp_call = watched;
  PyObject* const method = PyDict_GetItemString(members_of_type(type), "__call__");
  reinterpret_cast<PyWrapperDescrObject*>(method)->d_wrapped = reinterpret_cast<void*>(watched);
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

// It comes right after that dict, which is the last one but for the cache's own attributes.
py::handle function_in_cache(py::handle cache) {
  PyObject* function = nullptr;
  PyObject* previous = nullptr;
  all_parts(cache, [&](PyObject* part) {
    if (previous != nullptr && PyDict_CheckExact(previous)) function = part;
    previous = part;
    return true;
  });
  return function;
}

void DroppedCaches::install_watches() {
  auto* const cache =
      reinterpret_cast<PyTypeObject*>(library_object("functools._lru_cache_wrapper").ptr());
  watch_calls(cache);
  watch_attributes(cache);
}

DroppedCaches& DroppedCaches::of_this_run() {
  std::shared_ptr<DroppedCaches>& caches = current_run().dropped_caches;
  if (!caches) caches = std::make_shared<DroppedCaches>();
  return *caches;
}

bool DroppedCaches::Origin::still_holds(py::handle cache, Effort effort) {
  credit += kCreditForEachCall;
  if (!holds) return false;
  if (effort == kIfAffordable && credit < footing.steps + kStepsForTheContext)
    return has_skipped = true;
  const Footing before = std::exchange(footing, Footing::of(cache));
  if (effort == kIfAffordable) credit -= footing.steps + kStepsForTheContext;
  return holds = footing.digest == before.digest && decimal_context == current_decimal_context();
}

DroppedCaches::Origin* DroppedCaches::origin_of(py::handle cache) {
  if (const auto found = origins_.find(cache.ptr()); found != origins_.end()) return &found->second;
  if (origins_.size() == kMostOrigins || steps_ > kMostStepsForOrigins) return nullptr;
  Origin origin{.holds = false};
  if (caches_job_function(cache)) {
    const Footing footing = Footing::of(cache);
    steps_ += footing.steps;
    origin = {footing, current_decimal_context(), footing.is_whole, kFirstCredit};
  }
  return &(origins_[cache.ptr()] = origin);
}

bool DroppedCaches::drop(const py::object& cache, const CacheUse& use) {
  if (has_looked_inside_ || current_run().banned.contains(kDroppedCaches)) return false;
  Origin* const origin = origin_of(cache);
  if (use.runs_function && (origin == nullptr || !origin->still_holds(cache, Origin::kAlways))) {
    if (dropped_.contains(cache.ptr())) give_up_model(kDroppedCaches);
    return false;
  }
  Dropped now = dropped_.contains(cache.ptr()) ? dropped_.at(cache.ptr()) : Dropped{.cache = cache};
  now.use.runs_function |= use.runs_function;
  now.use.gives_library_objects |= use.gives_library_objects;
  CacheUse all = use;
  if (use.runs_function && !add_keys_of_driver(cache, all)) return false;
  for (const auto [place, numbers] : all.numbers) {
    if (!std::has_single_bit(now.use.numbers[place] |= numbers) && now.use.numbers[place] != 0)
      return false;
  }
  const auto is_harmless = [&](const auto& entry) {
    return is_apart(entry.first, now.use) &&
           (!now.use.gives_library_objects || is_listed_as_fixed(entry.second));
  };
  if (!std::ranges::all_of(results_in_cache(cache), is_harmless)) return false;
  dropped_[cache.ptr()] = std::move(now);
  return true;
}

void DroppedCaches::check_call(py::handle cache, py::handle arguments, py::handle keywords) {
  Origin* const origin = origin_of(cache);
  const bool holds = origin != nullptr && origin->still_holds(cache, Origin::kIfAffordable);
  const auto found = dropped_.find(cache.ptr());
  if (found == dropped_.end() || !found->second.use.runs_function) return;
  Dropped& dropped = found->second;
  if (origin->has_skipped && !std::exchange(dropped.owes_check, true)) {
    current_run().assumptions.watch(kDroppedCaches,
                                    [=] { return origin->still_holds(cache, Origin::kAlways); });
  }
  auto key = py::reinterpret_borrow<py::object>(arguments);
  if (keywords && py::len(keywords) > 0) {
    key = key + py::make_tuple(py::none());  // For the mark.
    for (const auto [name, value] : py::reinterpret_borrow<py::dict>(keywords)) {
      key = key + py::make_tuple(name, value);
    }
  }
  if (!holds || !is_apart(key, dropped.use)) give_up_model(kDroppedCaches);
}

void DroppedCaches::check_result(py::handle cache, py::handle result) const {
  const auto found = dropped_.find(cache.ptr());
  if (found == dropped_.end()) return;
  // With the pieces' entries, the call might not have gone as deep.
  if (!result && PyErr_ExceptionMatches(PyExc_RecursionError) != 0) {
    PyErr_Clear();
    give_up_model(kDroppedCaches);
  }
  if (result && found->second.use.gives_library_objects && !is_listed_as_fixed(result))
    give_up_model(kDroppedCaches);
}

void DroppedCaches::note_look_inside() {
  has_looked_inside_ = true;
  if (!dropped_.empty()) give_up_model(kDroppedCaches);
}

}  // namespace chunkwise
