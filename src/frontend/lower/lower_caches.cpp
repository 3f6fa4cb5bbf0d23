// Calls of a function behind functools.lru_cache. Pieces have no cache, and run the function.
//
// That gives the same results if it is pure, if no result can change, and if no two arguments are
// equal as keys but differ, as 1 and 1.0 do. The inference shows that for the loop, and
// dropped_caches.h checks it for the driver.
#include <algorithm>

#include "frontend/classes.h"
#include "frontend/hooks/table_object.h"
#include "frontend/lower/dropped_caches.h"
#include "frontend/lower/lowerer.h"
#include "frontend/uses/purity.h"

namespace chunkwise {
namespace {

using analysis::Kinds;

// What a result may be made of. The library's objects are looked at when the driver gets one.
constexpr Kinds kFixed = (analysis::kScalars & ~analysis::kBuilt) | analysis::kRecord;
constexpr Kinds kOfLibrary = analysis::kBuilt | analysis::kForeign;

}  // namespace

Operand Lowerer::call_cached(const py::object& callee, Arguments arguments) {
  const std::string name = name_for_people(callee);
  const bool has_arguments = !arguments.positional.empty() || !arguments.names.empty();
  // One without arguments, such as a loader of settings, is its result once it has been called.
  const bool is_loader =
      !has_arguments && !source_.has_word("cache_info") && !source_.has_word("cache_clear");
  const auto results = is_loader ? results_in_cache(callee) : decltype(results_in_cache(callee))();
  if (results.size() == 1 && py::tuple().equal(results[0].first) &&
      DroppedCaches::of_this_run().drop(callee, {})) {
    return read_object(py::reinterpret_borrow<py::object>(results[0].second), name + "()");
  }
  const bool is_first_use = is_loader && [&] {
    const Scoped looking(splitter_is_looking, true);
    return callee.attr("cache_info")().attr("misses").cast<int64_t>() == 0;
  }();
  const Operand function =
      Operand::live(py::reinterpret_borrow<py::object>(function_in_cache(callee)));
  // How deep it goes depends on the cache.
  const auto is_running = [&](const Activation* caller) {
    return caller->callable.is(function.object);
  };
  if (std::ranges::any_of(inlining_, is_running))
    outdated_ |= assumptions_.cached.insert(callee.ptr()).second;
  if (!is_pure_function(function.object, source_, current_run().arguments))
    throw Unsupported{"the cached function " + name + ", which is not plainly pure", is_first_use};
  if (assumptions_.cached.contains(callee.ptr())) {
    throw Unsupported{"the cached function " + name +
                          ", which is recursive, or whose results may change, or whose arguments "
                          "may be equal but differ",
                      is_first_use};
  }
  const bool is_lone = arguments.positional.size() == 1 && arguments.names.empty();
  const auto note = [&](const Operand& value, size_t position) {
    if (function_ == program_.body) call_helper("require_no_negative_zero", {value});
    cache_keys_.push_back({callee, position, is_lone, function_, reg(value)});
  };
  for (size_t i = 0; i < arguments.positional.size(); ++i) {
    note(arguments.positional[i], i);
  }
  // After a mark, each keyword's name and value.
  for (size_t i = 0; i < arguments.values.size(); ++i) {
    note(arguments.values[i], arguments.positional.size() + 2 * i + 2);
  }
  Operand result = call(function, std::move(arguments));
  cache_keys_.push_back({callee, SIZE_MAX, false, function_, reg(result)});
  return result;
}

void Lowerer::check_caches() {
  if (cache_keys_.empty()) return;
  const analysis::Survey survey(result_.lowered);
  const analysis::Heap& heap = survey.inference.heap;
  const auto is_fixed = [&](uint32_t id) {
    return heap[id].kind == Kind::kObject
               ? !program_.classes[heap[id].index].is_mutable()
               : heap[id].is(analysis::kinds_of(Kind::kTuple, Kind::kFrozenSet));
  };
  const auto is_plain_member = [&](uint32_t id) {
    return heap[id].kind == Kind::kObject &&
           !has_number(result_.definitions.classes[heap[id].index]) &&
           is_job_enum(result_.definitions.classes[heap[id].index]) &&
           is_bare_value_class(result_.definitions.classes[heap[id].index]) &&
           library_name(result_.definitions.classes[heap[id].index].attr("_member_type_")) ==
               "builtins.object";
  };
  const auto keep = [&](PyObject* cache) { outdated_ |= assumptions_.cached.insert(cache).second; };
  std::map<PyObject*, CacheUse> uses;
  for (const CacheKey& key : cache_keys_) {
    const analysis::Abstract value = survey.registers_of(key.function).at(key.value);
    CacheUse& use = uses[key.cache.ptr()];
    use.runs_function = true;
    if (key.position == SIZE_MAX) {
      // Every caller gets the same object. Of the library's, pieces change only arrays, and a match
      // equals only itself.
      const analysis::Abstract all = heap.everything_in(value);
      Kinds told_apart = survey.inference.compared;  // In the loop, or after it.
      for (const analysis::Abstract& variable : survey.inference.variables) {
        told_apart |= heap.everything_in(variable).kinds;
      }
      const Kinds refused =
          survey.inference.has_arrays ? kOfLibrary : told_apart & analysis::kForeign;
      const Kinds allowed = kFixed | (kOfLibrary & ~refused);
      if ((all.kinds & ~allowed) != 0 || !std::ranges::all_of(all.objects, is_fixed))
        keep(key.cache.ptr());
      use.gives_library_objects |= (all.kinds & kOfLibrary) != 0;
      continue;
    }
    constexpr Kinds kExact = analysis::kNone | analysis::kStr | analysis::kBytes |
                             analysis::kinds_of(Kind::kDate) | analysis::kNumbers;
    if ((value.kinds & ~kExact) != 0 || !std::ranges::all_of(value.objects, is_plain_member) ||
        ((value.kinds & analysis::kFloat) != 0 && key.function != program_.body)) {
      keep(key.cache.ptr());
    }
    // Those that a value of another type, or a zero of another sign, can be taken for. A lone int
    // or text is its own key.
    Kinds open = value.kinds & ~analysis::kHuge;
    if ((value.kinds & analysis::kHuge) != 0) open |= analysis::kInt;
    if (key.is_lone) open &= ~(analysis::kInt | analysis::kStr);
    const bool is_typed =
        // `wraps` may have given it another cache's parameters.
        !py::hasattr(function_in_cache(key.cache), "cache_parameters") &&
        bool(py::bool_(key.cache.attr("cache_parameters")()["typed"]));
    if (is_typed) open &= analysis::kFloat;
    if (open != 0 || (!is_typed && !value.objects.empty()))
      use.numbers[key.position] |= open & analysis::kNumbers;
  }
  for (const auto& [cache, use] : uses) {
    if (!outdated_ &&
        !DroppedCaches::of_this_run().drop(py::reinterpret_borrow<py::object>(cache), use))
      keep(cache);
  }
}

}  // namespace chunkwise
