// Liveness. Every node reports to its cell's monitor, which is the first node of the cell that
// answers and can reach the log. The monitor passes the reports on to the log's leader in one
// message, and hands back the leader's word on health. Only being heard is evidence, so it does
// no harm when a cell has two monitors. For the node's thread only.
#pragma once

#include "cluster/census.h"
#include "cluster/cluster_view.h"
#include "cluster/member_link.h"
#include "cluster/settings.h"

namespace chunkwise {

struct AgedReport {
  NodeReport report;
  uint32_t age_ms = 0;

  CW_FIELDS(report, age_ms)
};

// To the leader. Anyone else throws kUnreachable.
struct ReportCell {
  static constexpr std::string_view kMethod = "cluster.report_cell";
  using Reply = Health;

  std::vector<AgedReport> reports;

  CW_FIELDS(reports)
};

class Pulse {
 public:
  Pulse(Env& env, ClusterView& view, MemberLink& members, const ClusterSettings& settings,
        std::function<NodeReport()> make_report);

  // It is also the node's relay.
  const Address& monitor() const { return monitor_; }
  Time monitor_since() const { return monitor_since_; }
  WaitList& monitor_changed() { return monitor_changed_; }
  // Takes the next one now, without waiting for a heartbeat to fail.
  void leave_monitor();

 private:
  struct Heard {
    NodeReport report;
    Time time;
  };
  struct Heartbeat;

  Task<> beat_forever();
  Task<bool> beat();
  NodeId choose_monitor();
  void shun(NodeId monitor);
  std::optional<Health> on_heartbeat(NodeReport report);
  Task<> report_forever();

  Env& env_;
  ClusterView& view_;
  MemberLink& members_;
  const ClusterSettings& settings_;
  std::function<NodeReport()> make_report_;

  Address monitor_;
  Time monitor_since_;
  WaitList monitor_changed_;
  std::map<NodeId, Time> shunned_until_;
  int monitors_without_leader_ = 0;  // In a row.

  // As a monitor.
  std::map<NodeId, Heard> heard_;
  Signal newcomer_;
  int failed_reports_ = 0;

  Service service_;
  TaskGroup tasks_{Priority::kUrgent};
};

}  // namespace chunkwise
