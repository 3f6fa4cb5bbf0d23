// A node as the keeper of jobs' runs, scratch tables and broadcasts. While it has any of a job's
// and hears nothing of it, it asks the driver's node every second what is still needed. So nothing
// outlives a job that ended, was cancelled or lost its driver. For the node's thread only.
#pragma once

#include "exchange/disk_fitness.h"
#include "exchange/ended_jobs.h"
#include "exchange/job_scratch.h"
#include "exchange/outbox.h"
#include "exchange/router.h"
#include "storage/view.h"

namespace chunkwise::exchange {

struct ScratchOptions {
  uint64_t job_memory_bytes = 0;
  size_t threads = 1;
  Duration patience;
};

class ScratchStore {
 public:
  ScratchStore(Env& env, const ClusterView& view, Liveness peers, const ScratchOptions& options);

  // The id of a piece's first run; the next ones count on in `index`.
  RunId name_piece();
  // Adds rows to a run, or begins it afresh. Throws kInvalidInput for a malformed schema, and
  // kOutOfMemory for a row that is too large.
  Task<> keep_rows(Inventory inventory, RunId run, RunRows rows, bool is_first = true);

  // Frees what the job has dropped.
  void follow(const Inventory& inventory);

  // News for other nodes, and from them.
  std::vector<SpaceId> ended_jobs() const { return ended_.news(env_.now()); }
  void note_ended(std::span<const SpaceId> jobs);

  // None unless all are here, and take at most that many bytes.
  std::vector<RunRows> read_small_runs(const SpaceId& job, std::span<const RunId> runs,
                                       uint64_t most_bytes) const;

  // Makes this node's parts of the source's tables, unless it has. Throws kScratchLost.
  Task<> prepare(const PlacedSource& source);

  // Views that tile `keys`, which are this node's. Throws kScratchLost.
  std::vector<View> open(const Inventory& inventory, ScratchId table, const KeyInterval& keys);
  // Views in key order with every row of `side` that a record in `keys` may join. Rows that lie
  // elsewhere are fetched and kept, with their neighbours that records in `around` may join. Throws
  // kScratchLost.
  Task<std::vector<View>> open_side(const Inventory& inventory, const PlacedSide& side,
                                    const KeySet& keys, const KeyInterval& around);

  // Throws kUnavailable if it cannot be fetched, and kScratchLost if it is damaged.
  Task<ImagePtr> open_broadcast(Inventory inventory, Broadcast broadcast);

  uint64_t resident_bytes(const SpaceId& space) const;
  uint64_t resident_bytes() const;
  // Whether it is dealing or sorting that job's rows.
  bool is_busy_with(const SpaceId& space) const;
  // Whether it has files of a job that its driver does not confirm to be running.
  Task<bool> has_abandoned_files();
  const SpillStore& spill_store() const { return spill_store_; }
  DiskFitness& disk() { return disk_; }

  // For checkpoints (jobs/checkpoint).
  SpillStore& spill_store() { return spill_store_; }
  Router& router() { return router_; }
  std::vector<SpaceId> spaces() const;
  Task<RunRows> copy_run(const Inventory& inventory, RunId run);
  // A part that was made elsewhere, or by an earlier attempt. The table may have been dropped.
  void add_part(const Inventory& inventory, ScratchId table, const SegmentPtr& part);

 private:
  friend class Space;

  const std::shared_ptr<JobScratch>& scratch_of(const Inventory& inventory);
  Task<> keep_while_needed(SpaceId space);
  // Calls `begin` unless this step has been taken, and waits for the task that it gave.
  template <class Begin>
  Task<RowCounts> once(Step step, Begin begin);

  Task<RowCounts> shuffle(Shuffle call);
  std::vector<Key> finer_cuts(const Shuffle& call, const Route& route,
                              std::span<const KeyInterval> keys, uint64_t bytes) const;
  Task<RowCounts> send_input(JobScratch& job, const Shuffle& call);
  Task<RowCounts> forward(JobScratch& job, const Shuffle& call);
  Task<> check_senders(const Shuffle& call, const JobScratch::Inbox& inbox);
  Outbox outbox_for(const Shuffle& shuffle, const Route& route);
  Task<> deal(const Shuffle& call, Batches batches, const Route& route,
              const std::vector<Key>& finer, Outbox& outbox);
  Task<Empty> send(NodeId node, Deliver call);
  Task<Empty> deliver(Deliver call);
  Task<> store_loose(Account job, JobScratch::Inbox& inbox);
  Task<RowCounts> sort(Sort call);

  Task<SegmentPtr> own_part(const FetchPart& call);
  Task<Bytes> serve_part(FetchPart call);
  Task<SegmentPtr> fetch_part(FetchPart call);
  Task<std::vector<View>> open_at(FetchPart call, std::vector<KeyInterval> wanted);

  Env& env_;
  const ClusterView& view_;
  const ScratchOptions options_;
  Router router_;
  DiskFitness disk_{env_, router_, [this] { return spill_store_.spilled_bytes(); }};
  SpillStore spill_store_;
  Shuffler shuffler_;
  uint64_t last_piece_;
  std::map<SpaceId, const Inventory*> driven_;  // The jobs that this node drives.
  EndedJobs ended_;
  std::map<SpaceId, std::shared_ptr<JobScratch>> jobs_;
  TaskGroup tasks_;
};

}  // namespace chunkwise::exchange
