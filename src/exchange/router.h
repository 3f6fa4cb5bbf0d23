// Takes a call to any node in at most two hops: directly inside the cell or in a cluster of a few
// cells, and otherwise through this node's counterpart in the other cell. So no node has more peers
// than a few cells have nodes. It waits for as long as the next node answers pings. For the node's
// thread only.
#pragma once

#include <map>

#include "cluster/peer_health.h"
#include "exchange/calls.h"

namespace chunkwise::exchange {

// kScratchLost: what the job kept on `node` is gone, or out of reach.
Error lost_on(NodeId node, std::string_view how);

class Router {
 public:
  // A node is given up on once it has been down for three times `silence_limit`, or for as long as
  // the job had run: waiting any longer for it costs more than starting again without it.
  Router(Env& env, const ClusterView& view, PeerHealth& health, Duration silence_limit)
      : env_(env), view_(view), health_(health), silence_limit_(silence_limit) {}

  // Throws the handler's error, or kScratchLost.
  template <class Body>
  Task<typename Body::Reply> call(NodeId to, Body body) {
    const Routed<Body> routed{to, std::move(body)};
    const Duration patience = patience_for(routed.body);
    Watch watch;
    for (Tries tries; true;) {
      const NodeId hop = hop_to(to);
      Completions<typename Body::Reply> reply;
      reply.add(env_.rpc().call(address_of(hop), routed, tries.timeout));
      if (watch.node != hop) watch = {hop, env_.now(), patience};
      auto done = co_await reply.next_within(check_interval());
      while (!done && (hop == to ? !is_lost(watch) : !is_down(hop, watch.since))) {
        done = co_await reply.next_within(check_interval());
      }
      if (done && done->result.ok()) {
        note_reply(hop);
        co_return done->result.take();
      }
      if (!done && hop == to) throw lost_on(to, "it is silent");
      co_await pause(to, tries, patience, done ? done->result.error() : silent(hop));
    }
  }

  // Sends one message to each other cell. The replies are in no particular order.
  template <class Body>
  Task<std::vector<typename Body::Reply>> call_all(std::vector<Routed<Body>> all) {
    std::map<CellId, RoutedBatch<Body>> by_cell;
    for (Routed<Body>& routed : all) {
      const NodeInfo* info = view_.layout().node(routed.to);
      by_cell[info != nullptr ? info->cell : view_.cell()].calls.push_back(std::move(routed));
    }
    std::vector<Task<typename RoutedBatch<Body>::Reply>> calls;
    for (auto& [cell, batch] : by_cell) {
      if (cell == view_.cell()) {
        calls.push_back(call_each(std::move(batch)));
        continue;
      }
      NodeId first = counterpart(view_.self(), cell);
      if (std::ranges::count(batch.calls, first, &Routed<Body>::to) == 0) {
        first = batch.calls[view_.self().value % batch.calls.size()].to;
      }
      calls.push_back(call(first, std::move(batch)));
    }
    std::vector<typename Body::Reply> replies;
    for (auto& some : co_await when_all(std::move(calls))) {
      std::ranges::move(some, std::back_inserter(replies));
    }
    co_return replies;
  }

  // `handler` is called with the bodies of calls for this node.
  template <class Body, class Handler>
  void serve(Handler handler) {
    service_.serve<Routed<Body>>([this, handler](Routed<Body> routed) {
      // A node that has just restarted knows of no other, and would report them lost.
      if (!view_.self())
        throw Error(ErrorCode::kStale, "{} is not in the cluster yet", env_.address());
      if (routed.to != view_.self()) return call(routed.to, std::move(routed.body));
      return handler(std::move(routed.body));
    });
    if constexpr (requires { Body::kBatchMethod; }) {
      serve<RoutedBatch<Body>>(
          [this](RoutedBatch<Body> batch) { return call_each(std::move(batch)); });
    }
  }

  const ClusterView& view() const { return view_; }
  // Whether any node may call any other directly.
  bool is_meshed() const;
  // Throws kScratchLost.
  CellId cell_of(NodeId node) const;
  // The node in `cell` that `node` talks to: itself in its own cell, and none if all are down.
  NodeId counterpart(NodeId node, CellId cell) const;

  // Throws kScratchLost once one of `nodes` is given up on. Whoever waits for them must ping them.
  Task<> watch(std::vector<NodeId> nodes, Inventory job);

  // For a node that this one seldom calls, this is only what the cluster's heartbeats say.
  bool seems_down(NodeId node) const { return is_down(node, env_.now()); }
  // It counts as down until it answers a ping.
  void give_up(NodeId node) const;
  // Whether a job should give it more work.
  bool may_keep_rows(NodeId node) const;

 private:
  struct Watch {
    NodeId node;
    Time since;
    Duration patience{};
    std::optional<Time> down_since;
  };

  struct Tries {
    Duration timeout = 2s;  // Every call may be made again, in case a message was lost.
    Duration backoff = 2ms;
    std::optional<Time> failing_since;
  };

  template <class Body>
  Task<std::vector<typename Body::Reply>> call_each(RoutedBatch<Body> batch) {
    std::vector<Task<typename Body::Reply>> calls;
    for (Routed<Body>& routed : batch.calls) {
      calls.push_back(call(routed.to, std::move(routed.body)));
    }
    return when_all(std::move(calls));
  }

  Duration patience_for(const Inventory& job) const {
    return std::clamp(Duration(job.age_nanoseconds), 2 * check_interval(), patience_);
  }
  template <class Body>
  Duration patience_for(const Body& body) const {
    if constexpr (requires { body.calls; }) {
      return body.calls.empty() ? patience_ : patience_for(body.calls.front().body);
    } else if constexpr (requires { body.step; }) {
      return patience_for(body.step.inventory);
    } else if constexpr (requires { body.inventory; }) {
      return patience_for(body.inventory);
    } else {
      return patience_;
    }
  }

  Duration check_interval() const { return patience_ / 32; }
  // If it was asked `since`, and has been quiet for a while, it is pinged.
  bool is_down(NodeId node, Time since) const;
  void note_reply(NodeId node) const;
  NodeId hop_to(NodeId to) const;
  const Address& address_of(NodeId node) const;
  bool is_lost(Watch& watch) const;
  static Error silent(NodeId node);
  Task<> pause(NodeId to, Tries& tries, Duration patience, Error error);

  Env& env_;
  const ClusterView& view_;
  PeerHealth& health_;
  Duration silence_limit_;
  Duration patience_ = 3 * silence_limit_;
  Service service_{env_.rpc()};
};

}  // namespace chunkwise::exchange
