// Sends out the parts of a share and collects results until they tile it. Keys that a node refuses,
// or that it has been silent or very slow about, are planned afresh without it, so a retry may be
// cut differently; the first request stays open, and the ledger keeps whichever fits. A node that
// is only late is asked to give back what it has not started. The driver's
// node gathers from heads, and a head from holders. For the node's thread only.
#pragma once

#include <functional>
#include <set>

#include "jobs/calls.h"
#include "jobs/context.h"

namespace chunkwise::jobs {

struct Assignment {
  std::vector<KeyInterval> runs;
  double predicted_seconds = 0;  // Of one core.
};

// By the node to ask. Keys that are left out have nobody just now.
using Assignments = std::map<NodeId, Assignment>;

// Keys that are still missing, and were refused from `since` until `seen`.
struct Obstacle {
  Refusal refusal;
  Time since;
  Time seen;
  Time gone;  // Unless it is met again by then.
};

struct Unwanted {
  std::set<NodeId> failed;  // Not to be asked again.
  std::set<NodeId> late;    // To be asked only if nobody else has the keys.
};

struct Route {
  std::function<Assignments(const std::vector<KeyInterval>& runs, const Unwanted& unwanted)> plan;
  std::function<Task<Answer>(NodeId, Order)> ask;
  bool hedge_slow_nodes = false;
  // If set, it asks a node that is late to give back what it has not started of that ticket.
  std::function<Task<>(NodeId, uint64_t ticket)> recall;
  // Whether another holder of any of the node's keys has much less to do. Without this, only
  // stragglers are recalled, since their keys must first be moved.
  std::function<bool(NodeId, const std::vector<KeyInterval>& runs)> has_relief;
  // If set, the gathering never gives up, and notes here what it is waiting for. Otherwise it asks
  // each node once, and answers with refusals for the rest.
  std::optional<Obstacle>* obstacle = nullptr;
};

// Throws any error that is not transient.
Task<Answer> gather(Context& context, Order order, Route route);

}  // namespace chunkwise::jobs
