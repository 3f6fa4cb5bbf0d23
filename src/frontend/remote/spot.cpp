#include "frontend/remote/spot.h"

#include <algorithm>

#include "cpython/convert.h"
#include "cpython/objects.h"
#include "frontend/hooks/table_object.h"
#include "frontend/remote/attributes.h"
#include "frontend/remote/holders.h"
#include "frontend/remote/stand_in.h"

namespace chunkwise {
namespace {

// The order of what is added to it depends on what it once had.
bool is_emptied_set(PyObject* object) {
  const auto* set = reinterpret_cast<PySetObject*>(object);
  return set->used == 0 && (set->fill > 0 || set->mask >= PySet_MINSIZE || set->finger > 0);
}

bool can_be_remote(py::handle object) {
  static const py::handle counter = for_ever(library_object("collections.Counter"));
  static const py::handle default_dict = for_ever(library_object("collections.defaultdict"));
  PyObject* const raw = object.ptr();
  const py::handle type = py::type::handle_of(object);
  return PyDict_CheckExact(raw) || (PySet_CheckExact(raw) && !is_emptied_set(raw)) ||
         PyList_CheckExact(raw) || (type.is(counter) && py::len(object.attr("__dict__")) == 0) ||
         type.is(default_dict) || StandIn::of(object) != nullptr;
}

// A holder, as the flow knows it.
struct Holder {
  std::optional<SourceVariable> variable;  // None if no flow accounts for it,
  bool is_result = false;                  // as for a model's result.
};

using Holders = std::map<Place, Holder>;

// Looks at the attributes of an object of the job's, and at those of the objects in them.
void add_attributes(py::handle owner, py::handle object, int depth, Holders& holders) {
  if (!owner || !PyType_HasFeature(Py_TYPE(owner.ptr()), Py_TPFLAGS_HEAPTYPE)) return;
  for (const auto& [name, value] : stored_attributes(owner)) {
    if (value.is(object) && may_have_stand_in(owner, name))
      holders.emplace(Place::attribute(owner, name), Holder{SourceVariable::attribute(name)});
    if (depth > 1) add_attributes(value, object, depth - 1, holders);
  }
}

Holders holders_on_stack(py::handle object) {
  const TableRun& run = current_run();
  Holders holders;
  std::vector<Place> others;
  for (py::object frame = running_frame(); frame; frame = caller_of(frame)) {
    const Node* const home = run.source.home_of(frame);
    for (const auto& [name, place] : Place::all_in(frame)) {
      if (!place.get().is(object)) {
        others.push_back(place);
      } else if (home != nullptr) {
        holders.emplace(place, Holder{run.source.flow().variables().local(*home, name)});
      } else {
        const bool is_result = run.holding.code.is(frame.attr("f_code")) &&
                               run.holding.caller.is(frame.attr("f_back")) &&
                               (name == "items" || name == "entries" || name == "counts");
        holders.emplace(place, Holder{.is_result = is_result});
      }
    }
  }
  constexpr int kDeepestOwner = 3;
  for (const Place& place : others) {
    if (object.ref_count() <= std::ssize(holders) + 1) break;
    add_attributes(place.get(), object, kDeepestOwner, holders);
  }
  return holders;
}

Holder holder_off_stack(const Place& place, const std::string& name) {
  if (place.is_fixed() || place.is_slot()) return {};
  if (place.is_cell()) return {SourceVariable::shared(name)};
  if (!place.owner()) return {SourceVariable::global(name)};
  if (!may_have_stand_in(place.owner(), place.name())) return {};
  return {SourceVariable::attribute(place.name())};
}

// A model's result goes to the job's call, whose hook names the variable that it seems to be for.
Uses uses_of_result() {
  const TableRun& run = current_run();
  const CollectionFlow& flow = run.source.flow();
  const py::object& caller = run.holding.caller;
  if (const Node* home = caller.is_none() ? nullptr : run.source.home_of(caller)) {
    const SourceVariable variable = flow.variables().local(*home, run.holding.name);
    if (flow.marks_of(variable) != 0) return {.guessed = flow.uses_of(variable).guessed};
  }
  Uses unknown;
  unknown.guessed.expect(Use::kWhole);
  return unknown;
}

}  // namespace

std::optional<StandInSpot> StandInSpot::find(const Place& place, const std::string& name) {
  const TableRun& run = current_run();
  const py::object object = place.get();
  if (!object || !can_be_remote(object) || run.banned.contains(kStandIns) || run.rare_feature)
    return std::nullopt;
  Holders holders = holders_on_stack(object);
  if (!holders.contains(place)) holders.emplace(place, holder_off_stack(place, name));
  if (object.ref_count() != std::ssize(holders) + 1) return std::nullopt;

  StandInSpot spot;
  spot.name_ = name;
  for (const auto& [held_at, holder] : holders) {
    spot.holders_.push_back(held_at);
    const Marks marks = holder.variable ? run.source.flow().marks_of(*holder.variable) : 0;
    if (marks == 0 && !holder.is_result) return std::nullopt;
    spot.add(holder.is_result ? uses_of_result() : run.source.flow().uses_of(*holder.variable));
    spot.depth_ = std::min(spot.depth_, depth_of(marks));
    if (!holder.is_result) continue;
    spot.name_ = run.holding.name;
    spot.seems_ranked_ |= run.holding.is_ranked;
  }
  return spot;
}

void StandInSpot::add(const Uses& uses) {
  uses_.proved.join(uses.proved);
  uses_.guessed.join(uses.guessed);
  seems_ranked_ |= uses.guessed.seems(Use::kSort) && uses.guessed.seems(Use::kIndex);
}

py::object StandInSpot::install(std::shared_ptr<Remote> remote) const {
  py::object object = holders_.front().get();
  if (StandIn* present = StandIn::of(object)) {
    present->replace(std::move(remote));
    return object;
  }
  object.attr("clear")();
  return put(StandIn::make(object, std::move(remote), name_));
}

py::object StandInSpot::install_groups() const {
  return put(StandIn::of_groups(holders_.front().get(), name_));
}

py::object StandInSpot::put(py::object stand_in) const {
  for (const Place& holder : holders_) {
    CW_CHECK(!holder.owner() || guard_attributes(py::type::handle_of(holder.owner())));
    holder.set(stand_in);
  }
  return stand_in;
}

}  // namespace chunkwise
