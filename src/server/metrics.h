// A node's Prometheus metrics. No label holds a user's or a table's name. For the node's thread
// only.
#pragma once

#include "server/job_report.h"

namespace chunkwise {

class Metrics {
 public:
  Metrics();
  ~Metrics();

  void count_request(std::string_view route, unsigned status, Duration taken);
  void count_job(const JobSummary& job, const JobReport& report);
  void count_written(uint64_t records);

  // `vitals` are numbers by name. Those whose names end in _total are counters.
  std::string render(const Json& vitals) const;
  // Only the few vitals that say whether the cluster serves.
  static std::string render_alerts(const Json& vitals);

 private:
  struct Families;
  std::unique_ptr<Families> families_;
};

}  // namespace chunkwise
