#include "exchange/courier.h"

#include "base/probe.h"
#include "cluster/seats.h"

namespace chunkwise::exchange {

Error lost_on(NodeId node, std::string_view how) {
  return Error(ErrorCode::kScratchLost, "the job's state on node {} was lost: {}", node, how)
      .blaming(node);
}

NodeId Courier::counterpart(NodeId node, CellId cell, const std::set<NodeId>& avoided) const {
  const Layout& layout = view_.layout();
  const NodeInfo* info = layout.node(node);
  if (info == nullptr || info->cell == cell) return node;
  const std::vector<NodeId>& own = layout.cells().at(info->cell);
  const size_t seat = std::ranges::lower_bound(own, node) - own.begin();
  const std::vector<NodeId>& nodes = layout.cells().at(cell);
  NodeId last_resort;
  for (size_t i = 0; i <= nodes.size(); ++i) {
    const NodeId other = nodes[seat_to_try(seat, i, nodes.size())];
    if (seems_down(other)) continue;
    if (!view_.is_spared(*layout.node(other)) && !avoided.contains(other)) return other;
    last_resort = other;
  }
  return last_resort;
}

bool Courier::may_keep_rows(NodeId node, const Inventory& job) const {
  const NodeInfo* info = view_.layout().node(node);
  return info != nullptr && !info->draining && !view_.is_spared(*info) && !seems_down(node) &&
         !job.avoided.contains(node);
}

NodeId Courier::hop_to(NodeId to) const {
  const NodeInfo* info = view_.layout().node(to);
  const NodeId hop = info == nullptr ? to : counterpart(view_.self(), info->cell);
  return hop && hop != view_.self() ? hop : to;
}

const Address& Courier::address_of(NodeId node) const {
  const NodeInfo* info = view_.layout().node(node);
  if (info == nullptr) throw lost_on(node, "it is not in the cluster");
  return info->address;
}

bool Courier::is_lost(Watch& watch) const {
  const NodeInfo* info = view_.layout().node(watch.node);
  if (view_.is_suspect(watch.node)) return true;  // It has been silent for seconds already.
  if (info != nullptr && !is_down_(watch.node, watch.since)) {
    watch.down_since.reset();
    return false;
  }
  if (!watch.down_since) watch.down_since = env_.now();
  return env_.now() - *watch.down_since >= watch.patience;
}

Error Courier::silent(NodeId node) {
  return {ErrorCode::kUnreachable, "node {} is silent", node};
}

Task<> Courier::pause(NodeId to, NodeId culprit, Tries& tries, Duration patience, Error error) {
  const ErrorCode code = error.code();
  if (code < ErrorCode::kTimeout) throw error;
  CW_PROBE("exchange.call_retried");
  if (code == ErrorCode::kTimeout) {
    tries = {.timeout = 2 * tries.timeout};
    co_return;
  }
  // A full queue drains, so it does not use up the patience.
  if (!tries.failing_since || code == ErrorCode::kOverloaded) tries.failing_since = env_.now();
  if (env_.now() - *tries.failing_since >= (seems_down(to) ? patience : patience_))
    throw lost_on(to, error.what()).blaming(culprit);
  if (code == ErrorCode::kUnreachable) is_down_(hop_to(to), Time{});
  co_await env_.sleep(tries.backoff);
  tries.backoff = std::min(2 * tries.backoff, 4 * check_interval());
}

Task<> Courier::watch(std::vector<NodeId> nodes, Inventory job) {
  std::vector<Watch> watches;
  for (const NodeId node : nodes) {
    watches.push_back({node, env_.now(), patience_for(job)});
  }
  while (true) {
    co_await env_.sleep(check_interval());
    for (Watch& watch : watches) {
      watch.since = env_.now();
      if (is_lost(watch)) throw lost_on(watch.node, "it is silent");
    }
  }
}

}  // namespace chunkwise::exchange
