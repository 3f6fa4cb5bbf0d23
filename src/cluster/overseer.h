// What a member of the log does besides voting. Any member serves the feed and the layout. The
// leader also takes the census, advances the retention epoch, and abandons idle loads.
// For the node's thread only.
#pragma once

#include "cluster/cluster_client.h"
#include "cluster/pulse.h"
#include "cluster/relay_watch.h"
#include "cluster/state.h"
#include "log/member.h"

namespace chunkwise {

class Overseer {
 public:
  Overseer(Env& env, LogMember& member, const ClusterState& state, const ClusterView& view,
           ClusterClient& client, const ClusterSettings& settings);

  const Census& census() const { return census_; }

 private:
  struct Sample {
    Time time;
    Epoch epoch;
  };

  Task<Feed> on_read_feed(ReadFeed request);
  Task<WholeLayout> on_read_layout(ReadLayout request);
  Task<> wait_to_send(size_t items);
  Health on_report(ReportCell request);

  Task<> watch_forever();
  bool follow_leadership();
  Task<> clean_up_forever();
  std::vector<Command> clean_up_commands() const;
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
  RelayWatch relays_;
  std::deque<Sample> samples_;

  Semaphore large_replies_{1};
  Time next_large_reply_;

  Service service_;
  Service reports_;
  TaskGroup tasks_;
};

}  // namespace chunkwise
