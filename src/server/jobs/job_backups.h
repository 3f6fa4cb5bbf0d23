// Lets a submitted job, and its result, outlive their node. Each has a copy in the memory of a
// backup node. When either of the two restarts or is lost, the other makes a new copy, and takes
// the job over under the same id if it had not ended. Both may run it for a moment, which is
// harmless: they read one snapshot, and a save is made once.
//
// Any message may be lost, so neither believes for long what it last heard: each second it asks
// its partner whether that still holds. Where two nodes have different things of a job,
// JobPlace::outranks says which must go. For the node's thread only.
#pragma once

#include "server/jobs/job_opener.h"
#include "server/jobs/result_files.h"

namespace chunkwise {

struct OfferJob;
struct CopyJob;
struct CompareJobs;
enum class CopyVerdict : uint8_t;
enum class Difference : uint8_t;

// What the nodes that may have a job say of it.
struct JobSearch {
  std::vector<JobPlace> places;  // The best to ask first.
  std::vector<NodeId> silent;    // Any of these may have it too.
};

class JobBackups {
 public:
  JobBackups(Env& env, StoreNode& store, JobService& jobs, JobOpener& opener, JobBook& book);

  // Tries to bring the job's copy up to date, for a moment at most.
  Task<> copy_now(JobPtr job);
  // For a node that is about to stop. It also writes its results to its disk, for its next start.
  Task<> hand_over();

  Task<JobSearch> locate(JobName name);
  const ResultFiles& files() const { return files_; }

 private:
  using Partner = JobEntry::Partner;

  Partner self() const { return {view_.self(), view_.incarnation()}; }
  bool is_gone(const Partner& partner) const { return partner.find(view_) == nullptr; }
  bool answers(NodeId node) const { return store_.health().state(node) < PeerState::kSilent; }
  // As JobBook::find, but throws kUnavailable while the node may yet find the job on its disk.
  JobPtr find(const JobName& name) const;
  void tend(const JobPtr& job);
  Task<> tend_forever();

  // The best node for a copy, of those that have not been tried. The partner, if it is as good.
  Partner choose_partner(const JobEntry& job, const std::set<NodeId>& tried) const;
  // Whether it has a copy, and no node is further apart than the one which has that.
  bool is_well_copied(const JobEntry& job) const;
  bool needs_copy(const JobEntry& job) const;
  Task<> update_copy(JobPtr job);
  // Gives `form`, which is the job or its stub, to the first node that has room.
  Task<CopyVerdict> place_copy(JobPtr job, JobPtr form);
  Task<CopyVerdict> send_copy(Address address, JobPtr form, bool may_borrow);
  CopyVerdict judge(const OfferJob& offer);
  Task<CopyVerdict> receive(CopyJob copy);

  Task<> compare_with(Partner partner, std::vector<JobPtr> jobs);
  std::map<JobId, Difference> compare(const CompareJobs& theirs) const;
  // Lets go of the job if `other` outranks what is here, and says whether it did.
  bool yield_to(const JobPlace& other, const JobPtr& job);
  // The same for whatever the job's other nodes have. Gives those that did not answer.
  Task<std::vector<NodeId>> yield_to_others(JobPtr job);
  void spread_news();

  Task<> take_over_unless_stale(JobPtr job);
  void take_over(const JobPtr& job);
  Task<ReadPoint> reopen(JobEntry& job);
  Task<std::string> cancel(CancelJob request);

  Env& env_;
  StoreNode& store_;
  const ClusterView& view_ = store_.view();
  JobService& jobs_;
  JobOpener& opener_;
  JobBook& book_;
  ResultFiles files_{env_, book_};
  Semaphore sending_{4};
  std::set<Partner> being_compared_;
  std::set<JobId> news_;  // Nodes besides the partner may have something older of these.
  Service service_{env_.rpc()};
  TaskGroup tasks_;
};

}  // namespace chunkwise
