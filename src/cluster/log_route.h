// A node's way to the commit log: through a relay of its cell, and from the relays of many cells
// through one of the log's followers. A node that keeps sending commands connects to the next step
// itself, so that its writes wait for no relay. Each step joins the calls that it gets, so the
// leader hears from few nodes. Each has other nodes to choose from and holds no state, so one that
// stops costs a tick. For the node's thread only.
#pragma once

#include "cluster/members/member_link.h"
#include "log/detour.h"
#include "log/member.h"

namespace chunkwise {

inline namespace commit_log {  // The analysis has a LogRoute too.

class LogRoute final : public raft::Detour {
 public:
  LogRoute(Env& env, const ClusterView& view, LogClient& log, const LogMember& member,
           MemberLink& members, PeerHealth& health, const ClusterSettings& settings);

  // Until a node has joined, its calls to the log may go through one that has. Empty for none.
  void set_sponsor(Address sponsor) { sponsor_ = std::move(sponsor); }
  // The followers through which relays call, best first. None while cells are few.
  std::vector<Address> followers() const;

  // As MemberLink::call, for a node that reads the feed for itself alone.
  Task<Feed> read_feed(ReadFeed request, Duration timeout);

  bool is_crowded() const override { return view_.has_relays(); }
  bool has_next_hop() const override { return next().hop != Hop::kLeader; }
  Task<raft::PassedAnswer> send(raft::Call call, Duration hold) override;

 private:
  // A call only goes further along these, so it cannot circle.
  enum class Hop : uint8_t { kSponsor, kRelay, kFollower, kLeader };
  struct Step {
    Hop hop = Hop::kLeader;
    std::vector<Address> peers;
  };
  struct PassCall;
  struct PassFeed;

  Step next() const;
  std::optional<Address> short_cut();
  Task<> connect(Address member);
  Task<std::optional<Feed>> pass_feed(PassFeed request);

  Env& env_;
  const ClusterView& view_;
  LogClient& log_;
  const LogMember& member_;
  MemberLink& members_;
  PeerHealth& health_;
  const ClusterSettings& settings_;
  Address sponsor_;
  Address connected_;
  Time connected_until_;
  Semaphore feed_turn_{1};
  Service service_;
  TaskGroup connecting_;
};

}  // namespace commit_log
}  // namespace chunkwise
