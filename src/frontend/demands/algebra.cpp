// Copies, slices and the methods; sorting.cpp and set_algebra.cpp have the rest.
#include "frontend/demands/algebra.h"

#include "base/probe.h"
#include "frontend/demands/lazy_sort.h"
#include "frontend/demands/ranks.h"
#include "frontend/demands/set_algebra.h"
#include "frontend/demands/sorting.h"
#include "frontend/hooks/models.h"
#include "frontend/hooks/table_object.h"
#include "frontend/remote/held_entries.h"
#include "frontend/remote/operators.h"
#include "frontend/scoped.h"
#include "frontend/source/rare_features.h"
#include "frontend/uses/sequence_uses.h"
#include "program/operations.h"
#include "program/sort_key.h"

namespace chunkwise {
namespace {

// A longer slice stays in the cluster.
constexpr Py_ssize_t kLongestFetchedSlice = 20'000;

// The name under which an update of a real dict's copy is banned, like a model.
constexpr const char* kUpdatedCopies = "<updated copies>";

py::object slice_of(py::handle list, py::handle slice) {
  StandIn& self = *StandIn::of(list);
  Py_ssize_t start = 0;
  Py_ssize_t stop = 0;
  Py_ssize_t step = 0;
  if (PySlice_Unpack(slice.ptr(), &start, &stop, &step) != 0) throw py::error_already_set();
  if (self.is_filled()) return {};
  const Py_ssize_t count =
      PySlice_AdjustIndices(static_cast<Py_ssize_t>(*self.size()), &start, &stop, step);
  if (count > std::min<Py_ssize_t>(kLongestFetchedSlice, JobTable::longest_built_list)) {
    if (const HeldEntries::Ptr entries = std::abs(step) == 1 ? HeldEntries::of(list) : nullptr) {
      return StandIn::make(
          py::list(),
          step == 1 ? entries->slice(start, stop) : entries->slice(stop + 1, start + 1)->reversed(),
          self.name());
    }
  }
  py::list items;
  for (Py_ssize_t i = 0; i < count; ++i) {
    items.append(start + i * step);
  }
  self.prefetch(items);
  for (Py_ssize_t i = 0; i < count; ++i) {
    items[i] = list[py::object(items[i])];
  }
  return items;
}

// `empty` is a new container of the same sort.
py::object copy_into(py::object empty, py::handle stand_in, const std::string& name) {
  if (PySet_Check(empty.ptr())) return set_of_keys(stand_in, name);
  const HeldEntries::Ptr entries = HeldEntries::of(stand_in);
  if (!entries) return {};
  CW_PROBE("frontend.held_copy");
  HeldEntries::Ptr copy = entries->copy(empty);
  return StandIn::make(std::move(empty), std::move(copy), name);
}

py::object most_common(py::handle counter, py::handle limit) {
  const py::object items = counter.attr("items")();
  const py::object count = library_object("operator.itemgetter")(1);
  if (limit.is_none()) return sort_anywhere(items, count, true, StandIn::of(counter)->name());
  if (!PyLong_CheckExact(limit.ptr())) return {};
  try {
    return Models::get().helper("select")(library_object("heapq.nlargest"), limit, items, count);
  } catch (const py::error_already_set&) {
    if (job_interrupted()) throw;
    return {};
  }
}

py::object set_method(py::handle receiver, std::string_view name, py::handle other) {
  const auto operation = set_operator_of(name);
  return operation && is_any_set(receiver) && is_any_set(other)
             ? operation_in_cluster(*operation, receiver, other)
             : py::object();
}

bool is_a(py::handle object, std::string_view type) {
  const StandIn* whole = StandIn::of(object);
  return library_name(py::type::handle_of(whole != nullptr ? whole->original() : object)) == type;
}

// Whether a model can take it for what it stands for.
bool is_usable(py::handle object) {
  return !is_stand_in(object) || (StandIn::of(object) != nullptr && HeldEntries::of(object));
}

// The driver itself goes through a real dict, and looks its keys up in the held one.
void fetch_keys_of_real(py::handle left, py::handle right) {
  if (!is_stand_in(left)) StandIn::of(right)->prefetch(left);
  if (!is_stand_in(right)) StandIn::of(left)->prefetch(right);
}

py::object combine_entries(std::string_view operation, py::handle left, py::handle right) {
  const auto both = [&](std::string_view type) { return is_a(left, type) && is_a(right, type); };
  const bool adds = operation == "Add";
  const bool counts = (adds || operation == "Sub") && both("collections.Counter");
  if (!(counts || (adds && both("builtins.list"))) || !is_usable(left) || !is_usable(right)) {
    return {};
  }
  const std::string name =
      "what is made from " + StandIn::of(is_stand_in(left) ? left : right)->name();
  if (!counts) return gather_held("all_items", name, py::make_tuple(left, right));
  fetch_keys_of_real(left, right);
  return gather_held(adds ? "added_counts" : "subtracted_counts", name,
                     py::make_tuple(left, right, left.attr("items")(), right.attr("items")()));
}

py::object update_entries(py::handle left, py::handle right) {
  const auto is_dict = [](py::handle side) {
    return is_a(side, "builtins.dict") || is_a(side, "collections.defaultdict");
  };
  const bool counts = is_a(left, "collections.Counter");
  if (!(counts || is_dict(left)) || !(is_dict(right) || is_a(right, "collections.Counter")) ||
      !is_usable(left) || !is_usable(right)) {
    return {};
  }
  // An empty Counter takes the counts as they are.
  const char* model = counts && py::len(left) > 0 ? "with_counts" : "with_entries";
  const std::string name = stand_in_behind(is_stand_in(left) ? left : right)->name();
  // A copy would lack a Counter's own attributes.
  const bool copies = !is_stand_in(left);
  if (copies && (current_run().banned.contains(kUpdatedCopies) ||
                 py::len(py::getattr(left, "__dict__", py::dict())) > 0)) {
    return {};
  }
  if (!copies) fetch_keys_of_real(left, right);
  try {
    return gather_held(model, name, py::make_tuple(left, right.attr("items")(), copies));
  } catch (const py::error_already_set& error) {
    if (!copies || job_interrupted() || error.matches(PyExc_MemoryError)) throw;
    give_up_model(kUpdatedCopies);  // What was done before the exception is only in the copy.
  }
}

py::object extend_list(py::handle left, py::handle right) {
  const auto is_list = [](py::handle side) {
    return is_a(side, "builtins.list") && is_usable(side);
  };
  if (!is_list(left) || !is_list(right)) return {};
  const std::string name = stand_in_behind(is_stand_in(left) ? left : right)->name();
  return gather_held("with_items", name, py::make_tuple(left, right, !is_stand_in(left)));
}

}  // namespace

py::object operation_in_cluster(std::string_view operation, py::handle left, py::handle right) {
  const py::object result =
      operation == "Add" ? py::object() : set_operation(operation, left, right);
  return result ? result : combine_entries(operation, left, right);
}

py::object update_in_cluster(const Operator& operation, py::handle left, py::handle right) {
  // A real object's holders must be the variable and this call, since another takes its place.
  if (left.is(right) || (!is_stand_in(left) && left.ref_count() != 2)) return {};
  if (operation.name == kExtend) return extend_list(left, right);
  if (is_any_set(left)) return update_set(operation, left, right);
  return operation.name == kUpdate ? update_entries(left, right) : py::object();
}

HeldEntries::Ptr HeldEntries::of(py::handle object) {
  StandIn* const owner = stand_in_behind(object);
  if (owner == nullptr) return nullptr;
  owner->build();
  Ptr entries = std::dynamic_pointer_cast<HeldEntries>(owner->remote());
  if (entries && (owner->is_written() || !entries->is_intact())) {
    entries = entries->amended(owner->overlay(), owner->name());
    if (entries) owner->catch_up(entries);
  }
  if (!entries) return nullptr;
  if (entries->take_back()) owner->replace(entries);
  return entries;
}

py::object gather_held(const char* model, const std::string& name, const py::tuple& arguments,
                       bool is_ranked) {
  const py::object function = Models::get().helper(model);
  const Scoped held(current_run().holding, HoldingCall::of(function, py::str(name)));
  current_run().holding.is_ranked = is_ranked;
  return function(*arguments);
}

py::object item_in_cluster(py::handle stand_in, py::handle index) {
  if (!is_held_list(stand_in)) return {};
  if (py::object found = StandIn::of(stand_in)->subscript_lazily(index)) return found;
  if (!is_held_list(stand_in)) return {};
  if (PySlice_Check(index.ptr())) return slice_of(stand_in, index);
  // The original is empty.
  return PyLong_CheckExact(index.ptr()) ? StandIn::of(stand_in)->original()[index] : py::object();
}

py::object columns_in_cluster(py::handle rows, size_t width) {
  const HeldEntries::Ptr entries = is_held_list(rows) ? HeldEntries::of(rows) : nullptr;
  if (!entries || entries->size() == 0 || !entries->column(0, width)) return {};
  CW_PROBE("frontend.held_columns");
  py::tuple columns(width);
  for (size_t i = 0; i < width; ++i) {
    columns[i] =
        as_tuple(StandIn::make(py::list(), entries->column(i, width), "a column of zip()"));
  }
  return columns;
}

py::object method_in_cluster(py::handle stand_in, std::string_view name, const py::list& arguments,
                             const py::dict& keywords) {
  if (const StandIn* const dict = StandIn::of(stand_in); dict != nullptr && dict->has_groups() &&
                                                         name == Operation::kCopy &&
                                                         arguments.empty() && keywords.empty()) {
    return StandIn::of_groups(dict->original().attr("copy")(), dict->name());
  }
  if (!streams_entries(stand_in) || (is_a(stand_in, "collections.Counter") && library_is_patched()))
    return {};
  const StandIn& self = *StandIn::of(stand_in);
  if (name == Operation::kSort) {
    const auto options = arguments.empty() ? sort_options(keywords) : std::nullopt;
    return options && sort_in_place(stand_in, *options) ? py::object(py::none()) : py::object();
  }
  if (!keywords.empty() || arguments.size() > 1) return {};
  if (name == Operation::kMostCommon) {
    return most_common(stand_in, arguments.empty() ? py::none() : py::object(arguments[0]));
  }
  if (!arguments.empty()) return set_method(stand_in, name, arguments[0]);
  if (name == Operation::kCopy)
    return copy_into(self.original().attr("copy")(), stand_in, self.name());
  const HeldEntries::Ptr entries = name == Operation::kTotal ? HeldEntries::of(stand_in) : nullptr;
  if (!entries || !is_plain_type(entries->value_type())) return {};
  return Models::get().helper("add_up")(stand_in.attr("values")());
}

py::object call_in_cluster(const std::string& name, py::handle function, const py::list& arguments,
                           const py::dict& keywords, const std::string& result) {
  if (arguments.size() != 1) return {};
  const py::object source = arguments[0];
  PyObject* const receiver =
      PyCFunction_Check(function.ptr()) ? PyCFunction_GET_SELF(function.ptr()) : nullptr;
  if (receiver != nullptr && is_any_set(receiver) && is_stand_in(source) && keywords.empty()) {
    return set_method(receiver, function.attr("__name__").cast<std::string>(), source);
  }
  if (name == Operation::kSorted) {
    const auto options = sort_options(keywords);
    return options ? sort_anywhere(source, options->key, options->reverse, result) : py::object();
  }
  if (takes_ranks(name)) return statistic_by_rank(function, source, keywords);
  const StandIn* whole = StandIn::of(source);
  if (whole == nullptr || !keywords.empty()) return {};
  if (takes_summary(name))
    return reduce_by_summary(name, function,
                             in_any_order(source, Models::get().helper("SUMS").contains(name)));
  PyObject* const original = whole->original().ptr();
  const bool copies =
      PyList_Check(original)
          ? name == Operation::kList
          : name == Operation::kSet || (PyDict_Check(original) &&
                                        (name == Operation::kDict || name == Operation::kCounter));
  return copies ? copy_into(function(), source, result) : py::object();
}

py::object argument_for_model(const std::string& name, size_t index, py::handle stand_in,
                              bool has_key_function) {
  // These copy a dict or a set in their own ways.
  static const Names copiers = {"builtins.dict",
                                "builtins.set",
                                "builtins.frozenset",
                                "builtins.set.update",
                                "builtins.set.union",
                                "builtins.dict.update",
                                "collections.Counter",
                                "collections.OrderedDict",
                                "collections.Counter.update"};
  static const Names orderers = {"builtins.sorted", "builtins.min", "builtins.max",
                                 "heapq.nlargest", "heapq.nsmallest"};
  const StandIn* whole = StandIn::of(stand_in);
  const bool is_keyed = whole != nullptr && !PyList_Check(whole->original().ptr());
  const size_t iterable = reads_second_argument(name.substr(name.rfind('.') + 1)) ? 1 : 0;
  const bool loops = !name.empty() && !(is_keyed && copiers.contains(name)) &&
                     (name == Operation::kItertoolsChain || index == iterable);
  const StandIn* owner = stand_in_behind(stand_in);
  if (loops && owner != nullptr && owner->has_groups() &&
      (whole != nullptr || NativeType<StandInView>::of(stand_in.ptr()).part == EntryPart::kKeys)) {
    return owner->original().attr("keys")();
  }
  if (!loops || !streams_entries(stand_in)) return real_object(stand_in, "a call");
  return orderers.contains(name) && !has_key_function
             ? in_any_order_if_sortable(stand_in)
             : py::reinterpret_borrow<py::object>(stand_in);
}

}  // namespace chunkwise
