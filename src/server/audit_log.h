// The record of who did what: JSON lines in rotating files in the node's folder. Events wait in
// memory for a moment, and another thread formats and writes them, so no request waits for it. Two
// more nodes get a copy. Lines that the disk does not take wait until it does. For the
// node's thread only.
#pragma once

#include <deque>

#include "io/real/real_env.h"
#include "server/audit_copier.h"
#include "server/inquiry.h"
#include "server/job_report.h"

namespace chunkwise {

class AuditLog {
 public:
  AuditLog(RealEnv& env, const ClusterView& view, const std::filesystem::path& folder,
           uint64_t total_bytes);

  void add_job(JobSummary job, std::shared_ptr<const JobRequest> request);
  // `event` has "user", "table" and "action", in that order, and any others.
  void add(const Json& event);

  // Writes what is waiting.
  Task<> flush();
  // The newest events that match; or with `inquiry.source`, that source text.
  Task<std::vector<Finding>> search(Inquiry inquiry);

 private:
  class Files;
  using Event = std::function<void(Files&)>;
  struct Line {
    std::string text;
    bool is_copy = false;
  };
  using Lines = std::deque<std::shared_ptr<const Line>>;

  void queue(Event event);
  // Makes lines of the events that wait, for the disk and the other nodes.
  Task<> share();
  void keep(Line line);
  // False if the disk failed.
  Task<bool> write();

  RealEnv& env_;
  AuditCopier copier_;
  std::shared_ptr<Files> files_;
  std::vector<Event> waiting_;
  Lines unwritten_;
  uint64_t unwritten_bytes_ = 0;
  Time progressed_at_;
  Semaphore sharing_{1};
  Semaphore writing_{1};
  Signal work_;
  Signal kept_;
  Signal written_;
  Service service_;
  TaskGroup tasks_;
};

}  // namespace chunkwise
