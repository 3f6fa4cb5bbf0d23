#include "frontend/remote/stand_in.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "base/error.h"
#include "base/probe.h"
#include "base/size_cap.h"
#include "cpython/objects.h"
#include "cpython/set_clone.h"
#include "frontend/hooks/table_object.h"
#include "frontend/lower/lower.h"
#include "frontend/memory_alarm.h"
#include "frontend/remote/attributes.h"

namespace chunkwise {
namespace {

// So that a few lookups never bring a whole collection over.
constexpr uint64_t kFreeTrips = 8;

// Looking at this many items for a guess takes as long as filling one entry.
constexpr uint64_t kSearchedPerEntry = 2;

py::handle absent() {
  static const py::handle mark = for_ever(py::list());
  return mark;
}

py::object borrowed(py::handle object) {
  return py::reinterpret_borrow<py::object>(object);
}

}  // namespace

py::object StandIn::make(py::object original, std::shared_ptr<Remote> remote, std::string name) {
  py::object object = NativeType<StandIn>::make({std::move(original), std::move(name)});
  StandIn& self = NativeType<StandIn>::of(object.ptr());
  self.object_ = object;
  self.remote_ = std::move(remote);
  current_run().stand_ins.insert(&self);
  return object;
}

py::object StandIn::of_groups(py::object groups, std::string name) {
  py::object object = make(std::move(groups), nullptr, std::move(name));
  NativeType<StandIn>::of(object.ptr()).has_groups_ = true;
  return object;
}

StandIn* StandIn::of(py::handle object) {
  if (!object || !NativeType<StandIn>::is(object.ptr())) return nullptr;
  StandIn& self = NativeType<StandIn>::of(object.ptr());
  return self.is_filled() ? nullptr : &self;
}

StandIn::~StandIn() {
  if (TableRun* run = running()) run->stand_ins.erase(this);
}

py::handle StandIn::fill(std::string_view why, std::string_view advice) {
  if (std::exchange(has_groups_, false)) {
    for (auto [key, group] : py::reinterpret_borrow<py::dict>(original_)) {
      checked(PyDict_SetItem(original_.ptr(), key.ptr(), real_object(group, why).ptr()));
    }
  }
  if (!remote_) return original_;
  require_all_keys();
  build();
  const bool is_far = !remote_->is_in_driver();
  if (is_far) CW_PROBE("frontend.stand_in_filled");
  const MemoryUse use(must_be_brought(name_, why, advice));
  try {
    original_ = std::shared_ptr(remote_)->fill(original_);
    apply_overlay();
  } catch (const std::bad_alloc&) {
    throw use.error();
  } catch (const py::error_already_set& error) {
    if (error.matches(PyExc_MemoryError)) throw use.error();
    if (job_interrupted()) throw;
    // Half of it is there, and the job would not have raised here.
    give_up_holding(name_, "bringing it to the driver raised an exception");
  }
  if (is_far) note_collection(name_, fmt::format("is brought to the driver for {}", why));
  replace(nullptr);
  return original_;
}

bool StandIn::build() {
  if (!remote_ || !remote_->is_lazy()) return false;
  std::shared_ptr(remote_)->build(*this);
  return true;
}

void StandIn::adopt(std::shared_ptr<Remote> built, bool has_lent) {
  remote_ = std::move(built);
  trips_ = spent_ = 0;
  for (auto [key, value] : has_lent ? known_ : py::dict()) {
    if (!value.is(absent())) written_.add(key);
  }
}

void StandIn::apply_overlay() {
  PyObject* const raw = original_.ptr();
  if (PySet_Check(raw)) return replay_arrivals({.arrivals = arrivals_, .merges = merges_}, raw);
  for (const auto& [key, came] : arrivals_) {
    checked(PyList_Check(raw) ? PyList_Append(raw, Py_None)
            : came            ? PyDict_SetItem(raw, key.ptr(), Py_None)
                              : PyDict_DelItem(raw, key.ptr()));
  }
  for (auto [key, value] : known_) {
    if (!value.is(absent())) original_[key] = value;
  }
}

Overlay StandIn::overlay() const {
  Overlay overlay{.arrivals = arrivals_, .merges = merges_};
  const auto value_at = [&](py::handle key) {
    const py::object value = known_[key];
    return value.is(absent()) ? py::object() : value;
  };
  py::set moved;
  for (const auto& [key, came] : std::views::reverse(arrivals_)) {
    if (moved.contains(key)) continue;
    moved.add(key);
    overlay.written.push_back({key, value_at(key), came});
  }
  std::ranges::reverse(overlay.written);
  for (auto [key, value] : known_) {
    if (value.is(absent()) || moved.contains(key)) continue;
    (written_.contains(key) ? overlay.written : overlay.given)
        .push_back({borrowed(key), borrowed(value)});
  }
  return overlay;
}

void StandIn::catch_up(std::shared_ptr<Remote> remote) {
  remote_ = std::move(remote);
  arrivals_.clear();
  merges_.clear();
  growth_ = 0;
  written_.clear();
}

void StandIn::replace(std::shared_ptr<Remote> remote) {
  // What it lets go of may be all that holds it, as a recipe does through a function's cell.
  const py::object alive = borrowed(object_);
  catch_up(std::move(remote));
  if (!remote_) has_same_defaults_ = nullptr;
  known_.clear();
  ahead_ = {};
  trips_ = spent_ = 0;
}

std::optional<py::object> StandIn::find(py::handle key) {
  if (!remote_) return std::nullopt;
  // Another key could equal anything, and could count how often it is hashed.
  if (!is_plain_key(key)) {
    fill(fmt::format("a lookup of a {}", Py_TYPE(key.ptr())->tp_name));
    return std::nullopt;
  }
  ahead_.count_lookup(key);
  PyObject* value = PyDict_GetItemWithError(known_.ptr(), key.ptr());
  if (value == nullptr) {
    if (PyErr_Occurred() != nullptr) throw py::error_already_set();
    const bool fetched =
        fetch(PyList_Check(original_.ptr()) ? ahead_.indexes_near(key, *remote_->size(), known_)
                                            : ahead_.keys_like(key, known_));
    if (!fetched) return std::nullopt;
    value = PyDict_GetItem(known_.ptr(), key.ptr());
  }
  if (value != absent().ptr()) return borrowed(value);
  require_same_defaults();
  return py::object();
}

void StandIn::note_lack_of_keys(std::function<bool()> is_unchanged) {
  if (!has_same_defaults_) has_same_defaults_ = std::move(is_unchanged);
}

void StandIn::require_all_keys() const {
  if (has_same_defaults_) give_up_model(kUnseenKeys);
}

void StandIn::require_same_defaults() const {
  const UnguardedReads own;
  if (has_same_defaults_ && !has_same_defaults_()) give_up_model(kUnseenKeys);
}

std::vector<py::object> StandIn::unknown_among(py::handle keys) const {
  std::vector<py::object> unknown;
  for (py::handle key : py::set(borrowed(keys))) {
    if (is_plain_key(key) && !known_.contains(key)) unknown.push_back(borrowed(key));
  }
  return unknown;
}

void StandIn::prefetch(py::handle keys) {
  const std::vector<py::object> unknown = unknown_among(keys);
  if (remote_ && !unknown.empty()) fetch(unknown);
}

bool StandIn::prefetch_lazily(py::handle keys) {
  const std::vector<py::object> unknown = unknown_among(keys);
  return unknown.empty() || ask_for(unknown);
}

// Fetches are paid for until they have cost what filling would have: at most twice the best.
bool StandIn::fetch(std::span<const py::object> keys) {
  spent_ += Remote::kTripCost + (2 + remote_->weight_of_entry()) * keys.size() +
            ahead_.take_effort() / kSearchedPerEntry;
  const bool worthwhile = ++trips_ <= kFreeTrips || spent_ < remote_->fill_cost();
  if (worthwhile && ask_for(keys)) return true;
  if (build()) return fetch(keys);
  fill("the lookups that the driver makes");
  return false;
}

bool StandIn::ask_for(std::span<const py::object> keys) {
  const auto values = std::shared_ptr(remote_)->fetch(keys);
  if (!values) return false;
  CW_PROBE("frontend.stand_in_fetch");
  for (size_t i = 0; i < keys.size(); ++i) {
    known_[keys[i]] = (*values)[i] ? py::handle((*values)[i]) : absent();
  }
  return true;
}

// A few such passes cost as much as filling would.
bool StandIn::is_worth_rewriting() {
  constexpr uint64_t kFreeRewrites = 4;
  return ++rewrites_ <= kFreeRewrites || !remote_;
}

bool StandIn::merge(py::handle members, bool adds, binaryfunc apply) {
  constexpr SizeCap kMostKnown{50'000};
  if (py::len(known_) + py::len(members) > kMostKnown ||
      !std::all_of(members.begin(), members.end(), is_plain_key)) {
    return false;
  }
  prefetch(members);
  if (!remote_) return false;
  CW_PROBE("frontend.held_set_merged");
  Overlay::Merge merge{.begin = arrivals_.size(), .apply = apply, .operand = clone_set(members)};
  for (const py::handle member : members) {
    if (absent().is(known_[member]) == adds) adds ? put(member, Py_True) : erase(member);
  }
  merge.end = arrivals_.size();
  merges_.push_back(std::move(merge));
  return true;
}

std::optional<uint64_t> StandIn::size() {
  if (!remote_) return std::nullopt;
  if (const auto size = std::shared_ptr(remote_)->size()) return *size + growth_;
  if (build()) return size();
  fill("its length");
  return std::nullopt;
}

void StandIn::put(py::handle key, py::handle value) {
  if (absent().is(known_[key])) {
    arrivals_.emplace_back(borrowed(key), true);
    ++growth_;
  }
  known_[key] = value;
  written_.add(key);
}

void StandIn::erase(py::handle key) {
  arrivals_.emplace_back(borrowed(key), false);
  --growth_;
  known_[key] = absent();
  written_.add(key);
}

void StandIn::append(py::handle item) {
  const py::int_ index(*size());
  known_[index] = absent();
  put(index, item);
}

void replay_arrivals(const Overlay& overlay, py::handle set) {
  size_t next = 0;
  const auto replay_until = [&](size_t end) {
    for (; next < end; ++next) {
      const auto& [key, came] = overlay.arrivals[next];
      checked(came ? PySet_Add(set.ptr(), key.ptr()) : PySet_Discard(set.ptr(), key.ptr()));
    }
  };
  for (const Overlay::Merge& merge : overlay.merges) {
    replay_until(merge.begin);
    checked(merge.apply(set.ptr(), merge.operand.ptr()));
    next = merge.end;
  }
  replay_until(overlay.arrivals.size());
}

StandIn* stand_in_behind(py::handle object) {
  const bool is_view = NativeType<StandInView>::is(object.ptr());
  return StandIn::of(is_view ? NativeType<StandInView>::of(object.ptr()).owner : object);
}

py::object real_object(py::handle object, std::string_view why) {
  if (NativeType<StandIn>::is(object.ptr())) {
    return borrowed(NativeType<StandIn>::of(object.ptr()).fill(why));
  }
  if (!NativeType<StandInView>::is(object.ptr())) return borrowed(object);
  static constexpr std::array kMethods = {"keys", "values", "items"};
  StandInView& view = NativeType<StandInView>::of(object.ptr());
  if (view.real) return view.real;
  py::object whole = real_object(view.owner, why);
  if (view.is_tuple) return view.real = checked(PyList_AsTuple(whole.ptr()));
  if (!PyDict_Check(whole.ptr())) return whole;
  return view.real = whole.attr(kMethods.at(static_cast<size_t>(view.part)))();
}

py::object as_tuple(py::handle list) {
  if (!is_held_list(list)) return checked(PyList_AsTuple(real_object(list, "").ptr()));
  return NativeType<StandInView>::make({.owner = borrowed(list), .is_tuple = true});
}

py::handle unless_filled(py::handle object) {
  if (!NativeType<StandIn>::is(object.ptr())) return object;
  const StandIn& stand_in = NativeType<StandIn>::of(object.ptr());
  return stand_in.is_filled() ? stand_in.original() : object;
}

std::string must_be_brought(std::string_view name, std::string_view why, std::string_view advice) {
  const auto line = position_of({}, current_run().source).line;
  return fmt::format("{}`{}` must be brought to one node for {} ({})",
                     line > 0 ? fmt::format("at line {}, ", line) : "", name, why, advice);
}

void note_collection(const std::string& name, std::string text) {
  SourcePosition position = position_of({}, current_run().source);
  note_collection({std::move(position.filename), position.line, name, std::move(text)});
}

void note_collection(CollectionNote note) {
  constexpr size_t kMaxNotes = 200;
  if (current_run().notes.size() < kMaxNotes) current_run().notes.push_back(std::move(note));
}

void give_up_holding(const std::string& name, std::string_view why) {
  if (current_run().has_spared_list) give_up_model(kSparedLists);
  CW_PROBE("frontend.holding_given_up");
  SourcePosition position = position_of({}, current_run().source);
  throw ModelUnfaithful{kStandIns,
                        CollectionNote{std::move(position.filename), position.line, name,
                                       fmt::format("cannot stay in the cluster: {}", why)}};
}

bool streams_entries(py::handle object) {
  const StandIn* stand_in = stand_in_behind(object);
  return stand_in != nullptr && stand_in->remote() && stand_in->remote()->can_stream();
}

}  // namespace chunkwise
