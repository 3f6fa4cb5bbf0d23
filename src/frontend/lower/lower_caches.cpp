// Calls of a function behind functools.lru_cache. Pieces have no cache, and run the function.
//
// That gives the same results if it is pure, if no result can change, and if no two arguments are
// equal as keys but differ, as 1 and 1.0 do. The inference shows the last for the loop. What the
// driver calls it with is in the real cache, which is looked at when the job ends.
#include <algorithm>

#include "base/text.h"
#include "frontend/classes.h"
#include "frontend/hooks/table_object.h"
#include "frontend/lower/lowerer.h"
#include "frontend/uses/purity.h"

namespace chunkwise {
namespace {

using analysis::Kinds;

// The name under which it is banned to cache by numbers.
constexpr const char* kCachedNumbers = "<cached numbers>";

bool subclasses_str(const JobSource& source) {
  const auto is_base = [](const Node& node) {
    return among(last_name(node), {"StrEnum", "UserString", "HTTPMethod"}) ||
           (node.is_name("str") && (node.role == "bases" || node.parent->word("arg") == "type"));
  };
  return std::ranges::any_of(source.units(), [&](const auto& unit) {
    return std::ranges::any_of(unit->tree->nodes, is_base);
  });
}

py::object option_of(py::handle cache, const char* name) {
  return cache.attr("cache_parameters")()[name];
}

int64_t count_of(py::handle cache, const char* name) {
  return cache.attr("cache_info")().attr(name).cast<int64_t>();
}

// The dict of its entries is among these.
std::vector<py::handle> dicts_in(py::handle cache) {
  std::vector<py::handle> dicts;
  const visitproc note = [](PyObject* part, void* found) {
    if (PyDict_CheckExact(part)) static_cast<std::vector<py::handle>*>(found)->emplace_back(part);
    return 0;
  };
  Py_TYPE(cache.ptr())->tp_traverse(cache.ptr(), note, &dicts);
  return dicts;
}

// Whether a key's part cannot be taken for a different number of the kind that pieces passed.
bool is_apart(py::handle part, Kinds numbers) {
  PyObject* const raw = part.ptr();
  if (PyBool_Check(raw)) return numbers == analysis::kBool;
  if (PyLong_CheckExact(raw)) return numbers == analysis::kInt;
  if (!PyFloat_CheckExact(raw)) return is_literal(part);
  const double value = PyFloat_AS_DOUBLE(raw);
  return numbers == analysis::kFloat ? value != 0 || !std::signbit(value)
                                     : value != std::floor(value);
}

// Owed at the job's end, for one place in the keys of one cache.
struct NumbersApart {
  bool operator()() const {
    // Otherwise an entry was dropped, or a call raised.
    bool apart = count_of(cache, "misses") == count_of(cache, "currsize");
    for (const py::handle entries : dicts_in(cache)) {
      for (const py::handle key : entries) {
        if (!PyTuple_Check(key.ptr()) || py::len(key) <= position) continue;
        apart = apart && is_apart(PyTuple_GET_ITEM(key.ptr(), position), numbers);
      }
    }
    return apart;
  }

  py::object cache;
  size_t position = 0;
  Kinds numbers = 0;
};

// False if an earlier pass has passed numbers of another kind there.
bool owe(const NumbersApart& check) {
  for (const NumbersApart* earlier : current_run().assumptions.checks<NumbersApart>()) {
    if (earlier->cache.is(check.cache) && earlier->position == check.position)
      return earlier->numbers == check.numbers;
  }
  current_run().assumptions.add(kCachedNumbers, check);
  return true;
}

}  // namespace

Operand Lowerer::call_cached(const py::object& callee, Arguments arguments) {
  const std::string name = name_for_people(callee);
  const bool has_arguments = !arguments.positional.empty() || !arguments.names.empty();
  // One without arguments, such as a loader of settings, is its result once it has been called.
  const bool is_loader =
      !has_arguments && !source_.has_word("cache_info") && !source_.has_word("cache_clear");
  const auto has_result = [](py::handle entries) { return entries.contains(py::tuple()); };
  if (is_loader && count_of(callee, "currsize") == 1 &&
      std::ranges::any_of(dicts_in(callee), has_result)) {
    return read_object(callee(), name + "()");
  }
  const bool is_first_use = is_loader && count_of(callee, "misses") == 0;
  const Operand function = Operand::live(callee.attr("__wrapped__"));
  if (!is_pure_function(function.object, source_, current_run().arguments))
    throw Unsupported{"the cached function " + name + ", which is not plainly pure", is_first_use};
  if (assumptions_.cached.contains(callee.ptr())) {
    throw Unsupported{"the cached function " + name +
                          ", whose results may change, or whose arguments may be equal but differ",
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
  for (const CacheKey& key : cache_keys_) {
    const analysis::Abstract value = survey.registers_of(key.function).at(key.value);
    bool holds = false;
    if (key.position == SIZE_MAX) {
      // Every caller gets the same object.
      const analysis::IndexSet reached = heap.reach(value);
      holds = std::ranges::all_of(reached, is_fixed);
    } else {
      constexpr Kinds kExact = analysis::kNone | analysis::kStr | analysis::kBytes |
                               analysis::kinds_of(Kind::kDate) | analysis::kNumbers;
      const bool is_typed = py::bool_(option_of(key.cache, "typed"));
      Kinds numbers = value.kinds & analysis::kNumbers;
      if ((numbers & analysis::kHuge) != 0) numbers = (numbers & ~analysis::kHuge) | analysis::kInt;
      // A lone int or text is its own key, which no other type's equals.
      if (is_typed || key.is_lone) numbers &= ~analysis::kInt;
      if (is_typed) numbers &= ~analysis::kBool;
      const bool texts_differ = (value.kinds & analysis::kStr) != 0 && !is_typed && !key.is_lone &&
                                subclasses_str(source_);
      holds = (value.kinds & ~kExact) == 0 && std::ranges::all_of(value.objects, is_plain_member) &&
              !texts_differ &&
              ((numbers & analysis::kFloat) == 0 || key.function == program_.body) &&
              (numbers == 0 ||
               (std::has_single_bit(numbers) && !current_run().banned.contains(kCachedNumbers) &&
                !source_.has_word("cache_clear") && owe({key.cache, key.position, numbers})));
    }
    if (!holds) outdated_ = assumptions_.cached.insert(key.cache.ptr()).second || outdated_;
  }
}

}  // namespace chunkwise
