// A dict, set or list that stays in the cluster, as the rows of a scratch table. It never changes:
// a pass that changes it makes another. For the driver's thread only.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "cpython/convert.h"
#include "pass/knowledge.h"
#include "pass/scratch_link.h"
#include "plan/planner.h"

namespace chunkwise {

class StandIn;
struct HotKey;
struct HotPass;
struct SplitKey;
struct StreamContext;

struct HeldCollection {
  using Ptr = std::shared_ptr<const HeldCollection>;

  TableLink* job = nullptr;  // The link to the job's own table.
  ScratchLink::Ptr table;
  RowFormat format;
  // The table's key gives the collection's order; otherwise the positions do. The positions of a
  // sorted or reversed list are those from before, and only break ties.
  bool in_order = false;
  int64_t position_bound = 0;  // Above every position, and none is negative.

  py::object specimen;  // An empty container of the same type, and with the same factory.
  // The job's classes, as the encoded objects number them.
  std::vector<py::object> classes;
  const RecordClass* records = nullptr;

  // What censuses have found, by the numbers of their tables. Its copies share them.
  using Censuses = std::map<std::vector<uint64_t>, std::map<uint32_t, int64_t>>;
  std::shared_ptr<Censuses> censuses = std::make_shared<Censuses>();

  uint64_t size() const { return table->table().rows; }
};

// Whether a value of this type may be or hold something that can change. Only values are watched
// for that (collections/held/kinship.h), so a collection with such keys is neither held nor lazy.
bool may_change(const Type& type, std::span<const py::object> classes);

// For VariableFacts::held and LoweredLoop::source. It lists the classes that it needs in
// `definitions`, as to_value does.
HeldShape shape_of(const HeldCollection& held, Definitions& definitions);

// Copies the rows in `keys` to runs of `schema`, which differs from the table's in its key at most.
GatherRequest copy_of_rows(const HeldCollection& held, const Schema& schema, const KeySet& keys);

// The same collection in a table whose key order is its own: `held` itself if that is so already.
// A loop over a collection reads this one, but only the other can be looked into by key.
HeldCollection::Ptr put_in_order(const HeldCollection::Ptr& held);

// Puts the entries of a dict or set in a table, which serves only as a side.
HeldCollection::Ptr upload(const Value& entries, const RowFormat& format, TableLink& job);

// Replaces what is in `container`, which has the specimen's type, with fresh copies of the entries.
void fill(const HeldCollection& held, py::handle container);

// The encoding of all of it as one Value.
Bytes read_copy(const HeldCollection::Ptr& held, const HeldCopy& copy);

// What a pass needs to read and make held collections.
struct Holding {
  static inline uint64_t driver_memory = UINT64_MAX;
  // State with more entries than this stays in the cluster if it can.
  static inline uint64_t threshold = 200'000;
  // The driver has the memory for this many, if a round that has begun turns out to make them.
  static inline uint64_t most_taken = 0;

  // The link to the job's own table. Without one, or without its scratch space, nothing is held.
  TableLink* job = nullptr;
  std::map<VariableIndex, HeldCollection::Ptr> variables;  // Those with a VariableFacts::held.
  // Without this, a pass that would leave a held list's last item in the driver is withdrawn.
  bool takes_open_items = false;

  // If it is granted, the list's table is in sorted order, and so is not `in_order`.
  std::optional<SortWish> sort;

  Knowledge* known = nullptr;  // Set if `job` is.
  // Asked before the first stage writes rows. If it says no, the pass is withdrawn.
  using Review = std::function<bool(std::span<const LargeLog>)>;
  Review review;
  bool must_finish = false;    // It is withdrawn if it stops, too.
  int64_t position_bound = 0;  // That of a source whose rows are out of order.
  const StreamContext* stream = nullptr;
  // Needs `stream`. Without it, a hot key goes along a lane.
  SplitKey (*split_hot_key)(const HotPass&, const HotKey&) = nullptr;
  int hot_keys_around = 0;  // Those that the pass is a part of.
};

}  // namespace chunkwise
