#include "collections/held/held_loop.h"

#include <algorithm>

#include "analysis/infer/inference.h"
#include "base/probe.h"
#include "collections/held/arrange.h"
#include "collections/held/census.h"
#include "collections/hot/hot_key.h"
#include "frontend/remote/stand_in.h"
#include "frontend/text_of.h"
#include "frontend/uses/liveness.h"
#include "program/operations.h"
#include "transform/normalize/normalize.h"
#include "transform/sides.h"
#include "transform/survey.h"

namespace chunkwise {
namespace {

constexpr const char* kSharedElements = "a loop that changes or keeps elements which the job has";

constexpr const char* kUsesItsItems = "the loop changes or looks at what it goes through";

py::object object_at(const void* address) {
  return py::reinterpret_borrow<py::object>(static_cast<PyObject*>(const_cast<void*>(address)));
}

bool holds_mutable_inside(const Value& value) {
  return std::ranges::any_of(value.items(), [](const Value& item) {
    return item.kind() > Kind::kTuple || holds_mutable_inside(item);
  });
}

bool holds_records(const HeldRemote& remote) {
  const auto is_record = [](const Shape& shape) { return shape.kind == Kind::kRecord; };
  return has_shape(remote.key_type(), is_record) || has_shape(remote.value_type(), is_record);
}

// For the end of a pass, whose result takes the place of the entries that it began with.
StandIn& still_held(py::handle stand_in) {
  StandIn& state = NativeType<StandIn>::of(stand_in.ptr());
  if (!state.remote()) give_up_holding(state.name(), "it is used whole during a pass over it");
  return state;
}

// None if it is not plain data.
std::optional<std::vector<const void*>> mutables_in(py::handle object, Definitions& definitions) {
  std::vector<const void*> mutables;
  try {
    to_value(object, definitions, &mutables);
  } catch (const NotPlainData&) {
    return std::nullopt;
  }
  return mutables;
}

}  // namespace

EntrySource HeldSource::for_lowering() const {
  const auto shape = [held = rows.held](Definitions& definitions) {
    return shape_of(*held, definitions);
  };
  return {owner, part, shape, write_back};
}

HeldLoop::HeldLoop(const StreamContext& context, const Nest& nest, LiveLoop& loop,
                   HeldSource* source)
    : context_(context), nest_(nest), loop_(loop), source_(source) {}

bool HeldLoop::prepare() {
  if (source_ != nullptr && StandIn::of(source_->owner)->remote() != source_->remote) {
    give_up_holding(StandIn::of(source_->owner)->name(), "it is changed during a loop over it");
  }
  std::vector<VariableIndex> unusable;
  std::vector<VariableIndex> tiny;
  for (const auto& [index, stand_in] : loop_.stand_ins) {
    // A pass over a second table would take the job's records for that table's.
    if (loop_.lowered.facts[index].held &&
        (context_.home == nullptr || !holds_records(*HeldRemote::of(stand_in)))) {
      origins_.push_back({stand_in, HeldRemote::of(stand_in), index});
      loop_.lowered.facts[index].held->sending = origins_.back().remote->sending(source_weight());
      if (source_ == nullptr && origins_.back().remote->is_tiny()) tiny.push_back(index);
    } else {
      unusable.push_back(index);
    }
  }
  if (fill(unusable, "a pass, after the driver's own use of it")) return true;
  if (is_optional()) guard_container();
  if (fill(tiny, "a pass, whose pieces can all have a copy")) return true;
  if (source_ != nullptr) origins_.push_back({source_->owner, source_->remote});
  if (origins_.empty()) return false;
  trace_elements();
  if (!obstacle_.empty() && expect_no_insertions()) trace_elements();
  if (!obstacle_.empty()) return false;
  if (std::ranges::any_of(origins_, [&](const Origin& origin) { return settle(origin); })) {
    return true;
  }
  if (source_ == nullptr) return false;
  const bool writes_back =
      loop_.sets_entries || (origins_.back().changed && is_wanted_afterwards());
  // The new version would have only the entries that this pass reads.
  if ((writes_back || source_->write_back) && !source_->is_whole) {
    give_up_holding(StandIn::of(source_->owner)->name(),
                    "a loop that changes it starts in its middle");
  }
  return writes_back && !std::exchange(source_->write_back, true);
}

// The table's is that of the longest pass over it so far.
uint64_t HeldLoop::source_weight() const {
  if (source_ != nullptr) return source_->remote->weight();
  uint64_t records = 0;
  for (const PassReceipt& receipt : context_.receipts) {
    if (receipt.source.empty()) records = std::max(records, receipt.records);
  }
  return records;
}

// The loop may not change what it goes through, but for appending to a queue.
void HeldLoop::guard_container() {
  DriversItems& own = *source_->own;
  LoweredLoop& lowered = loop_.lowered;
  lowered.is_of_drivers_items = true;
  const analysis::Survey survey(lowered);
  const auto& [loop, inference] = survey;
  for (VariableIndex index = 0; index < loop_.places.size(); ++index) {
    VariableFacts& facts = lowered.facts[index];
    const py::object object = loop_.places[index].get();
    if (!own.is_queue && !survey.changes_object_in(index)) continue;
    const bool is_it = object.is(own.container);
    if (!is_it && holds_mutable_inside(facts.value)) {
      const auto inside = mutables_in(object, loop_.definitions);
      if (!inside || std::ranges::count(*inside, own.container.ptr()) > 0)
        throw LeftToDriver{kUsesItsItems};
    }
    if (!is_it) continue;
    const auto uses = uses_of(loop, inference, index);
    const auto appends = [](const analysis::Use& use) { return use.calls({Operation::kAppend}); };
    if (!own.is_queue || queue_ || !uses || !std::ranges::all_of(*uses, appends)) {
      throw LeftToDriver{kUsesItsItems};
    }
    queue_ = index;
    loop_.places[index] = Place::fixed(own.appends);
    facts = {.value = Value::of_items(Kind::kList, {}), .elements_escape = false, .may_hold = true};
  }
}

// A loop that compares a dict's entries with one another has usually tested for the keys that it
// looks up in their own defaultdicts, as in `a in flow[b] and flow[b][a]`.
bool HeldLoop::expect_no_insertions() {
  if (loop_.entry_value == kNoRegister) return false;
  const analysis::Survey survey(loop_.lowered);
  const auto& [loop, inference] = survey;
  analysis::IndexSet held = inference.heap.reach(inference.registers[loop_.entry_value]);
  for (const Origin& origin : origins_) {
    if (origin.variable && origin.stand_in.is(source_->owner)) {
      held.merge(inference.reach[*origin.variable]);
    }
  }
  analysis::IndexSet results;
  for_each_instruction(loop.body().body, [&](const Instruction& lookup) {
    const analysis::Behaviour& behaviour = inference.of(lookup);
    if (lookup.op == Op::kGetItem && lookup.result != kNoRegister &&
        behaviour.filled.intersects(held) &&
        (behaviour.arguments[0].kinds & ~analysis::kNone) == 0 &&
        (inference.heap.object_kinds(behaviour.arguments[0].objects) & ~analysis::kDicts) == 0 &&
        analysis::sole_definitions(loop.body())[lookup.result] == &lookup) {
      results.insert(lookup.result);
    }
  });
  Function& body = loop_.lowered.program.functions[loop_.lowered.program.body];
  analysis::rewrite(body, body.body, [&](const Instruction& lookup, analysis::Builder& out) {
    if (lookup.op != Op::kGetItem || lookup.result == kNoRegister ||
        !results.contains(lookup.result))
      return false;
    return analysis::look_up_or_stop(lookup, out), true;
  });
  return !results.empty();
}

void HeldLoop::trace_elements() {
  obstacle_.clear();
  const analysis::Survey survey(loop_.lowered, analysis::Survey::kPieces);
  const analysis::Inference& inference = survey.inference;
  const analysis::Heap& heap = inference.heap;
  for (Origin& origin : origins_) {
    origin.receivers.clear();
    analysis::Abstract values;
    if (origin.variable) {
      values = heap.item(inference.variables[*origin.variable], nullptr);
    } else if (loop_.entry_value != kNoRegister) {
      values = inference.registers[loop_.entry_value];
    }
    const analysis::IndexSet elements = heap.mutable_reach(values);
    origin.changed = elements.intersects(inference.mutated);
    for (VariableIndex index = 0; index < inference.variables.size(); ++index) {
      if (index != origin.variable && loop_.lowered.facts[index].used_after &&
          elements.intersects(inference.reach[index])) {
        origin.receivers.push_back(index);
      }
    }
  }
  if (source_ == nullptr) return;
  for (const Origin& origin : origins_) {
    if (!origin.variable || !origin.stand_in.is(source_->owner)) continue;
    const bool changes = survey.changes_object_in(*origin.variable);
    if (changes || origins_.back().changed || loop_.sets_entries) {
      obstacle_ = fmt::format("`{}` is changed while other entries of it are read",
                              StandIn::of(source_->owner)->name());
    }
  }
}

// Sees to it that the loop's use of the elements cannot be noticed through other copies of them.
bool HeldLoop::settle(const Origin& origin) {
  const Kinship& kin = origin.remote->kin();
  if (kin.empty() || (!origin.changed && origin.receivers.empty())) return false;
  if (origin.changed) kin.require_no_repeats();
  const bool met_twice = std::ranges::any_of(origins_, [&](const Origin& other) {
    return &other != &origin && kin.overlaps(other.remote->kin()) &&
           (origin.changed || !other.receivers.empty());
  });
  if (!met_twice && !kin.has_loans()) {
    for (const VariableIndex receiver : origin.receivers) {
      const auto mutables = mutables_in(loop_.places[receiver].get(), loop_.definitions);
      for (const void* address : mutables.value_or(std::vector<const void*>())) {
        old_objects_[address] = object_at(address);
      }
    }
    return false;
  }
  if (is_optional()) throw LeftToDriver{std::string("it is ") + kSharedElements};
  if (!kin.lends_only_through(origin.remote->outlet())) kin.give_up();
  StandIn::of(origin.stand_in)->fill(kSharedElements);
  return true;
}

// A guess: if it is wrongly false, the job starts again when it reads the elements.
bool HeldLoop::is_wanted_afterwards() const {
  if (source_->remote->kin().is_shared()) return false;
  const NestedLoop& outermost = nest_.back();
  const Node& function = outermost.loop->enclosing_scope();
  for (const auto& [name, place] : Place::all_in(outermost.frame)) {
    if (!place.get().is(source_->owner)) continue;
    bool wanted = count_bindings(function, name) == 0 || function.scope->escaping.contains(name);
    for (const Node* statement : function.list("body")) {
      for_each_use_after(*statement, *outermost.loop, name, [&](const Node& use) {
        wanted |= use.role != "args" || !use.parent->at("func").is_name("len");
      });
    }
    return wanted;
  }
  return true;
}

bool HeldLoop::fill_variables(const std::string& why) {
  std::vector<VariableIndex> others;
  for (const auto& [index, stand_in] : loop_.stand_ins) {
    if (source_ == nullptr || !stand_in.is(source_->owner)) others.push_back(index);
  }
  return fill(others, why);
}

bool HeldLoop::fill(std::span<const VariableIndex> variables, const std::string& why) {
  if (is_optional() && !variables.empty()) {
    throw LeftToDriver{fmt::format("`{}` would have to come there for {}",
                                   loop_.lowered.program.variables[variables[0]].name, why)};
  }
  for (const VariableIndex index : variables) {
    real_object(loop_.stand_ins.at(index), why);
  }
  return !variables.empty();
}

Holding HeldLoop::holding() const {
  Holding holding{.job = &context_.table,
                  .takes_open_items = true,
                  .known = &context_.known,
                  .stream = &context_,
                  .split_hot_key = split_hot_key};
  for (const Origin& origin : origins_) {
    if (origin.variable) holding.variables[*origin.variable] = origin.remote->whole();
  }
  return holding;
}

void HeldLoop::commit(const PassResult& result) {
  if (result.stop && source_ != nullptr && (source_->write_back || origins_.back().changed)) {
    give_up_holding(still_held(source_->owner).name(), "a loop that changes it was left early");
  }
  const Holding before = holding();
  std::map<VariableIndex, Kinship> kin;
  for (Origin& origin : origins_) {
    commit_elements(origin, result, kin);
  }
  for (const auto& [index, left] : result.held) {
    const auto old = before.variables.find(index);
    if (index == loop_.new_entries ||
        (old != before.variables.end() && old->second == left.whole())) {
      continue;
    }
    if (index == queue_) {
      const std::string& name = still_held(source_->owner).name();
      CW_CHECK(left.whole());  // The loop only appends to it.
      source_->own->held_appends = HeldRemote::make(context_, left.whole(), name, kin[index]);
      continue;
    }
    left.commit([&](const HeldCollection::Ptr& held) -> StandIn& {
      return install(index, held, old != before.variables.end(), kin[index]);
    });
  }
  commit_groups(result, kin);
  if (loop_.new_entries) write_back(result, kin[*loop_.new_entries]);
}

StandIn& HeldLoop::install(VariableIndex variable, const HeldCollection::Ptr& held, bool was_held,
                           const Kinship& kin) {
  StandIn* const changed = was_held ? &still_held(loop_.stand_ins.at(variable)) : nullptr;
  const std::string name = was_held ? changed->name() : loop_.spots.at(variable).name();
  const HeldRemote::Ptr remote = HeldRemote::make(context_, held, name, kin);
  note_collection(name, fmt::format("stays in the cluster, with {} entries", held->size()));
  CW_PROBE("driver.held");
  if (!was_held) return *StandIn::of(loop_.spots.at(variable).install(remote));
  remote->succeed(static_cast<const HeldRemote&>(*changed->remote()), name);
  changed->replace(remote);
  return *changed;
}

void HeldLoop::commit_groups(const PassResult& result, std::map<VariableIndex, Kinship>& kin) {
  std::set<VariableIndex> dicts;
  std::shared_ptr<SetFamily> family;
  size_t place = 0;  // In that.
  for (const auto& [variable, keys, held, is_in_family] : result.groups) {
    if (is_in_family && (!family || ++place == family->sets())) {
      family = family_of(context_, held,
                         std::ranges::count(result.groups, held, &PassResult::Group::held));
      place = 0;
    }
    std::string name = loop_.spots.at(variable).name();
    py::object dict = loop_.places[variable].get();
    for (size_t level = 0; level < keys.size(); ++level) {
      const py::object key = keys[level];
      name += fmt::format("[{}]", text_of(py::repr(key)));
      py::object value = dict[key];
      if (level + 1 == keys.size()) {
        dict[key] =
            StandIn::make(value,
                          is_in_family ? set_in_family(family, place)
                                       : HeldRemote::make(context_, held, name, kin[variable]),
                          name);
      } else if (const StandIn* inner = StandIn::of(value)) {
        dict = py::reinterpret_borrow<py::object>(inner->original());
      } else {
        dict[key] = StandIn::of_groups(value, name);
        dict = std::move(value);
      }
    }
    note_collection(name, is_in_family
                              ? "stays in the cluster, in one table with the other sets"
                              : fmt::format("stays in the cluster, with {} entries", held->size()));
    dicts.insert(variable);
  }
  for (const VariableIndex variable : dicts) {
    loop_.spots.at(variable).install_groups();
  }
}

// Passes an origin's kinship on to the variables that have its elements now.
void HeldLoop::commit_elements(Origin& origin, const PassResult& result,
                               std::map<VariableIndex, Kinship>& kin) {
  Kinship family = origin.remote->kin();
  if (family.empty()) return;
  if (!family.is_intact(0)) family.give_up();
  if (origin.changed) {
    family.outdate();
    family = Kinship(still_held(origin.stand_in).name(), context_.records);
  }
  if (origin.variable) kin[*origin.variable].add(family);
  const Kinship::Outlet outlet = Kinship::new_outlet();
  for (const VariableIndex receiver : origin.receivers) {
    kin[receiver].add(family);
    if (!result.held.contains(receiver)) lend_new_objects(family, receiver, outlet);
  }
}

void HeldLoop::lend_new_objects(Kinship& kin, VariableIndex receiver, Kinship::Outlet outlet) {
  const auto mutables = mutables_in(loop_.places[receiver].get(), loop_.definitions);
  if (!mutables) return kin.lend_unwatched(outlet);
  for (const void* address : *mutables) {
    if (!old_objects_.contains(address)) kin.lend_in_passing(outlet, object_at(address));
  }
}

void HeldLoop::write_back(const PassResult& result, const Kinship& kin) {
  CW_PROBE("driver.held_written_back");
  StandIn& owner = still_held(source_->owner);
  const VariableIndex index = *loop_.new_entries;
  const py::handle original = owner.original();
  if (const auto left = result.held.find(index); left != result.held.end()) {
    left->second.commit([&](const HeldCollection::Ptr& held) -> StandIn& {
      owner.replace(HeldRemote::make(context_, retyped(*held, original), owner.name(), kin));
      return owner;
    });
  } else {
    owner.replace(nullptr);
    const py::object entries = loop_.places[index].get();
    checked(PyList_Check(original.ptr()) ? PyList_SetSlice(original.ptr(), 0, 0, entries.ptr())
                                         : PyDict_Update(original.ptr(), entries.ptr()));
  }
  CW_CHECK(py::len(source_->owner) == source_->remote->size());
}

}  // namespace chunkwise
