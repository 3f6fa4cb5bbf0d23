// A node's Prometheus metrics. No label holds a user's or a table's name, so users' shares are
// kept apart. For the node's thread only.
#pragma once

#include "jobs/usage.h"
#include "server/jobs/job_report.h"

namespace chunkwise {

// A number that is read when it is asked for. One whose name ends in _total is a counter.
struct Vital {
  // So that none can be made without its help.
  Vital(std::string name, Json value, std::string help)
      : name(std::move(name)), value(std::move(value)), help(std::move(help)) {}

  std::string name;
  Json value;
  std::string help;
};

class Metrics {
 public:
  Metrics(Env& env, Usage& usage);
  ~Metrics();

  void count_request(std::string_view route, unsigned status, Duration taken);
  void count_job(const JobSummary& job, const JobReport& report);
  void count_written(const std::string& user, uint64_t records);

  uint64_t records_written() const { return records_written_; }

  std::string render(const std::vector<Vital>& vitals) const;
  // Only the few vitals that say whether the cluster serves.
  static std::string render_alerts(const std::vector<Vital>& vitals);

 private:
  struct Families;
  Env& env_;
  std::unique_ptr<Families> families_;
  uint64_t records_written_ = 0;
  Usage& usage_;
};

}  // namespace chunkwise
