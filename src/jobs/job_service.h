// Everything that reads a table, on one node: it takes jobs, gets and scans from clients, and
// serves other nodes as a head and as a holder. Dropping a task cancels its work all over the
// cluster. For the node's thread only.
#pragma once

#include <memory>
#include <optional>

#include "exchange/spill_store.h"
#include "ingest/store_node.h"
#include "jobs/executor.h"
#include "jobs/settings.h"
#include "jobs/traces.h"
#include "jobs/usage.h"

namespace chunkwise {

struct ReadOptions {
  std::optional<Epoch> snapshot;  // None: the latest.
  std::string tag;                // If not empty, in place of that.
  Stamp seen;                     // The newest that the client has seen.
  Duration timeout = 10min;
  Duration start_timeout = Duration::max();  // For `open` alone.
  Duration waited{};         // What the client's earlier attempts took, before `timeout` began.
  Address silent;            // A node that has just left the client without an answer.
  Time asked = Time::max();  // When the request arrived, if that was earlier.
  std::string user;          // As in Snapshot.
};

// A table at a snapshot, which stays readable while this lives.
struct ReadPoint {
  TableInfo table;
  std::vector<TableInfo> second_tables;  // Those that a job may read too.
  std::optional<KeySample> sample;       // Of `table`.
  // Of second tables, by the ids that the job knows them by, as it may have several of one table.
  std::map<TableId, std::pair<TableId, KeySample>> second_samples;
  Snapshot snapshot;
  // If set, pages have the keys that changed after it, in place of records; see changed_keys.h.
  std::optional<Epoch> changed_after;
  Time started;
  Time deadline;
  Duration waited{};  // As in ReadOptions.
  std::shared_ptr<JobProgress> progress = std::make_shared<JobProgress>();
  // Gets the parts of a job's large value, and the job waits for it. The outcome has only the
  // end of such a value.
  std::function<Task<>(ResultPart)> take_part;
  std::shared_ptr<PrintedSoFar> printed;  // If set, it follows what the job prints.
  // For a job that saves its result: which attempt of what change it is.
  ChangeAttempt attempt;
  std::string token;  // As in ClientChange.
  // Ends such a job with this message, unless some attempt turns out to have saved its result.
  std::optional<Future<std::string>> cancelled;
  // Has another node drive the job, and soon drops its task here. The text goes on from this node's
  // name.
  std::function<void(std::string why)> give_up;
  JobNeeds needs;
  JobId resumes;  // The same job, as another node drove it. It goes on from that one's checkpoint.
  bool was_accepted = false;  // By that node, so no queue is too long for it.
};

// Throws kInvalidInput if the table is newer than the snapshot.
void require_table_at(const TableInfo& table, Epoch snapshot);

// The last loop that a job's driver has asked anything for.
struct LastLoop {
  LoopPlace place;
  double seconds = 0;       // Since it began.
  double idle_seconds = 0;  // Since its last round or page came, unless it waits for another.
  Costs costs;

  CW_FIELDS(place, seconds, idle_seconds, costs)
};

// A job's outcome, with the parts of its receipt that only the node knows.
struct JobReport {
  JobOutcome outcome;
  double queue_seconds = 0;
  double plan_seconds = 0;
  double compile_seconds = 0;
  double total_seconds = 0;
  // The record that its exception names, if any: all of it, or only the key if it is large.
  Schema record_schema;
  RecordBatch record;
  // If its driver gave no outcome:
  Costs sampled_costs;
  LastLoop last_loop;
};

class JobService {
 public:
  JobService(Env& env, StoreNode& store, Executor& executor, JobSettings settings);
  ~JobService();

  // Fixes what will be read. A client that is told the snapshot now can resubmit at it elsewhere.
  // Throws kInvalidInput, kSnapshotExpired or kUnavailable.
  Task<ReadPoint> open(std::string table, ReadOptions options);

  // Every failure is in the outcome. A job past its deadline fails with kLimitExceeded, or with
  // kUnavailable if it was waiting for a range.
  Task<JobReport> run(ReadPoint point, std::string user, JobRequest request);

  // Whether a node with another build or other libraries would run the job much faster just now.
  bool is_better_elsewhere(const ReadPoint& point, const JobRequest& request,
                           const JobNeeds& needs) const;

  // For a job that cannot be run here: `failure`, unless another run has made its save. None can
  // afterwards, unless the outcome is kOutcomeUnknown.
  Task<JobOutcome> settle(ReadPoint point, std::string user, const JobRequest& request,
                          JobFailure failure);

  // One step of a scan. Throws kUnavailable, naming the range, or kSnapshotExpired.
  Task<Page> read_page(ReadPoint point, PageRequest request);

  // The record with this whole key, in all columns; the batch is empty if there is none.
  Task<RecordBatch> get(ReadPoint point, Key key);

  // For a node that is about to stop. Returns once other nodes' jobs have moved their state off it.
  Task<> leave();

  const Executor& executor() const;
  const jobs::Traces& traces() const;
  Usage& usage();
  const exchange::SpillStore& spill_store() const;
  Task<bool> has_abandoned_files();  // As in ScratchStore.

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace chunkwise
