// The record of who did what: JSON lines in files in the node's folder. Events wait in
// memory for a moment, and another thread formats and writes them, so no request waits for it. Two
// more nodes get a copy. Lines that the disk does not take wait until it does. For the
// node's thread only.
#pragma once

#include <atomic>
#include <deque>

#include "io/real/real_env.h"
#include "server/audit/audit_mender.h"
#include "server/audit/audit_purge.h"
#include "server/inquiry.h"
#include "server/jobs/job_report.h"

namespace chunkwise {

class AuditLog {
 public:
  // One request's event. It is put on record at each step, since the node may not live to see the
  // next, and searches show only the latest. A step that is outdated while it waits is left out.
  class Request {
   public:
    explicit Request(AuditLog& log);
    // `event` has "user", "table" and "action", in that order, and any others.
    void note(const Json& event);

   private:
    AuditLog& log_;
    Json head_;
    uint64_t steps_ = 0;
    std::set<std::string> of_others_;  // At any step, since it may drop them.
    std::shared_ptr<std::atomic<bool>> is_outdated_;
  };

  AuditLog(Env& env, const Credentials& credentials, const ClusterView& view,
           const std::filesystem::path& folder, uint64_t total_bytes);

  void add_job(JobSummary job, std::shared_ptr<const JobRequest> request);

  // Writes what is waiting.
  Task<> flush();
  bool has_handed_over() const { return mender_.has_handed_over(); }
  // Whether its files may have what the purges through `epoch` take out.
  bool awaits_purge(Epoch epoch);
  // See AuditPurge::Remains.
  std::set<std::string> remains_of(const std::string& table) const;
  // The newest events that match; or with `inquiry.source`, that source text.
  Task<std::vector<Finding>> search(Inquiry inquiry);

 private:
  class Files;
  using Event = std::function<void(Files&)>;
  struct Line {
    std::string text;
    std::string user;
    bool is_copy = false;
  };
  using Lines = std::deque<std::shared_ptr<const Line>>;

  // What each user has of a bounded amount. One who has more than is left gets no more.
  struct Holdings {
    uint64_t total = 0;
    std::map<std::string, uint64_t> by_user;

    bool has_room(const std::string& user, uint64_t most) { return total + by_user[user] < most; }
    void add(const std::string& user, uint64_t amount);
  };

  // Those of the tables that another user has made; see AuditShares.
  std::set<std::string> of_others(const std::string& user,
                                  const std::set<std::string>& tables) const;
  void queue(const std::string& user, Event event);
  Task<> take(CopyEvents copy);
  // Makes lines of the events that wait, for the disk and the other nodes.
  Task<> share();
  void keep(Line line);
  // False if the disk failed.
  Task<bool> write();
  std::shared_ptr<const AuditPurge> newest_purge();
  Task<> purge();

  Env& env_;
  const ClusterView& view_;
  AuditCopier copier_;
  std::shared_ptr<Files> files_;
  AuditMender mender_;
  std::vector<Event> waiting_;
  Holdings waiting_counts_;
  Lines unwritten_;
  Holdings unwritten_bytes_;
  Time progressed_at_;
  std::shared_ptr<const AuditPurge> purge_ = std::make_shared<AuditPurge>();
  Epoch purged_;  // Its files, since the node started.
  AuditPurge::Remains remains_;
  Semaphore sharing_{1};
  Semaphore writing_{1};
  Semaphore searching_{1};
  Signal work_;
  Signal kept_;
  Signal written_;
  Signal purge_awaited_;
  Service service_;
  TaskGroup tasks_;
};

}  // namespace chunkwise
