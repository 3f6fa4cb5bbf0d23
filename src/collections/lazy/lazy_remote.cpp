#include "collections/lazy/lazy_remote.h"

#include <algorithm>
#include <ranges>

#include "base/optimisation.h"
#include "collections/lazy/lookups.h"
#include "collections/lazy/sweep.h"
#include "frontend/hooks/models.h"
#include "frontend/hooks/table_object.h"
#include "frontend/remote/later_uses.h"
#include "frontend/remote/stand_in.h"
#include "frontend/scoped.h"

namespace chunkwise {

std::vector<LazyRemote::Ptr> LazyRemote::make_all(const Recipe::Ptr& recipe) {
  const auto lookups = std::make_shared<Lookups>(recipe);
  std::vector<Ptr> all;
  for (size_t index = 0; index < recipe->results().lazy.size(); ++index) {
    all.push_back(Ptr(new LazyRemote(recipe, index, lookups)));
  }
  return all;
}

LazyRemote::Ptr LazyRemote::of(py::handle object) {
  const StandIn* const owner = stand_in_behind(object);
  return owner != nullptr ? std::dynamic_pointer_cast<LazyRemote>(owner->remote()) : nullptr;
}

bool LazyRemote::stands_for(const StandIn& owner) const {
  return owner.remote().get() == this && !owner.is_written() && !has_lent_ && !recipe_->is_built();
}

HeldShape LazyRemote::shape(Definitions& definitions) {
  HeldShape shape = result().shape;
  for (const py::object& type : recipe_->definitions().classes) {
    const auto known = std::ranges::find_if(definitions.classes,
                                            [&](const py::object& each) { return each.is(type); });
    shape.classes.push_back(known != definitions.classes.end() ? known - definitions.classes.begin()
                                                               : definitions.add_class(type));
  }
  shape.key = renumber_classes(shape.key, shape.classes);
  shape.value = renumber_classes(shape.value, shape.classes);
  return shape;
}

const std::shared_ptr<Remote>& LazyRemote::built() const {
  recipe_->build();
  if (!built_) built_ = recipe_->take_built(index_);
  return built_;
}

void LazyRemote::build(StandIn& owner) {
  owner.adopt(built(), has_lent_);
}

bool LazyRemote::can_stream() const {
  return !recipe_->is_built() || built()->can_stream();
}

uint64_t LazyRemote::weight_of_entry() const {
  return recipe_->is_built()   ? built()->weight_of_entry()
         : result().is_mutable ? lookups_->weight_of_entry()
                               : 1;
}

uint64_t LazyRemote::least_work_for_pass() const {
  const bool seeks = !recipe_->is_built() && recipe_->results().is_separable;
  return seeks ? items_worth_building(recipe_->estimate()) : 0;
}

uint64_t LazyRemote::rough_size() {
  const Estimate& estimate = recipe_->estimate();
  return recipe_->is_built() ? built()->rough_size() : estimate.rows.value_or(estimate.records);
}

bool LazyRemote::has_lookups() const {
  return !recipe_->is_built() && !result().is_list() && lookups_->are_possible();
}

std::optional<std::vector<py::object>> LazyRemote::fetch(std::span<const py::object> keys) {
  if (result().is_list()) return fetch_items(keys);
  const py::object found = has_lookups() ? lookups_->entries_at(keys, result()) : py::object();
  if (!found) return std::nullopt;
  std::vector<py::object> values;
  for (const py::object& key : keys) {
    PyObject* const value = PyDict_Check(found.ptr()) ? PyDict_GetItem(found.ptr(), key.ptr())
                            : found.contains(key)     ? Py_True
                                                      : nullptr;
    has_lent_ |= value != nullptr && result().is_mutable;
    values.push_back(py::reinterpret_borrow<py::object>(value));
  }
  return values;
}

template <class... More>
py::object LazyRemote::sweep_with(const char* model, More... more) {
  const Scoped chosen(has_chosen_sweep_, true);
  py::object empty = result().is_list()  ? py::object(py::list())
                     : result().is_set() ? py::object(py::set())
                                         : py::dict();
  const py::object view = NativeType<StandInView>::make(
      {StandIn::make(std::move(empty), shared_from_this(), recipe_->name_of(index_)),
       EntryPart::kKeys, !result().is_list()});
  try {
    return Models::get().helper(model)(view, more...);
  } catch (const py::error_already_set& error) {
    // CPython would have needed no frame for this.
    if (error.matches(PyExc_RecursionError)) recipe_->give_up();
    throw;
  }
}

// A pass that counts the items finds those that are near one another.
std::optional<std::vector<py::object>> LazyRemote::fetch_items(
    std::span<const py::object> indexes) {
  const auto number = [](const py::object& index) { return index.cast<uint64_t>(); };
  const auto [first, last] = std::ranges::minmax(std::views::transform(indexes, number));
  if (result().is_mutable || last - first > JobTable::longest_built_list ||
      !should_sweep(1 + count_later_uses())) {
    return std::nullopt;
  }
  const py::list window = sweep_with("gather_every", first, last + 1, 1);
  std::vector<py::object> items;
  for (const py::object& index : indexes) {
    items.emplace_back(window[number(index) - first]);
  }
  return items;
}

int LazyRemote::count_later_uses(const Nest& reader) const {
  const auto is_built_with_it = [&](const Remote& entries) {
    const auto* const lazy = dynamic_cast<const LazyRemote*>(&entries);
    return lazy == this ||
           (lazy != nullptr && lazy->recipe_ == recipe_ && recipe_->estimate().is_regrouped);
  };
  return chunkwise::count_later_uses(is_built_with_it, reader);
}

bool LazyRemote::should_sweep(int later_uses) {
  if (recipe_->is_built() || !recipe_->can_sweep()) return false;
  if (has_chosen_sweep_) return true;
  const Choice choice = choose_for_sweep(recipe_->estimate(), later_uses, recipe_->spent());
  if (recipe_->estimate().rows) recipe_->explain(result(), "computed for each reader", choice);
  const Way way = choice.way;
  if (way != Way::kBuildIfSmall) return way == Way::kRunDemand && CW_OPTIMISE("lazy_sweeps");
  recipe_->build_if_small();
  return should_sweep(later_uses);
}

std::shared_ptr<Remote> LazyRemote::sorted(const StandIn& owner, bool is_paired, bool is_reversed) {
  if (!stands_for(owner) || !result().is_list() || result().is_mutable ||
      recipe_->results().lazy.size() > 1 || !should_sweep(count_later_uses())) {
    return nullptr;
  }
  return recipe_->build_sorted(is_paired, is_reversed);
}

std::optional<uint64_t> LazyRemote::size() {
  if (recipe_->is_built()) return std::nullopt;
  recipe_->require_fresh();
  // A list's length is often asked on the way to its items.
  if (!size_ && !has_lent_ && should_sweep(std::max<int>(result().is_list(), count_later_uses()))) {
    size_ = sweep_with("length").cast<uint64_t>();
  }
  return size_;
}

std::unique_ptr<RecordStream> LazyRemote::open(const StandInView& view) {
  StandIn& owner = *StandIn::of(view.owner);
  if (stands_for(owner) && (view.any_order || !result().is_set())) {
    return open_sweep(shared_from_this(), view);
  }
  build(owner);
  return built()->open(view);
}

}  // namespace chunkwise
