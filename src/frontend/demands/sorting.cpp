#include "frontend/demands/sorting.h"

#include <pybind11/stl.h>

#include <algorithm>

#include "base/probe.h"
#include "cpython/objects.h"
#include "frontend/demands/algebra.h"
#include "frontend/demands/lazy_sort.h"
#include "frontend/demands/ranks.h"
#include "frontend/hooks/key_order.h"
#include "frontend/hooks/models.h"
#include "frontend/hooks/positions.h"
#include "frontend/hooks/table_object.h"
#include "frontend/remote/held_entries.h"
#include "frontend/remote/lazy_entries.h"
#include "program/operations.h"
#include "program/sort_key.h"

namespace chunkwise {
namespace {

using namespace pybind11::literals;

constexpr const char* kUnordered = "a sort of values that are not totally ordered";

// `items` is a list that nothing else is going to use, of (sort key, item) if `paired`.
py::object sort_gathered(py::handle items, bool paired, bool reverse, const std::string& name) {
  const StandIn* const list = StandIn::of(items);
  if (const auto lazy =
          list != nullptr ? std::dynamic_pointer_cast<LazyEntries>(list->remote()) : nullptr) {
    if (std::shared_ptr<Remote> sorted = lazy->sorted(*list, paired, reverse))
      return StandIn::make(py::list(), std::move(sorted), name);
  }
  if (const HeldEntries::Ptr entries = HeldEntries::of(items)) {
    if (HeldEntries::Ptr sorted = entries->sorted(paired, reverse)) {
      CW_PROBE("frontend.held_sort");
      return StandIn::make(py::list(), std::move(sorted), name);
    }
  }
  const py::object first = paired ? library_object("operator.itemgetter")(0) : py::none();
  py::list sorted = library_object("builtins.sorted")(real_object(items, kUnordered),
                                                      "key"_a = first, "reverse"_a = reverse);
  for (size_t i = 0; paired && i < sorted.size(); ++i) {
    sorted[i] = py::object(sorted[i][py::int_(1)]);
  }
  return sorted;
}

// A list of the items, which no later change to `iterable` reaches.
py::object own_list(py::handle iterable, const std::string& name) {
  const StandIn* const list = is_held_list(iterable) ? StandIn::of(iterable) : nullptr;
  if (list != nullptr && list->remote()->is_lazy()) {
    if (const py::object numbers = in_any_order(iterable); has_summary(numbers)) {
      return StandIn::make(py::list(), entries_of(numbers), name);
    }
  } else if (const HeldEntries::Ptr entries =
                 list != nullptr ? HeldEntries::of(iterable) : nullptr) {
    const HeldEntries::Ptr copy =
        entries->item_type()->may_change ? entries->copy(py::list()) : entries;
    return StandIn::make(py::list(), copy, name);
  }
  return gather_held("to_list", name, py::make_tuple(iterable), true);
}

bool is_in_key_order(py::handle items) {
  const StandIn* const list = StandIn::of(items);
  const auto lazy = list != nullptr && !list->is_written()
                        ? std::dynamic_pointer_cast<LazyEntries>(list->remote())
                        : nullptr;
  return lazy && lazy->is_in_key_order();
}

bool is_items_view(py::handle object) {
  return NativeType<StandInView>::is(object.ptr()) &&
         NativeType<StandInView>::of(object.ptr()).part == EntryPart::kItems;
}

// The library's own code, for data that is sorted already.
py::object without_its_sort(py::handle function) {
  const py::dict globals = py::handle(PyFunction_GET_GLOBALS(function.ptr())).attr("copy")();
  globals["sorted"] = py::cpp_function([](py::object data) { return data; });
  py::object copy = checked(PyFunction_New(PyFunction_GET_CODE(function.ptr()), globals.ptr()));
  if (PyObject* defaults = PyFunction_GET_KW_DEFAULTS(function.ptr())) {
    checked(PyFunction_SetKwDefaults(copy.ptr(), defaults));
  }
  return copy;
}

}  // namespace

std::optional<SortOptions> sort_options(const py::dict& keywords) {
  SortOptions options;
  for (auto [name, value] : keywords) {
    if (name.equal(py::str("key"))) {
      options.key = py::reinterpret_borrow<py::object>(value);
    } else if (name.equal(py::str("reverse")) && PyBool_Check(value.ptr())) {
      options.reverse = value.ptr() == Py_True;
    } else {
      return std::nullopt;
    }
  }
  return options;
}

py::object sort_anywhere(py::handle iterable, py::object key, bool reverse,
                         const std::string& name) {
  auto items = py::reinterpret_borrow<py::object>(iterable);
  if (!reverse && is_in_key_order(items) && begins_table_key(key))
    return StandIn::make(py::list(), entries_of(items), name);
  if (key.is_none()) items = in_any_order_if_sortable(items);
  // Keys differ, so the values are never compared.
  if (key.is_none() && is_items_view(items)) key = library_object("operator.itemgetter")(0);
  // No key is taken until every item has been made, as the table's have.
  const bool is_table = NativeType<Table>::is(items.ptr()) && !is_table_view(items);
  const SortOptions options{key, reverse};
  const bool paired = !key.is_none();
  if (!paired) {
    items = own_list(items, name);
  } else {
    if (!is_table && !streams_entries(items)) items = own_list(items, name);
    if (!is_table && !streams_entries(items)) return sort_eagerly(items, options, false, name);
    if (py::object lazy = sort_lazily(items, options, name)) return lazy;
    items = gather_held("with_sort_keys", name, py::make_tuple(items, key), true);
  }
  const py::object lazy = sort_lazily(items, paired, reverse, name);
  return lazy ? lazy : sort_gathered(items, paired, reverse, name);
}

py::object sort_eagerly(py::handle iterable, const SortOptions& options, bool paired,
                        const std::string& name) {
  if (options.key.is_none()) return sort_gathered(iterable, paired, options.reverse, name);
  if (!streams_entries(iterable)) {
    return library_object("builtins.sorted")(real_object(iterable, "a sort"), "key"_a = options.key,
                                             "reverse"_a = options.reverse);
  }
  const py::object pairs =
      gather_held("with_sort_keys", name, py::make_tuple(iterable, options.key));
  return sort_gathered(pairs, true, options.reverse, name);
}

bool compares_as_tuple(py::handle type) {
  return std::ranges::all_of(std::array{"__lt__", "__eq__"}, [&](const char* method) {
    return type.attr(method).is(py::type::of(py::tuple()).attr(method));
  });
}

bool sort_in_place(py::handle list, const SortOptions& options) {
  StandIn& self = *StandIn::of(list);
  const bool stays_lazy = self.remote()->is_lazy() && py::len(self.known()) == 0;
  std::shared_ptr<Remote> entries = stays_lazy ? self.remote() : HeldEntries::of(list);
  if (!entries) return false;
  // To the key function the list is empty, as in CPython.
  const py::object items = StandIn::make(py::list(), std::move(entries), self.name());
  // Or the items that the job has fetched, and may still change, would be taken for unused.
  StandIn::of(items)->known().attr("update")(self.known());
  self.replace(nullptr);
  py::object sorted;
  try {
    sorted = sort_anywhere(items, options.key, options.reverse, self.name());
  } catch (const py::error_already_set&) {
    if (job_interrupted()) throw;
    give_up_holding(self.name(), "sorting it raised an exception");
  }
  if (self.original().ref_count() > 1 || py::len(self.original()) > 0) {
    give_up_holding(self.name(), "its sort key uses it");
  }
  if (const StandIn* result = StandIn::of(sorted)) {
    self.replace(result->remote());
  } else {
    self.original().attr("extend")(sorted);
  }
  return true;
}

py::object in_any_order_if_sortable(py::handle stand_in) {
  auto object = py::reinterpret_borrow<py::object>(stand_in);
  const bool is_view = NativeType<StandInView>::is(object.ptr());
  const StandInView view =
      is_view ? NativeType<StandInView>::of(object.ptr()) : StandInView{object};
  const HeldEntries::Ptr entries = is_held_list(view.owner) || view.part == EntryPart::kValues
                                       ? nullptr
                                       : HeldEntries::of(object);
  if (!entries || !is_totally_ordered(entries->key_type())) {
    return object;
  }
  return NativeType<StandInView>::make({view.owner, view.part, true});
}

bool takes_ranks(const std::string& name) {
  return name == Operation::kStatisticsMedian || name == Operation::kStatisticsMedianLow ||
         name == Operation::kStatisticsMedianHigh || name == Operation::kStatisticsQuantiles;
}

py::object statistic_by_rank(py::handle function, py::handle data, const py::dict& keywords) {
  const std::string name = "the data of " + function.attr("__name__").cast<std::string>() + "()";
  const py::object items = is_held_list(data)
                               ? in_any_order(data)
                               : gather_held("to_list", name, py::make_tuple(data), true);
  const std::shared_ptr<RankedList> ranked = ranked_list(items);
  if (!is_held_list(items)) return function(real_object(items, kUnordered), **keywords);
  const py::object statistic = without_its_sort(function);
  const uint64_t size = ranked ? ranked->summary().count : py::len(items);
  const py::object noter = Models::get().helper("IndexNoter")(size);
  statistic(noter, **keywords);
  const py::list indexes = noter.attr("items");
  if (const py::object found =
          ranked ? items_at_ranks(items, indexes.cast<std::vector<uint64_t>>(), false)
                 : py::object()) {
    noter.attr("items") = py::dict(library_object("builtins.zip")(indexes, found));
    return statistic(noter, **keywords);
  }
  const HeldEntries::Ptr entries = HeldEntries::of(items);
  HeldEntries::Ptr ranks = entries ? entries->sorted(false, false) : nullptr;
  if (!ranks) return function(real_object(items, kUnordered), **keywords);
  CW_PROBE("frontend.held_ranks");
  const py::object sorted = StandIn::make(py::list(), std::move(ranks), name);
  StandIn::of(sorted)->prefetch(indexes);
  return statistic(sorted, **keywords);
}

}  // namespace chunkwise
