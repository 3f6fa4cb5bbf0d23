// Takes a call to any node in at most two hops: directly inside the cell or in a cluster of a few
// cells, and otherwise through this node's counterpart in the other cell. So no node has more peers
// than a few cells have nodes. It waits for as long as the next node answers pings. For the node's
// thread only.
#pragma once

#include <functional>
#include <map>

#include "cluster/cluster_view.h"
#include "exchange/calls.h"

namespace chunkwise::exchange {

// kScratchLost: what the job kept on `node` is gone, or out of reach.
Error lost_on(NodeId node, std::string_view how);

// Whether a node seems to be down. If nothing has come from it `since`, it is pinged.
using IsDown = std::function<bool(NodeId node, Time since)>;

struct Liveness {
  IsDown is_down;
  std::function<void(NodeId)> heard;  // It has answered, and so needs no ping for now.
};

class Router {
 public:
  // A node is given up on once it has been down for `patience`, or for as long as
  // the job had run: waiting any longer for it costs more than starting again without it.
  Router(Env& env, const ClusterView& view, Liveness peers, Duration patience)
      : env_(env),
        view_(view),
        is_down_(std::move(peers.is_down)),
        heard_(std::move(peers.heard)),
        patience_(patience) {}

  // Throws the handler's error, or kScratchLost.
  template <class Body>
  Task<typename Body::Reply> call(NodeId to, Body body) {
    const Routed<Body> routed{to, std::move(body)};
    const Inventory* job = job_of(routed.body);
    const Duration patience = job != nullptr ? patience_for(*job) : patience_;
    // A job cannot do without its driver's node, but it can without one that does not reach it.
    const NodeId culprit = job != nullptr && job->space.driver == to ? view_.self() : to;
    Watch watch;
    for (Tries tries; true;) {
      const NodeId hop = hop_to(to, job);
      Completions<typename Body::Reply> reply;
      reply.add(env_.rpc().call(address_of(hop), routed, tries.timeout));
      if (watch.node != hop) watch = {hop, env_.now(), patience};
      auto done = co_await reply.next_within(check_interval());
      while (!done && (hop == to ? !is_lost(watch) : !is_down_(hop, watch.since))) {
        done = co_await reply.next_within(check_interval());
      }
      if (done && done->result.ok()) {
        heard_(hop);
        co_return done->result.take();
      }
      if (!done && hop == to) throw lost_on(to, "it is silent").blaming(culprit);
      co_await pause(to, hop, culprit, tries, patience, done ? done->result.error() : silent(hop));
    }
  }

  // For a message with that many bytes of rows. Pings and orders wait behind such messages, so all
  // jobs together have only a few under way on one connection.
  Task<Semaphore::Permit> wait_for_room(NodeId to, const Inventory& job, uint64_t bytes);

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
  // These two throw kScratchLost.
  CellId cell_of(NodeId node) const;
  size_t seat_of(NodeId node) const;
  // All of them, going round from `first`.
  std::vector<CellId> cells_from(CellId first) const;
  // The node in that seat, or the one that stands in for it. None if all are down.
  NodeId node_in_seat(size_t seat, CellId cell, const std::set<NodeId>& avoided) const;
  // The node in `cell` that `node` talks to: itself in its own cell, and none if all are down.
  NodeId counterpart(NodeId node, CellId cell, const std::set<NodeId>& avoided = {}) const;

  // Throws kScratchLost once one of `nodes` is given up on. Whoever waits for them must ping them.
  Task<> watch(std::vector<NodeId> nodes, Inventory job);

  // For a node that this one seldom calls, this is only what the cluster's heartbeats say.
  bool seems_down(NodeId node) const { return is_down_(node, env_.now()); }
  // Whether a job should give it more work.
  bool may_keep_rows(NodeId node, const Inventory& job) const;

 private:
  // A job that keeps losing nodes may itself be what keeps them too busy to answer. It then waits
  // longer with each loss, even for a suspect.
  static constexpr uint32_t kLossesToDoubt = 2;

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
    if (job.losses >= kLossesToDoubt) return patience_ * job.losses;
    return std::clamp(Duration(job.age_nanoseconds), 2 * check_interval(), patience_);
  }
  template <class Body>
  static const Inventory* job_of(const Body& body) {
    if constexpr (requires { body.calls; }) {
      return body.calls.empty() ? nullptr : job_of(body.calls.front().body);
    } else if constexpr (requires { body.step; }) {
      return &body.step.inventory;
    } else if constexpr (requires { body.inventory; }) {
      return &body.inventory;
    } else {
      return nullptr;
    }
  }

  Duration check_interval() const { return patience_ / 32; }
  NodeId hop_to(NodeId to, const Inventory* job) const;
  const Address& address_of(NodeId node) const;
  bool is_lost(Watch& watch) const;
  static Error silent(NodeId node);
  Task<> pause(NodeId to, NodeId hop, NodeId culprit, Tries& tries, Duration patience, Error error);

  Env& env_;
  const ClusterView& view_;
  IsDown is_down_;
  std::function<void(NodeId)> heard_;
  Duration patience_;
  std::map<NodeId, Semaphore> rooms_;  // By next hop.
  Service service_{env_.rpc()};
};

}  // namespace chunkwise::exchange
