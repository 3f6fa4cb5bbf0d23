// On the log's leader: passes over relays that lag far behind the other relays, so that the next
// nodes of their cells take their places, and likewise the followers that others call or read from.
// If most lag it is the load, and none is replaced. Not thread-safe.
#pragma once

#include <deque>

#include "cluster/layout.h"
#include "cluster/settings.h"
#include "io/clock.h"

namespace chunkwise {

class LagWatch {
 public:
  explicit LagWatch(const ClusterSettings& settings) : settings_(settings) {}

  const std::set<NodeId>& passed_over() const { return passed_over_; }
  // Until then, how fast the slowest cell has been says nothing of how fast it will be.
  Time catching_up_until() const { return catching_up_until_; }
  // Forgets all else, and goes on from the last leader's word.
  void inherit(std::set<NodeId> passed_over);

  void note_log(Epoch epoch, Time now);
  // A relay pulls from itself, so its own progress is that of its rounds.
  void note_progress(NodeId node, Epoch epoch, Time now);
  // `round_trips` are those to the other members.
  void look(const Layout& layout, const std::set<NodeId>& suspects,
            const std::map<Address, Duration>& round_trips, Time now);

 private:
  struct Progress {
    Epoch epoch;
    Time time;
  };
  struct Post {
    Time since;
    Progress progress;
  };

  using Lags = std::vector<std::pair<Duration, NodeId>>;

  std::vector<NodeId> outliers(const Lags& lags, Duration tolerated);
  Lags lags_of_relays(const Layout& layout, const std::set<NodeId>& suspects, Time now);
  Duration lag_of(const Post& post, Duration between_reports, Time now) const;
  void pass_over(const Layout& layout, NodeId id, Time now);

  const ClusterSettings& settings_;
  std::deque<Progress> log_;  // When it was first seen at each epoch, lately.
  std::map<NodeId, Post> posts_;
  std::map<NodeId, Duration> peaks_;
  std::set<NodeId> late_;  // At the last look.
  std::set<NodeId> passed_over_;
  std::map<NodeId, Time> passed_at_;
  Time catching_up_until_;
};

}  // namespace chunkwise
