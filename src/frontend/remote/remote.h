// The entries of a dict, set or list that are not in the driver: held in the cluster, or not yet
// computed. They never change; what the job does to them is kept by its stand-in (stand_in.h).
// For the driver's thread only. What a call throws, Python's errors aside, interrupts the job.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "frontend/hooks/hooks.h"
#include "program/type.h"

namespace chunkwise {

// What a loop takes from each entry. A set's members and a list's items are its keys.
enum class EntryPart : uint8_t { kKeys, kValues, kItems };

// The keys, values or items of a stand-in; or a tuple of the items of a list that only this holds.
struct StandInView {
  static constexpr const char* kName = "chunkwise.collection_view";
  static std::vector<PyType_Slot> slots();

  py::object owner;
  EntryPart part = EntryPart::kKeys;
  bool any_order = false;  // Only the models get such a one.
  bool is_tuple = false;
  py::object real;  // Once it has been needed, so that it is one object.
};

// What the job has done to remote entries since they were made. A list's keys are its indexes.
struct Overlay {
  struct Entry {
    py::object key;
    py::object value;     // Null if it is gone.
    bool is_new = false;  // It has gone to the end. Such entries are in their order.
  };

  // An operator that made some of a set's arrivals. It lays the set out otherwise than they would.
  struct Merge {
    size_t begin = 0;
    size_t end = 0;
    binaryfunc apply = nullptr;
    py::object operand;
  };

  std::vector<Entry> written;
  std::vector<Entry> given;                           // The others whose values the driver has.
  std::vector<std::pair<py::object, bool>> arrivals;  // Keys that came (true) and went, in order.
  std::vector<Merge> merges;                          // In order.
};

// Adds and discards a set's members as the job did.
void replay_arrivals(const Overlay& overlay, py::handle set);

class StandIn;
struct RankedList;

// Of a list's items, or of a dict's values.
struct ItemType {
  Type type;
  std::vector<py::object> classes;  // As it numbers them.
  bool may_change = false;
};

class Remote {
 public:
  // What one fetch costs, in entries that could be filled in that time.
  static constexpr uint64_t kTripCost = 2000;

  virtual ~Remote() = default;

  // Lazy entries have not been computed. Where a call below gives none, they must be built instead.
  virtual bool is_lazy() const { return false; }
  // Computes them, and has `owner` adopt entries that are not lazy.
  virtual void build(StandIn& /*owner*/) {}
  // They proved few when they were built, so filling costs nothing.
  virtual bool is_in_driver() const { return false; }

  // For each key a new object with its value, or null if it is absent. A set gives any object, and
  // a list takes indexes in its range. The keys are distinct scalars or tuples of them; the first
  // is needed and the others are guesses. None if the collection must be filled instead.
  virtual std::optional<std::vector<py::object>> fetch(std::span<const py::object> keys) = 0;

  // Makes the empty original what it would be in CPython, and returns it. If the job has never had
  // the original, it may return another object.
  virtual py::object fill(py::handle collection) = 0;

  // In entries. The collection is filled once its fetches have cost as much.
  virtual uint64_t fill_cost() const = 0;

  // One, and roughly the items inside an entry's value. Zero if passes cannot read it.
  virtual uint64_t weight_of_entry() const { return 0; }

  // None if only filling can tell.
  virtual std::optional<uint64_t> size() { return std::nullopt; }

  // A guess, which runs no pass.
  virtual uint64_t rough_size() { return size().value_or(0); }

  // A lazy list's item or slice, by a way of its own. Null if it has none.
  virtual py::object subscript(py::handle /*index*/) { return {}; }

  // None if it is not known.
  virtual std::optional<ItemType> item_type() { return std::nullopt; }

  // Whether loops over it can be passes, and the stream for one.
  virtual bool can_stream() const { return false; }
  virtual std::unique_ptr<RecordStream> open(const StandInView& /*view*/) { return nullptr; }

  std::shared_ptr<RankedList> ranks;  // A list's summary, once there is one (ranks.h).
};

// Those of a stand-in that the job has not changed, or of a real collection that it does not have.
std::shared_ptr<Remote> entries_of(py::handle collection);

}  // namespace chunkwise
