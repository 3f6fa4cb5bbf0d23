// Takes the parts of a job's result on its driver's node. It passes them on to the client, or
// loads them into a table, which gets all of them or none. For the node's thread only.
//
// Records are replaced by one load whose first pages delete all that there were. It is refused if
// another load has come between, which fences off an earlier attempt.
//
// A new table is pending until it is published with its records (cluster/pending_name.h). Its id
// shows which call and attempt made it. A later attempt discards or replaces it, which also fences
// off a node that was only paused: all that it does is to a dropped id.
#pragma once

#include "jobs/context.h"
#include "jobs/job_service.h"

namespace chunkwise::jobs {

class ResultTaker {
 public:
  // A table that was not finished is dropped by a task of `janitor`.
  ResultTaker(Context& context, TaskGroup& janitor, const ReadPoint& point, std::string user,
              std::optional<SaveAs> save_as);
  ResultTaker(const ResultTaker&) = delete;
  ~ResultTaker();

  // Finds out whether the records go into a table that exists, and tells `save_as`. Throws kDenied.
  Task<> find_existing(JobService& jobs, SaveAs& save_as);
  // Throws kInvalidInput if the result could not be saved, whatever it turns out to be.
  void check() const;
  Task<> take(ResultPart part);
  // Completes the value, or commits the table.
  Task<> finish(JobOutcome& outcome);

 private:
  bool has_right(TableId table, Right right) const;
  // What an earlier attempt or an empty result has left under the name, if anything.
  std::optional<TableId> leftover() const;
  Task<> create_table(Schema schema);
  Task<> publish_table();
  Task<> begin_load();
  Task<> stage(ResultPart part);
  Task<> stage_page(RecordBatch records, bool deletes);
  Task<> await_stages(size_t most_left);

  Context& context_;
  TaskGroup& janitor_;
  Time deadline_;
  std::function<Task<>(ResultPart)> pass_on_;
  std::string user_;
  std::optional<SaveAs> save_as_;
  TableId id_;  // For the table that is saved.
  bool is_root_;
  std::optional<TableId> table_;  // A new one, until it is published.
  JobService* jobs_ = nullptr;
  std::optional<ReadPoint> existing_;
  LoadId load_;
  uint64_t pages_ = 0;
  Completions<> stages_;
};

}  // namespace chunkwise::jobs
