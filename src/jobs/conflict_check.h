// Lets a load commit only if none of its keys has changed since a snapshot: by a write, a delete,
// another load or an expiry. Changes to other keys do not stop it. A load of updates is stopped
// only by a new value in certain columns. For the node's thread only.
#pragma once

#include "base/key_hashes.h"
#include "jobs/context.h"
#include "jobs/held_commit.h"
#include "jobs/table_changes.h"

namespace chunkwise::jobs {

class ConflictCheck {
 public:
  // `read` is the load's table, at the snapshot that its records were made from.
  ConflictCheck(Context& context, JobService& jobs, ReadPoint read);

  // Notes the keys of a page, at eight bytes each.
  void add(const PageKeys& page);
  // From now on only a record that has another value in one of these columns counts as changed.
  void watch_only(std::vector<ColumnIndex> columns) { watched_ = std::move(columns); }
  // For a load with at least one key, once all are staged. Throws kInvalidInput, naming a key that
  // has changed, or what `commit` throws.
  Task<> commit(LoadId load, CheckedCommit commit);

 private:
  // Whether a row of a page counts as changed.
  using Filter = std::function<bool(const ColumnBatch&, size_t)>;

  // Gives the snapshot from which on the replicas must not have forgotten any change.
  Task<Snapshot> check_since_tag();
  // Throws kSnapshotExpired unless the table had all the load's keys when it was read.
  Task<> require_no_new_key();
  // With `all_keys`, it compares the watched values of every key, known to have changed or not.
  Task<> check_to_latest(bool all_keys = false);
  Task<> check_expiry(const Expiry& expiry);
  Task<> check_values(ReadPoint latest, KeySet keys);
  Task<> refuse_own_keys(ReadPoint point, PageRequest request, std::string_view what,
                         Filter filter = {});
  // At most `most` of those among the records.
  Task<std::vector<KeyInterval>> own_keys(RecordBatch records, size_t most, Filter filter = {});
  // A digest of the watched columns of each record. It is 0 if they are all None.
  Task<std::map<Key, uint64_t>> read_values(ReadPoint point, KeySet keys);
  Error conflict_error(const Key& key, std::string_view what) const;

  Context& context_;
  JobService& jobs_;
  const Snapshot read_;
  ReadPoint checked_;  // No key has changed through its snapshot.
  std::optional<KeyInterval> keys_;
  std::vector<ColumnIndex> watched_;
  std::shared_ptr<std::vector<uint64_t>> hashes_ = std::make_shared<std::vector<uint64_t>>();
  MemoryBudget::Reservation memory_;
};

}  // namespace chunkwise::jobs
