// Takes a call to any node in at most two hops, so that no node talks to all the others: directly
// inside the cell, and otherwise through this node's counterpart in the other cell. It waits for as
// long as the next node answers pings. For the node's thread only.
#pragma once

#include <functional>
#include <map>

#include "cluster/cluster_view.h"
#include "exchange/calls.h"

namespace chunkwise::exchange {

// Whether a node seems to be down. If nothing has come from it `since`, it is pinged.
using IsDown = std::function<bool(NodeId node, Time since)>;

// kScratchLost: what the job kept on `node` is gone, or out of reach.
Error lost_on(NodeId node, std::string_view how);

class Courier {
 public:
  // A node is given up on once it has been down for `patience`, or for as long as the job had run:
  // waiting any longer for it costs more than starting again without it.
  Courier(Env& env, const ClusterView& view, IsDown is_down, Duration patience)
      : env_(env), view_(view), is_down_(std::move(is_down)), patience_(patience) {}

  // Throws the handler's error, or kScratchLost.
  template <class Body>
  Task<typename Body::Reply> call(NodeId to, Body body) {
    const Letter<Body> letter{to, std::move(body)};
    const Inventory* job = job_of(letter.body);
    const Duration patience = job != nullptr ? patience_for(*job) : patience_;
    // A job cannot do without its driver's node, but it can without one that does not reach it.
    const NodeId culprit = job != nullptr && job->space.driver == to ? view_.self() : to;
    Watch watch;
    for (Tries tries; true;) {
      const NodeId hop = hop_to(to);
      Completions<typename Body::Reply> reply;
      reply.add(env_.rpc().call(address_of(hop), letter, tries.timeout));
      if (watch.node != hop) watch = {hop, env_.now(), patience};
      auto done = co_await reply.next_within(check_interval());
      while (!done && (hop == to ? !is_lost(watch) : !is_down_(hop, watch.since))) {
        done = co_await reply.next_within(check_interval());
      }
      if (done && done->result.ok()) co_return done->result.take();
      if (!done && hop == to) throw lost_on(to, "it is silent").blaming(culprit);
      co_await pause(to, culprit, tries, patience, done ? done->result.error() : silent(hop));
    }
  }

  // Sends one message to each other cell. The replies are in no particular order.
  template <class Body>
  Task<std::vector<typename Body::Reply>> call_all(std::vector<Letter<Body>> letters) {
    std::map<CellId, Mail<Body>> by_cell;
    for (Letter<Body>& letter : letters) {
      const NodeInfo* info = view_.layout().node(letter.to);
      by_cell[info != nullptr ? info->cell : view_.cell()].letters.push_back(std::move(letter));
    }
    std::vector<Task<typename Mail<Body>::Reply>> calls;
    for (auto& [cell, mail] : by_cell) {
      const NodeId first = mail.letters.front().to;
      calls.push_back(cell == view_.cell() ? call_each(std::move(mail))
                                           : call(first, std::move(mail)));
    }
    std::vector<typename Body::Reply> replies;
    for (auto& some : co_await when_all(std::move(calls))) {
      std::ranges::move(some, std::back_inserter(replies));
    }
    co_return replies;
  }

  // `handler` is called with the bodies of letters for this node.
  template <class Body, class Handler>
  void serve(Handler handler) {
    service_.serve<Letter<Body>>([this, handler](Letter<Body> letter) {
      if (letter.to != view_.self()) return call(letter.to, std::move(letter.body));
      return handler(std::move(letter.body));
    });
    if constexpr (requires { Body::kMailMethod; }) {
      serve<Mail<Body>>([this](Mail<Body> mail) { return call_each(std::move(mail)); });
    }
  }

  // The node in `cell` that `node` talks to: itself in its own cell, and none if all are down.
  NodeId counterpart(NodeId node, CellId cell, const std::set<NodeId>& avoided = {}) const;
  // `to` itself if it is in this cell.
  NodeId hop_to(NodeId to) const;

  // Throws kScratchLost once one of `nodes` is given up on. Whoever waits for them must ping them.
  Task<> watch(std::vector<NodeId> nodes, Inventory job);

  // For a node in another cell, this is only what the cluster's heartbeats say.
  bool seems_down(NodeId node) const { return is_down_(node, env_.now()); }
  // Whether a job should give it more work.
  bool may_keep_rows(NodeId node, const Inventory& job) const;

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
  Task<std::vector<typename Body::Reply>> call_each(Mail<Body> mail) {
    std::vector<Task<typename Body::Reply>> calls;
    for (Letter<Body>& letter : mail.letters) {
      calls.push_back(call(letter.to, std::move(letter.body)));
    }
    return when_all(std::move(calls));
  }

  Duration patience_for(const Inventory& job) const {
    return std::clamp(Duration(job.age_nanoseconds), 2 * check_interval(), patience_);
  }
  template <class Body>
  static const Inventory* job_of(const Body& body) {
    if constexpr (requires { body.letters; }) {
      return body.letters.empty() ? nullptr : job_of(body.letters.front().body);
    } else if constexpr (requires { body.step; }) {
      return &body.step.inventory;
    } else if constexpr (requires { body.inventory; }) {
      return &body.inventory;
    } else {
      return nullptr;
    }
  }

  Duration check_interval() const { return patience_ / 32; }
  const Address& address_of(NodeId node) const;
  bool is_lost(Watch& watch) const;
  static Error silent(NodeId node);
  Task<> pause(NodeId to, NodeId culprit, Tries& tries, Duration patience, Error error);

  Env& env_;
  const ClusterView& view_;
  IsDown is_down_;
  Duration patience_;
  Service service_{env_.rpc()};
};

}  // namespace chunkwise::exchange
