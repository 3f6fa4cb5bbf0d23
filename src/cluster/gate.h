// A cell's way out. In a large cluster, a node's writes and its calls to the log pass through one
// node of its cell, so that the log and the relays deal with cells and not with nodes. The gate
// holds no state: a node that gets no answer takes the next one. For the node's thread only.
#pragma once

#include "cluster/cluster_view.h"
#include "cluster/member_link.h"
#include "cluster/peer_health.h"
#include "cluster/settings.h"
#include "log/detour.h"
#include "log/member.h"

namespace chunkwise {

class Gate final : public raft::Detour {
 public:
  Gate(Env& env, const ClusterView& view, LogClient& log, const LogMember& member,
       MemberLink& members, PeerHealth& health, const ClusterSettings& settings);

  bool is_crowded() const override;
  // The cell's gate; empty if it is this node.
  Address choose();
  // Calls a gate, which may take `hold` to answer. After a failure, `choose` may give another.
  template <class Request>
  Task<typename Request::Reply> call(Address gate, Request request, Duration hold) {
    auto reply = co_await attempt(health_.call({gate}, std::move(request), hold + kSlack));
    if (reply) {
      patience_ = kFirstPatience;
    } else {
      note_failure(gate, reply.error());
    }
    co_return reply.take();
  }

  // Until a node has joined, its calls to the log may go through one that has. Empty for none.
  void set_sponsor(Address sponsor) { sponsor_ = std::move(sponsor); }

  // As MemberLink::call, for a node that reads the feed for itself alone.
  Task<Feed> read_feed(ReadFeed request, Duration timeout);

  Address next_hop() override;
  Task<raft::PassedAnswer> send(Address hop, raft::Call call, Duration hold) override;

 private:
  struct PassCall;
  struct PassFeed;
  static constexpr Duration kSlack = 500ms;
  static constexpr Duration kFirstPatience = 1s;

  void note_failure(const Address& gate, const Error& error);
  Task<raft::PassedAnswer> pass_call(PassCall request);
  Task<std::optional<Feed>> pass_feed(PassFeed request);

  Env& env_;
  const ClusterView& view_;
  LogClient& log_;
  const LogMember& member_;
  MemberLink& members_;
  PeerHealth& health_;
  const ClusterSettings& settings_;
  Address sponsor_;
  std::map<Address, Time> shunned_until_;
  Duration patience_ = kFirstPatience;  // With gates that answer, but only with failures.
  Time patient_until_;
  Semaphore feed_turn_{1};
  Service service_;
};

}  // namespace chunkwise
