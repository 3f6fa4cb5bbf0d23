// What a node has of one job: as its driver, or as the backup of another node. For the node's
// thread only.
#pragma once

#include "server/jobs/job_calls.h"
#include "server/jobs/job_report.h"

namespace chunkwise {

struct JobEntry {
  // Held while the client that sent the job waits for it.
  class Follower {
   public:
    explicit Follower(std::shared_ptr<JobEntry> job) : job_(std::move(job)) { ++job_->followers; }
    Follower(const Follower&) = delete;
    ~Follower() { --job_->followers; }

   private:
    std::shared_ptr<JobEntry> job_;
  };

  struct Partner {
    NodeId node;
    Incarnation incarnation;

    // Null if it has restarted, has left or is a suspect.
    const NodeInfo* find(const ClusterView& view) const;

    auto operator<=>(const Partner&) const = default;
    CW_FIELDS(node, incarnation)
  };

  // What it takes, besides the request, to open it on any node. As in ReadPoint.
  struct Origin {
    JobNeeds needs;
    ChangeAttempt attempt;
    std::string token;
    decltype(ReadPoint::second_samples) second_samples;
    std::vector<uint64_t> columns;  // How many of each table's it sees.
    Epoch opened;                   // The view's, when its user's rights were last checked.
    CallId call;                    // None unless it is kept, and its client numbers its attempts.

    CW_FIELDS(needs.python, needs.packages, attempt, token, second_samples, columns, opened, call)
  };

  enum class Copied : uint8_t { kRequest, kStub, kResult };

  bool saves() const { return request->save_as && !request->explain; }
  // Only the log can say whether such a job has saved its result, so it is not just stopped.
  bool may_be_saved() const {
    return request->save_as && (may_be_repeated || origin.attempt.number > 0 ||
                                progress->may_run_twice || progress->committing);
  }
  bool has_answered() const {
    return summary.state == JobState::kDone || summary.state == JobState::kRaised;
  }
  bool is_copy_current() const {
    return copied == (summary.ended() ? Copied::kResult : Copied::kRequest);
  }
  // What keeping it costs.
  uint64_t size() const;
  JobPlace place_on(NodeId node) const;

  JobSummary summary;
  std::vector<TableId> tables;  // That it may read.
  // Of those that this node saw dropped: who had a right on each then, its user or a group.
  std::multimap<TableId, std::string> last_readers;
  std::shared_ptr<const JobRequest> request;
  std::shared_ptr<JobProgress> progress;
  std::weak_ptr<const PrintedSoFar> printed;  // While it runs here.
  Time started;
  Time deadline;
  bool keep = false;  // Its reply can be picked up.
  Time wanted_until;  // For that, a drained node stays this long.
  Time read_until;    // Somebody may be about to ask for the next part.
  bool has_packages = false;
  Origin origin;
  Promise<std::string> cancelled;  // If it may be saved, or is a copy.
  bool may_be_repeated = false;    // Its request names its attempt at a save, and so does any copy.
  bool is_superseded = false;      // By a later attempt of its client's.
  bool is_given_up = false;        // It is here only so that its backup node learns of that.
  bool audited_running = false;
  int followers = 0;

  bool is_copy = false;
  bool is_guest = false;  // It came as a copy, and has that room even once the other node is gone.
  Partner partner;        // The other node that has it.
  Copied copied = Copied::kRequest;  // What that one was last given.
  // A request whose result was too large to copy, and has been picked up from the other node.
  bool is_spare = false;
  uint64_t takeovers = 0;
  std::set<NodeId> given_up_by;  // Earlier drivers that were up when it was taken from them.
  bool is_tended = false;        // It is being copied or taken over.
  Time copy_after;

  Promise<> ended;
  bool is_unclaimed = false;
  bool should_be_retried = false;    // It has failed in a way that says so.
  bool has_data = false;             // Its reply may hold records.
  bool is_stub = false;              // See `stub_of`.
  JobReport report;                  // Only what the receipt and a stub need.
  MemoryBudget::Reservation memory;  // For a large request, until the job ends.
  Rope reply;
  TaskGroup task;
};

using JobPtr = std::shared_ptr<JobEntry>;

inline constexpr size_t kMostParameterBytesShown = 10'000;

// Enough to describe a job that has ended. Long sources are left out.
std::shared_ptr<const JobRequest> abridge(const JobRequest& request);

// What stands for an ended job whose result is not kept. It has nothing of any table, but says how
// the job ended: a save keeps its count, and a failure its code. Any other's reply is `why`.
JobPtr stub_of(const JobEntry& job, const Error& why);

}  // namespace chunkwise
