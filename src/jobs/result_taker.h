// Takes the parts of a job's result on its driver's node. It passes them on to the client, or
// loads them into a table, which gets all of them or none. For the node's thread only.
//
// A new table is a draft until its records commit. Records are replaced by one load whose
// first pages delete all that there were, so that load is refused if any write has come between.
// Either way one change in the log makes the save, and only one of its attempts can. A save into a
// table that the job has read would undo later changes to its keys, so it has a ConflictCheck.
// An update's is for the columns that the job both read and sets.
#pragma once

#include "jobs/conflict_check.h"
#include "jobs/reader.h"

namespace chunkwise::jobs {

class ResultTaker {
 public:
  // What an unfinished save has staged is dropped by a task of `janitor`.
  ResultTaker(Context& context, TaskGroup& janitor, const ReadPoint& point, std::string user,
              const JobRequest& request);
  ResultTaker(const ResultTaker&) = delete;
  ~ResultTaker();

  // The job's outcome, if another attempt has saved the result.
  Task<std::optional<JobOutcome>> earlier_outcome();
  // Finds out whether the records go into a table that exists, and tells `save_as`. Throws kDenied,
  // or kInvalidInput if the result could not be saved whatever it turns out to be.
  Task<> find_existing(JobService& jobs, SaveAs& save_as);
  // `space` has any rows that the part names.
  Task<> take(ResultPart part, exchange::Space* space = nullptr);
  // Commits what is to be saved.
  Task<> finish(const JobOutcome& outcome, const ColumnsRead& read);
  // Makes `outcome` true of all attempts so far: a failure then means that none will ever save
  // anything, unless it is kOutcomeUnknown.
  Task<> settle(JobOutcome& outcome);
  // At a timeout: the range that a save which has begun to write may have been waiting for.
  std::optional<Error> obstacle() const;

 private:
  void clean_up(Command command);
  void drop_staged();
  Task<> renew_forever();
  Bytes count_as_value(uint64_t count) const;
  Task<> find_snapshot_to_check();
  void narrow_check_to(ColumnSet read);
  Task<> begin_load();
  Task<> stage(ResultPart& part, exchange::Space* space);
  Task<RecordsDigest> stage_rows(const ResultPart& part, exchange::Space& space, WriteKind kind);
  Task<RecordsDigest> stage_page(RecordBatch records, WriteKind kind);
  Task<> await_stages(size_t most_left);

  Context& context_;
  TaskGroup& janitor_;
  Time deadline_;
  std::shared_ptr<JobProgress> progress_;
  std::function<Task<>(ResultPart)> pass_on_;
  std::optional<SaveAs> save_as_;
  ResultFormat format_;
  ClientChange
      change_;  // Its table is the one that has the name, if any. Its note counts the records.
  Epoch began_;
  // Unless this is the job's first run: a table that is newer cannot be the one that it was sent
  // for.
  Epoch sent_by_ = kLastEpoch;
  Snapshot snapshot_;             // The job's, or the one that conflicts count from.
  std::set<TableId> read_;        // By the job.
  std::vector<TableId> sources_;  // All that its user must still be allowed to read.
  bool is_fenced_from_loads_ = true;
  JobService* jobs_ = nullptr;
  std::optional<ReadPoint> existing_;
  std::optional<ConflictCheck> conflicts_;
  DraftId draft_;
  TableId table_;  // That the load is for.
  Schema schema_;  // Its own.
  LoadId load_;
  uint64_t pages_ = 0;
  ColumnSet staged_columns_;
  bool has_entries_ = false;
  bool is_settled_ = false;
  Completions<> stages_;
  TaskGroup renewing_;
};

}  // namespace chunkwise::jobs
