// What a job's variables hold in place of a dict, set or list whose entries are remote.
//
// It serves lookups from batches that it fetches, and keeps the job's writes as an overlay. For
// anything else it fills the original object, which is the truth from then on. CPython's C code is
// never given one: flow.h says where it may go. For the driver's thread only.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/job.h"
#include "frontend/demands/look_ahead.h"
#include "frontend/native_type.h"
#include "frontend/remote/remote.h"

namespace chunkwise {

// The name under which stand-ins are banned, like a model.
inline constexpr const char* kStandIns = "<stand-ins>";

// Likewise for leaving a list in the cluster for `zip` or `set.update`. That is given up first.
inline constexpr const char* kSparedLists = "<spared lists>";

// Likewise for leaving out the keys that a pass looks up in a defaultdict, without a proof.
inline constexpr const char* kUnseenKeys = "<unseen keys>";

// The advice when a set is filled only for its order.
inline constexpr const char* kSortInstead = "use sorted() on the set";

class StandIn {
 public:
  static constexpr const char* kName = "chunkwise.collection";
  static std::vector<PyType_Slot> slots();

  // `original` is empty, and nothing else holds it. `name` is the analyst's, for messages.
  static py::object make(py::object original, std::shared_ptr<Remote> remote, std::string name);
  // For a dict that is complete, but for values that are stand-ins.
  static py::object of_groups(py::object groups, std::string name);
  // Null unless the object is one that has not been filled.
  static StandIn* of(py::handle object);

  StandIn(StandIn&&) = default;
  ~StandIn();

  const std::string& name() const { return name_; }
  // Shows its type and its factory, but not its entries.
  py::handle original() const { return original_; }
  py::handle known() const { return known_; }
  // Null once it is filled, and for a dict of groups.
  const std::shared_ptr<Remote>& remote() const { return remote_; }
  bool has_groups() const { return has_groups_; }
  bool is_filled() const { return !remote_ && !has_groups_; }

  // `why` completes "it was brought to the driver for ...". Throws kOutOfMemory.
  py::handle fill(std::string_view why,
                  std::string_view advice = "loop over it or look keys up instead");

  // Computes its entries if they are lazy, and says so. That does not fill it.
  bool build();
  // For the same entries, once they are built. With `has_lent`, the job may have changed the values
  // that it got.
  void adopt(std::shared_ptr<Remote> built, bool has_lent);

  // Whether the job has set or deleted an entry. It may also have changed a value that it got.
  bool is_written() const { return !written_.empty() || !merges_.empty(); }
  Overlay overlay() const;
  // For entries that have the overlay in them.
  void catch_up(std::shared_ptr<Remote> remote);
  // Forgets the overlay and all that was fetched. Null only at the end of the job.
  void replace(std::shared_ptr<Remote> remote);

  // The value at a key or index, or null. None, here and below, if it has had to be filled.
  std::optional<py::object> find(py::handle key);
  std::optional<uint64_t> size();
  // As Remote::subscript.
  py::object subscript_lazily(py::handle index) {
    return remote_ && !is_written() ? std::shared_ptr(remote_)->subscript(index) : py::object();
  }
  // Fetches the keys or indexes that are about to be looked up.
  void prefetch(py::handle keys);
  // The same, for lazy entries and plain keys. False if they must be built instead.
  bool prefetch_lazily(py::handle keys);
  // A loop is starting on these, and may look some of them up.
  void expect(size_t site, py::handle items) {
    const auto alive = py::reinterpret_borrow<py::object>(object_);
    ahead_.note_items(site, items);
  }
  // To be asked before each pass that makes all of it anew, for a change that the driver has.
  bool is_worth_rewriting();
  // Whether it is too large to be filled by choice.
  bool must_stay() const { return remote_ && remote_->fill_cost() == UINT64_MAX; }
  // Adds or discards the members of a real set, as `apply` does. False, with nothing changed, if
  // the overlay cannot take them.
  bool merge(py::handle members, bool adds, binaryfunc apply);

  // A pass may have left out keys that it looked up in this defaultdict. They get their defaults
  // later, which is the same while `is_unchanged` holds.
  void note_lack_of_keys(std::function<bool()> is_unchanged);
  // These start the job again if that could show.
  void require_all_keys() const;
  void require_same_defaults() const;

  // These follow a `find` of the same key.
  void put(py::handle key, py::handle value);
  void erase(py::handle key);
  void append(py::handle item);

 private:
  StandIn(py::object original, std::string name)
      : original_(std::move(original)), name_(std::move(name)) {}

  bool fetch(std::span<const py::object> keys);
  bool ask_for(std::span<const py::object> keys);
  std::vector<py::object> unknown_among(py::handle keys) const;
  void apply_overlay();

  py::handle object_;  // The one that this is in.
  py::object original_;
  std::string name_;
  std::shared_ptr<Remote> remote_;
  bool has_groups_ = false;
  std::function<bool()> has_same_defaults_;  // Set if it may lack keys.

  py::dict known_;  // Each key that was fetched, with its value now or a mark of its absence.
  std::vector<std::pair<py::object, bool>> arrivals_;  // Keys that came (true) and went, in order.
  std::vector<Overlay::Merge> merges_;
  int64_t growth_ = 0;
  py::set written_;  // The keys that the job has set or deleted.

  LookAhead ahead_;
  uint64_t trips_ = 0;
  uint64_t spent_ = 0;
  uint64_t rewrites_ = 0;
};

inline bool is_stand_in(py::handle object) {
  return NativeType<StandIn>::is(object.ptr()) || NativeType<StandInView>::is(object.ptr());
}

inline bool is_held_list(py::handle object) {
  return StandIn::of(object) != nullptr && PyList_Check(StandIn::of(object)->original().ptr());
}

// The stand-in of the object or of the view; null if there is none, or it is filled.
StandIn* stand_in_behind(py::handle object);

// The object itself, or what it stands for. `why` is as for StandIn::fill.
py::object real_object(py::handle object, std::string_view why);

// For a list, or its stand-in, that nothing else holds.
py::object as_tuple(py::handle list);

// The object itself, or the collection that it has been filled with and keeps alive.
py::handle unless_filled(py::handle object);

// For a MemoryUse, at the line that is running.
std::string must_be_brought(std::string_view name, std::string_view why, std::string_view advice);

// For the receipt, at the line that is running.
void note_collection(const std::string& name, std::string text);
void note_collection(CollectionNote note);

// Starts the job again with no stand-ins. `why` is a clause about the collection `name`.
[[noreturn]] void give_up_holding(const std::string& name, std::string_view why);

// Whether a loop over the object can be a pass.
bool streams_entries(py::handle object);

}  // namespace chunkwise
