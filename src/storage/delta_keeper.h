// Keeps a delta (delta_format.h) for each replica that jobs are reading and that has records above
// its bottom layers. A delta is a cache: a job's read that finds none that serves it sets off the
// making of one, and any read can do without. All work on deltas is done on other threads. For the
// node's thread.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "io/env.h"
#include "io/sync.h"
#include "storage/byte_count.h"
#include "storage/replica.h"

namespace chunkwise {

class DeltaWriter;
struct DeltaSource;

struct KeptDelta {
  std::shared_ptr<DeltaWriter> writer;  // Null until it has been made.
  std::vector<Layer> layers;            // Its base, and then itself.
  ColumnSet columns;
  Epoch last_expiry;
  Epoch since;
  std::optional<Epoch> until;  // It takes no writes from this epoch on.
  std::deque<Change> pending;  // Those that it has yet to be given.
  uint64_t pending_records = 0;
  uint64_t solid_records = 0;  // Of the replica, when it was made.
  size_t room = 0;
  Time made_at;
  bool is_worn = false;  // The next job's read sets off another.
  bool is_out_of_room = false;
  bool is_being_made = true;
  bool gives_way = false;  // Its making yields the core to jobs, so none may wait for it.
  std::shared_ptr<ByteCount::Charge> bytes;
  Time read_at;

  bool lags(Epoch snapshot) const { return !pending.empty() && pending.front().epoch <= snapshot; }
  // Once it no longer lags.
  bool serves(Epoch snapshot, const ColumnSet& wanted, Epoch expiry) const {
    return writer && since <= snapshot && (!until || snapshot < *until) && expiry == last_expiry &&
           (wanted & ~columns).none();
  }
  void end_at(Epoch epoch) { until = std::min(until.value_or(epoch), epoch); }
};

using KeptDeltaPtr = std::shared_ptr<KeptDelta>;

class DeltaKeeper {
 public:
  explicit DeltaKeeper(Env& env) : env_(env) {}

  // One that serves the read, though it may lag, or null.
  KeptDeltaPtr find(Replica& replica, Epoch snapshot, const ColumnsRead& read);
  // One that is worth waiting for, or null.
  static KeptDeltaPtr being_made(const Replica& replica);
  // Returns when some delta has been made, or lags less.
  auto progress() { return progress_.wait(); }

  // Tell it of every change that touches the replica, and how many of its records.
  void feed(Replica& replica, const Change& change, size_t records);
  // After a flush or a compaction.
  static void note_new_layer(Replica& replica);

 private:
  // Returns all that jobs have lately read of the table.
  ColumnSet note_read(TableId table, const ColumnSet& columns);
  void consider_making(Replica& replica, Epoch snapshot, ColumnSet columns,
                       const ColumnSet& earlier, const Expiries& expiries, bool gives_way);
  size_t room_to_grow(const Replica& replica) const;
  bool has_room_for(uint64_t bytes) const;
  Task<> make(ReplicaPtr replica, KeptDeltaPtr delta, DeltaSource source);
  void set_adding(const KeptDeltaPtr& delta);
  Task<> add_pending();
  Task<> add_to(std::vector<KeptDeltaPtr> deltas);
  Task<> drop_unread();

  Env& env_;
  ByteCount bytes_;
  // Those that have deltas, or had when it last looked.
  std::set<std::weak_ptr<Replica>, std::owner_less<>> replicas_;
  std::vector<KeptDeltaPtr> lagging_;
  std::map<TableId, ColumnSet> read_;
  std::map<TableId, ColumnSet> read_before_;  // In the period before this one.
  Time period_began_;
  bool is_adding_ = false;
  bool is_dropping_ = false;
  WaitList progress_;
  TaskGroup tasks_;
};

}  // namespace chunkwise
