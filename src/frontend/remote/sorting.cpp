#include "frontend/remote/sorting.h"

#include "base/probe.h"
#include "cpython/objects.h"
#include "frontend/hooks/deferred.h"
#include "frontend/hooks/models.h"
#include "frontend/hooks/table_object.h"
#include "frontend/remote/algebra.h"
#include "frontend/remote/held_entries.h"
#include "program/operations.h"
#include "program/sort_key.h"

namespace chunkwise {
namespace {

using namespace pybind11::literals;

constexpr const char* kUnordered = "a sort of values that are not totally ordered";

// `items` is a list that nothing else is going to use, of (sort key, item) if `paired`.
py::object sort_gathered(py::handle items, bool paired, bool reverse, const std::string& name) {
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
  if (key.is_none()) items = in_any_order_if_sortable(items);
  // Keys differ, so the values are never compared.
  if (key.is_none() && is_items_view(items)) key = library_object("operator.itemgetter")(0);
  // No key is taken until every item has been made, as the table's have.
  const bool is_table = NativeType<Table>::is(items.ptr()) && !is_deferred(items);
  if (key.is_none() ? !is_held_list(items) : !is_table && !streams_entries(items)) {
    items = gather_held("to_list", name, py::make_tuple(items));
  }
  if (key.is_none()) return sort_gathered(items, false, reverse, name);
  if (!is_table && !streams_entries(items)) {
    return library_object("builtins.sorted")(real_object(items, "a sort"), "key"_a = key,
                                             "reverse"_a = reverse);
  }
  const py::object pairs = gather_held("with_sort_keys", name, py::make_tuple(items, key));
  return sort_gathered(pairs, true, reverse, name);
}

bool sort_in_place(py::handle list, const SortOptions& options) {
  StandIn& self = *StandIn::of(list);
  HeldEntries::Ptr entries = HeldEntries::of(list);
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
  const HeldEntries::Ptr entries =
      is_held_list(object) || view.part == EntryPart::kValues ? nullptr : HeldEntries::of(object);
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
  const py::object items = is_held_list(data) ? py::reinterpret_borrow<py::object>(data)
                                              : gather_held("to_list", name, py::make_tuple(data));
  const HeldEntries::Ptr entries = HeldEntries::of(items);
  HeldEntries::Ptr ranks = entries ? entries->sorted(false, false) : nullptr;
  if (!ranks) return function(real_object(items, kUnordered), **keywords);
  CW_PROBE("frontend.held_ranks");
  const py::object statistic = without_its_sort(function);
  const py::object noter = Models::get().helper("IndexNoter")(*ranks->size());
  statistic(noter, **keywords);
  const py::object sorted = StandIn::make(py::list(), std::move(ranks), name);
  StandIn::of(sorted)->prefetch(noter.attr("indexes"));
  return statistic(sorted, **keywords);
}

}  // namespace chunkwise
