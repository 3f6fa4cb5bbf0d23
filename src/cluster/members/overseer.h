// What a member of the log does besides voting. Any member serves the feed and the layout. The
// leader also takes the census, replaces slow relays, gives out credit, advances the retention
// epoch, and abandons idle loads. For the node's thread only.
#pragma once

#include "cluster/cluster_client.h"
#include "cluster/credit_bank.h"
#include "cluster/members/heartbeats.h"
#include "cluster/members/lag_watch.h"
#include "cluster/state/load_room.h"
#include "cluster/state/state.h"
#include "log/member.h"

namespace chunkwise {

class Overseer {
 public:
  Overseer(Env& env, LogMember& member, const ClusterState& state, ClusterClient& client,
           const ClusterSettings& settings);

  const Census& census() const { return census_; }
  // What it tells the nodes as the leader.
  const LostRanges& lost() const { return lost_; }
  // The unchecked nodes (see Health) that have reported what they lack.
  Witnesses ready_for_check() const;
  // `lost` allows for all that the `checked` nodes lack.
  void set_lost(LostRanges lost, const Witnesses& checked);
  // The last leader's word.
  void inherit(const ClusterView& view);

 private:
  struct Sample {
    Duration time;  // As `working_time_`.
    Epoch epoch;
  };

  Task<Feed> on_read_feed(ReadFeed request);
  Task<WholeLayout> on_read_layout(ReadLayout request);
  Task<> wait_to_send(size_t items);
  void require_leadership();
  ReportCell::Reply on_report(ReportCell request);
  void note_progress(NodeId node, Epoch epoch);
  void note_return(NodeId id, const NodeReport& sent);
  Task<AskCredit::Reply> on_ask_credit(AskCredit ask);

  Task<> watch_forever();
  bool follow_leadership();
  Task<> clean_up_forever();
  std::vector<Command> clean_up_commands();
  void sample_epoch();
  Epoch epoch_as_of(Duration ago) const;

  Env& env_;
  LogMember& member_;
  const ClusterState& state_;
  ClusterClient& client_;
  const ClusterSettings& settings_;

  std::optional<Time> last_led_;
  Census census_;
  std::set<NodeId> suspects_;
  std::set<NodeId> failing_;
  LostRanges lost_;
  std::set<NodeId> unchecked_;
  Witnesses checked_;
  Epoch to_flush_;
  std::optional<CreditBank> credit_;
  LagWatch lags_{settings_};
  WaitList reported_;
  // It passes only while this node sees the log work, since no lease can be renewed otherwise.
  Duration working_time_{};
  std::deque<Sample> samples_;
  LoadRoom load_room_;

  Semaphore large_replies_{1};
  Time next_large_reply_;

  Service service_;
  Service reports_;
  TaskGroup tasks_;
};

}  // namespace chunkwise
