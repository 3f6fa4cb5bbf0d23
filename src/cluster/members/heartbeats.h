// Liveness. Every node reports to one of its cell's relays. A relay passes the reports on to the
// log's leader in one message, with how far its nodes have pulled, and hands back the leader's word
// on health. Only being heard is evidence, so it does no harm when more nodes act as relays. For
// the node's thread only.
#pragma once

#include "cluster/members/member_link.h"
#include "cluster/members/reach.h"
#include "cluster/replicas/replica_news.h"

namespace chunkwise {

struct AgedReport {
  NodeReport report;
  uint32_t age_ms = 0;

  CW_FIELDS(report, age_ms)
};

// To the leader. Anyone else throws kUnreachable.
struct ReportCell {
  static constexpr std::string_view kMethod = "cluster.report_cell";
  struct Reply {
    Health health;
    std::vector<uint64_t> versions;  // What Census::record gave for each report.

    CW_FIELDS(health, versions)
  };

  std::vector<AgedReport> reports;
  std::map<NodeId, Epoch> progress;
  uint32_t usual_trip_ms = 0;  // See PeerHealth.

  CW_FIELDS(reports, progress, usual_trip_ms)
};

// How often a relay tells the leader of progress. Together they do so about 80 times a second.
Duration progress_interval(const Layout& layout, const ClusterSettings& settings);

class Heartbeats {
 public:
  Heartbeats(Env& env, ClusterView& view, MemberLink& members, PeerHealth& health,
             const ClusterSettings& settings, std::function<Task<NodeReport>()> make_report);

  // The node has applied every epoch through this one.
  void note_progress(NodeId node, Epoch epoch);

 private:
  struct Heard {
    std::optional<NodeReport> report;  // Until the leader has it.
    Time time;
    Incarnation incarnation;
    std::optional<uint64_t> known;  // The leader's version of its replicas.
  };
  struct Heartbeat;
  struct Answer;

  Task<> beat_forever();
  Duration patience() const;
  Answer on_heartbeat(NodeReport report);
  Task<> report_forever();
  Task<> report();

  Env& env_;
  ClusterView& view_;
  MemberLink& members_;
  PeerHealth& health_;
  const ClusterSettings& settings_;
  std::function<Task<NodeReport>()> make_report_;
  PeerReach reach_{env_, view_, health_, settings_};
  ReplicaNews news_;

  // As a relay.
  std::map<NodeId, Heard> heard_;
  std::map<NodeId, Epoch> progress_;  // Since the last report.
  Epoch leaders_epoch_;
  Signal has_news_;
  int failed_reports_ = 0;

  Service service_;
  TaskGroup tasks_{Priority::kUrgent};
};

}  // namespace chunkwise
