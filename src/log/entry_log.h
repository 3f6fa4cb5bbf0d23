// One member's log in memory: a snapshot, the entries after it, and those since the snapshot before
// it, which spare a follower that lags a little from copying the whole state. Not thread-safe.
#pragma once

#include <deque>

#include "log/entry.h"

namespace chunkwise::raft {

class EntryLog {
 public:
  EntryLog() : EntryLog(Snapshot{}) {}
  explicit EntryLog(Snapshot snapshot);

  const Snapshot& snapshot() const { return snapshot_; }
  // It holds the entries in (base, last].
  Epoch base() const { return base_.epoch; }
  Epoch last() const { return {base().value + slots_.size()}; }
  Position position() const;

  const Entry& at(Epoch epoch) const;
  Stamp stamp_at(Epoch epoch) const;  // Also for the base.
  // The size of the entries in (after, through].
  uint64_t bytes_between(Epoch after, Epoch through) const;
  // Entries from `first`: at least one if there is one, and then as many as fit.
  std::vector<Entry> copy_from(Epoch first, uint64_t max_bytes = UINT64_MAX) const;

  // True also for a stamp too old to check, which takes thousands of elections.
  bool contains(Stamp stamp) const;
  // The first epoch of the leader that wrote `epoch`, which is in (base, last].
  Epoch reign_start(Epoch epoch) const;

  const Membership& membership() const { return memberships_.back(); }
  // `epoch` is at or after the snapshot.
  const Membership& membership_at(Epoch epoch) const;

  void append(Entry entry);
  void truncate_after(Epoch epoch);
  // `state` is the state machine's at `epoch`, which is committed.
  void compact(Epoch epoch, Bytes state);
  // Drops the entries through `epoch` that the snapshot has, so that no follower is sent them.
  void forget_through(Epoch epoch);

 private:
  struct Slot {
    Entry entry;
    uint64_t end_offset;
  };

  uint64_t offset_after(Epoch epoch) const;
  const Reign* reign_of(Epoch epoch) const;

  Snapshot snapshot_;
  Stamp base_;
  uint64_t base_offset_ = 0;
  std::deque<Slot> slots_;
  std::vector<Reign> reigns_;
  std::vector<Membership> memberships_;  // The snapshot's, then each later one.
};

}  // namespace chunkwise::raft
