// All that this node knows of each peer's health, for every part that chooses among peers. It knows
// sooner than the cluster's suspects do, so a bad peer costs one wait and not one for each request.
// A slow answer proves nothing, since the peer may be waiting for another. So a peer is given up on
// only when it leaves a ping unanswered, and all callers share the pings. For the node's thread
// only.
#pragma once

#include <map>

#include "cluster/cluster_view.h"

namespace chunkwise {

// From best to worst.
enum class PeerState : uint8_t {
  kGood,
  kShunned,  // It has lately been late or has failed, so others are preferred.
  kSilent,   // It has left a ping unanswered, and has said nothing since.
  kSuspect,  // The whole cluster has not heard from it.
};

inline bool is_silence(const Error& error) {
  return error.code() == ErrorCode::kTimeout || error.code() == ErrorCode::kUnreachable;
}

class PeerHealth {
 public:
  static constexpr Duration kPingTimeout = 400ms;
  // What a peer that has stopped costs a call that another could answer.
  static constexpr Duration kTick = 50ms;

  // One for each node, since it also answers the pings.
  PeerHealth(Env& env, const ClusterView& view);

  PeerState state(const Address& peer) const;
  PeerState state(NodeId node) const;
  bool is_silent(NodeId node) const;
  // Puts the best first, and otherwise keeps their order.
  void rank(std::vector<Address>& peers) const;
  // Those that are silent and not yet suspects.
  std::vector<NodeId> silent() const;

  // Whom this node should ask as its relay, best first. It is only this node itself if it is a
  // relay, or if there are none. When both are in doubt, the next in line is added.
  std::vector<Address> relays() const;

  // How long even a sound peer has lately taken over a ping: next to nothing, unless this node or
  // all around it are slow. Every wait for a peer allows for it, since asking others as well would
  // then only add to the load.
  Duration usual_trip() const;
  // Whether it has been over a tick in the last few seconds.
  bool is_all_slow() const { return env_.now() < all_slow_until_; }
  // For work of several trips. It is nothing unless all are slow.
  Duration allowance() const {
    return is_all_slow() ? 6 * std::max(usual_trip(), kTick) : Duration();
  }
  Duration tick() const { return kTick + 2 * usual_trip(); }

  void heard(const Address& peer);
  void shun(const Address& peer);
  void shun(NodeId node);
  // Counts it as silent until it answers a ping.
  void lose(const Address& peer, Duration timeout = kPingTimeout);
  // Pings it, unless it was heard from after `since`. It is silent if that takes over `timeout`.
  void check(const Address& peer, Time since, Duration timeout = kPingTimeout);

  // As Rpc::call, for a request that any of `peers` can answer, and that may run on several. It
  // asks the first, and the next as well whenever the last fails or is a tick late with a ping. It
  // throws the last failure, or kTimeout once all that remain are silent.
  template <class Request>
  Task<typename Request::Reply> call(std::vector<Address> peers, Request request,
                                     Duration timeout) {
    Completions<typename Request::Reply> calls;
    Attempts attempts{*this, std::move(peers)};
    while (true) {
      if (const Address* next = attempts.next())
        calls.add(env_.rpc().call(*next, request, timeout));
      auto done = co_await calls.next_within(kTick + usual_trip() / 2);
      if (!done) continue;
      attempts.note(done->index, done->result ? std::nullopt : std::optional(done->result.error()));
      if (done->result) co_return done->result.take();
    }
  }

 private:
  struct Peer {
    Time heard;
    Time shunned_until;
    std::optional<Time> pinged;  // When the oldest unanswered ping was sent.
    Duration last_ping{};        // How long its answer took.
    bool silent = false;
  };

  struct Trip {
    Address peer;
    Time ended;
    Duration length{};
  };

  // Those of one `call`.
  class Attempts {
   public:
    Attempts(PeerHealth& health, std::vector<Address> peers)
        : health_(health), peers_(std::move(peers)) {}
    // The peer to ask now, if any. Throws if there is no hope.
    const Address* next();
    void note(size_t index, std::optional<Error> failure);

   private:
    PeerHealth& health_;
    std::vector<Address> peers_;
    std::vector<bool> waiting_;  // For each that has been asked.
    Time last_asked_;
    std::optional<Error> failure_;
  };

  void start_pinging(const Address& peer, Duration timeout);
  Task<> ping_until_heard(Address address, Duration timeout);
  void note_trip(const Address& peer, Duration length);
  Duration slack_for(const Peer& peer) const { return 2 * std::max(peer.last_ping, usual_trip()); }
  bool is_late(const Address& peer) const;

  Env& env_;
  const ClusterView& view_;
  std::map<Address, Peer> peers_;
  std::array<Trip, 2> last_trips_;  // To different peers, the newest first.
  Trip usual_;
  Time all_slow_until_;
  Service service_;
  TaskGroup tasks_{Priority::kUrgent};
};

}  // namespace chunkwise
