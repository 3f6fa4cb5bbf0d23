// The jobs that this node drives, and those that it drove lately. A job belongs to the book and not
// to a connection, so it can outlive its client. It also has the copies that other nodes
// keep here (job_backups.h). For the node's thread only.
#pragma once

#include "server/audit/audit_log.h"
#include "server/http/access.h"
#include "server/jobs/job_shelves.h"
#include "server/jobs/successions.h"
#include "server/metrics.h"
#include "server/settings.h"

namespace chunkwise {

Error no_such_job_error(JobId job);

class JobBook {
 public:
  JobBook(Env& env, StoreNode& store, JobService& jobs, Access& access, AuditLog& audit,
          Metrics& metrics, const ServerSettings& settings);

  // For a job that JobOpener has opened. Throws kUnavailable on a drained node, or if the request
  // is large, and its user's share of the room for such jobs is full.
  JobPtr start(ReadPoint point, std::string user, JobRequest request, JobEntry::Origin origin,
               bool keep);
  // Does nothing to a job that has ended. A save ends once the log has said whether it was made,
  // and a copy once it is taken over.
  void cancel(JobEntry& job, std::string_view why);
  // The same, but always at once, since the job may be sending parts to a call that has ended.
  void abandon(JobEntry& job);
  // Ends a job that this node cannot go on with, but another could.
  void give_up(JobEntry& job, std::string_view why);

  // Cancels a job whose client has submitted it again.
  void supersede(JobEntry& job);
  // Does that to the call's earlier jobs, and for a while to any that come late.
  void note(const Succession& succession);
  bool remembers(const Succession& succession) const { return successions_.is_latest(succession); }

  // For a copy, or a job that has ended. It replaces whatever has that id.
  void keep(const JobPtr& job);
  bool has_room_for_guest(const ShelfNeed& need) { return shelves_.has_room_for_guest(need); }
  // If it is running, its client is sent to another node.
  void forget(JobPtr job);
  // Runs what was a copy.
  void resume(const JobPtr& job, Task<ReadPoint> opening);
  std::vector<JobPtr> kept_jobs() const;
  JobPtr entry(JobId id) const;  // Or null.
  bool has(const JobEntry& job) const { return entry(job.summary.id).get() == &job; }
  // The other node that has all of it, or null.
  const NodeInfo* backup_of(const JobEntry& job) const;
  // Throws kInvalidInput unless the asker may see it.
  JobPtr find(const JobName& name) const;
  std::function<void(const JobPtr&)> on_end;

  size_t count(JobState state) const;
  void add_running(std::map<std::string, Usage::Totals>& users) const;
  // Whether one is reading the table at an earlier snapshot, which no tag keeps.
  bool has_job_before(const std::string& table, Epoch snapshot) const;
  // Whether a job is under way, or a result waits to be picked up.
  bool is_in_use() const;
  // Running jobs rank above all that have ended.
  std::vector<Finding> list(const Inquiry& inquiry) const;
  // What a running job has printed after that many bytes, if it is sure that its user may see it.
  Task<std::string> printed_after(const JobEntry& job, size_t bytes);

 private:
  using Age = std::pair<Time, JobId>;

  void require_room_for_request(const std::string& user, uint64_t bytes) const;
  void begin_running(const JobPtr& job);
  // For a job whose result or exception takes `bytes` so far, and is not sent as it comes.
  Task<> wait_to_collect(Age age, uint64_t bytes);
  void stop(JobEntry& job, JobFailure failure);
  Task<> drive(JobEntry& job, ReadPoint point);
  void finish(JobEntry& job, JobReport report, Rope reply);
  void fail(JobEntry& job, JobOutcome outcome);

  void shelve(const JobPtr& job);
  // Leaves a stub, if anybody may yet ask for its result.
  void drop_for_room(const JobPtr& job);
  void tend_oversize();
  Task<> tend();
  void end_superseded();

  // Why nothing that the job has read may leave the node, if so: a lowered right, or a purge.
  std::optional<Error> ban_on(const JobEntry& job) const;
  // Before any of a running job's result leaves the node. Throws its ban, or kUnavailable.
  Task<> check_rights(const JobEntry& job, Time deadline);
  // What may be shown of a job that has ended: itself, or its stub. Throws kUnavailable.
  Task<JobPtr> clear_to_leave(JobPtr job);
  void enforce_ban(const JobPtr& job);
  void note_last_readers(const LayoutChange& change);
  bool may_read(const JobEntry& job, TableId table) const;

  JobSummary summarize(const JobEntry& job) const;
  Task<JobDetails> describe(JobName name);
  Task<ReplyPart> read_reply(ReadReply request);

  Env& env_;
  StoreNode& store_;
  ClusterView& view_ = store_.view();
  JobService& jobs_;
  Access& access_;
  AuditLog& audit_;
  Metrics& metrics_;
  uint64_t kept_bytes_;
  uint64_t most_result_bytes_;
  Duration patience_for_pick_up_;
  std::map<std::string, uint64_t> request_bytes_;  // Of each user's large jobs that are running.
  std::map<Age, uint64_t> collecting_;             // The bytes of results that are not yet whole.
  std::map<JobId, JobPtr> all_;
  std::map<JobId, JobPtr> running_;
  JobShelves shelves_{kept_bytes_, env_.memory().reservable() / 4};
  // The newest result that found no room there. It stays only while nothing needs its memory.
  JobPtr oversize_;
  Duration oversize_spared_{};  // For a pick-up, though its memory was needed.
  Successions successions_;
  Epoch last_purge_;
  std::shared_ptr<void> listening_;
  Service service_;
  TaskGroup tasks_;
};

}  // namespace chunkwise
