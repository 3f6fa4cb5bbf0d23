// Copies another table's records into keys that were given up, in one epoch, and undoes nothing: a
// key that has been written or deleted since stays as it is. Replicas keep the deletes of such
// keys (Emptying::unfilled), and those that change meanwhile are put right in later pages of the
// same load (held_commit.h). For the node's thread only.
#pragma once

#include "jobs/table_changes.h"

namespace chunkwise::jobs {

class Refill {
 public:
  // Both points are at one new snapshot. What is left staged is dropped by a task of `janitor`.
  // Throws kInvalidInput if the tables differ, or no keys can be refilled.
  Refill(Env& env, StoreNode& store, JobService& jobs, TaskGroup& janitor, ReadPoint target,
         ReadPoint source);
  Refill(const Refill&) = delete;
  ~Refill();

  // Call it once. The outcome's note counts the records. Throws as a read and a load do.
  Task<ChangeOutcome> run(ClientChange change);

 private:
  KeySet unfilled_keys() const;
  // Gives `take` the source's records of those keys that were untouched at the first snapshot.
  Task<uint64_t> read_missing(KeySet keys, TakePage take);
  Task<RecordBatch> without_touched(RecordBatch records, KeySet keys);
  Task<> follow_changes();
  // Has the load leave these keys as they are now.
  Task<> spare(RecordBatch keys);
  Task<> stage(RecordBatch records, WriteKind kind);

  Env& env_;
  StoreNode& store_;
  JobService& jobs_;
  TaskGroup& janitor_;
  const ReadPoint first_;
  const ReadPoint source_;
  ReadPoint point_;  // The load undoes nothing through its snapshot.
  const KeySet keys_;
  KeySet unfilled_;  // Less those that have been deleted by prefix meanwhile.
  const LoadId load_;
  ClientChange change_;
  uint64_t pages_ = 0;
  std::set<Key> spared_;
};

}  // namespace chunkwise::jobs
