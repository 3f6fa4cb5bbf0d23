// Keeps one job going while nodes fail, on its driver's node. Once the job has proved long, this
// takes checkpoints in the background, keeps two copies of their tables, and moves those off nodes
// that are lost, slow or about to stop. See docs/guide/long-jobs.md. For the node's thread only.
#pragma once

#include "jobs/checkpoint/checkpoints.h"
#include "jobs/checkpoint/exclusions.h"
#include "jobs/reader.h"

namespace chunkwise::jobs {

class Recovery final : public Reader::Guardian {
 public:
  Recovery(Context& context, Reader& reader, JobId job, std::string user);
  Recovery(const Recovery&) = delete;
  ~Recovery() override;

  // These three begin an attempt, so no call may be under way. This one goes on from the last
  // checkpoint, if that is still whole.
  Task<> roll_back();
  // From that of a job which another node drove.
  Task<> take_over(JobId job);
  // From nothing.
  void start_afresh();

  // The job then gives `node` only the work that no other can do.
  void exclude(NodeId node, Duration least = Exclusions::kAfterLoss);
  // Since the last checkpoint.
  int count_loss() { return ++losses_; }
  bool has_used_copies() const { return has_used_copies_; }

  // The rest is for the driver's link. A driver replays the first `saved_calls` of `calls`.
  const RecordedCalls& calls() const { return checkpoints_->calls(); }
  uint64_t saved_calls() const { return checkpoints_->saved_calls(); }
  // Changes when the calls are forgotten.
  uint64_t fresh_starts() const { return fresh_starts_; }
  bool has_room_for(uint64_t reply_bytes) const;
  // None stops the recording, and so the checkpoints, for the rest of the attempt.
  void record(std::optional<RecordedCall> call);

  Task<RoundResult> run_round(RoundRequest request);
  Task<RowRun> write(RunRows rows);
  Task<ScratchTable> gather(GatherRequest request);
  void drop(ScratchId table);
  void drop_runs();

  Task<bool> outlive(Error loss) override;
  Task<> spread(ScratchId table, KeySet keys) override;
  Task<> note_delays(std::map<NodeId, double> delays) override;

 private:
  exchange::Space& space() const { return reader_.space(); }
  void begin_attempt();
  void exclude_unfit_nodes();
  void start_upkeep();
  Task<> keep_up();
  Task<> save();
  Task<> repair(Checkpoints::Moves moves = {});
  Task<> publish();
  Task<> evacuate();
  Task<ScratchTable> gather_despite_losses(GatherRequest request);
  // Gives the loss of one of its owners, if it meets one.
  Task<std::optional<Error>> copy_before_runs_go(ScratchId table);

  bool is_long() const;
  bool is_complete() const { return is_recording_ && loose_runs_ == 0 && !is_gathering_; }
  bool is_due() const;
  bool needs_node(NodeId node);
  bool has_table_on(NodeId node) const;
  // In processor time on all nodes together.
  Duration work() const;
  Duration unseen_work() const;  // On each node.
  Duration cost_of_saving() const;
  size_t width() const;

  Context& context_;
  Env& env_ = context_.env;
  const Duration interval_ = context_.settings.checkpoint_interval;
  Reader& reader_;
  JobId job_;
  std::string user_;
  Exclusions exclusions_{env_, context_.view};
  std::unique_ptr<Checkpoints> checkpoints_;
  uint64_t fresh_starts_ = 0;
  bool has_used_copies_ = false;
  int losses_ = 0;
  int repairs_ = 0;  // For losses in the present call.

  bool is_recording_ = true;
  int64_t loose_runs_ = 0;  // The driver has been told of them, and may yet gather them.
  bool is_gathering_ = false;
  std::optional<std::vector<ScratchId>> put_off_drops_;  // While tables are being saved.

  Time began_ = env_.now();
  Time last_call_ = began_;
  Time saved_at_ = began_;
  Time moved_at_;          // When a node was last excluded, or tables were moved off one.
  Time runs_since_;        // No run or round that the driver may need is older.
  Duration round_work_{};  // Of the rounds that have ended.
  Duration path_{};        // Likewise, but only what each had to wait for.
  Duration saved_work_{};

  Semaphore turn_{1};  // To use the checkpoints.
  TaskGroup upkeep_;
};

}  // namespace chunkwise::jobs
