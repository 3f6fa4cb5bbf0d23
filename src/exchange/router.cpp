#include "exchange/router.h"

#include <ranges>

#include "base/probe.h"
#include "cluster/members/seats.h"

namespace chunkwise::exchange {
namespace {

// Each node can afford a connection to every node of this many cells.
constexpr size_t kMostMeshedCells = 5;
constexpr uint64_t kMostBytesToOnePeer = 768 << 10;

}  // namespace

Error lost_on(NodeId node, std::string_view how) {
  return Error(ErrorCode::kScratchLost, "the job's state on node {} was lost: {}", node, how)
      .blaming(node);
}

NodeId Router::counterpart(NodeId node, CellId cell, const std::set<NodeId>& avoided) const {
  const NodeInfo* info = view_.layout().node(node);
  if (info == nullptr || info->cell == cell) return node;
  return node_in_seat(seat_of(node), cell, avoided);
}

size_t Router::seat_of(NodeId node) const {
  const std::vector<NodeId>& cell = view_.layout().cells().at(cell_of(node));
  return std::ranges::lower_bound(cell, node) - cell.begin();
}

std::vector<CellId> Router::cells_from(CellId first) const {
  const auto all = std::views::keys(view_.layout().cells());
  std::vector<CellId> cells(all.begin(), all.end());
  std::ranges::rotate(cells, std::ranges::lower_bound(cells, first));
  return cells;
}

NodeId Router::node_in_seat(size_t seat, CellId cell, const std::set<NodeId>& avoided) const {
  const Layout& layout = view_.layout();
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

bool Router::may_keep_rows(NodeId node, const Inventory& job) const {
  const NodeInfo* info = view_.layout().node(node);
  return info != nullptr && !info->draining && !view_.is_spared(*info) && !seems_down(node) &&
         !job.avoided.contains(node) && view_.software_of(node).is_in(job.crew);
}

bool Router::is_meshed() const {
  return view_.layout().cells().size() <= kMostMeshedCells;
}

CellId Router::cell_of(NodeId node) const {
  const NodeInfo* info = view_.layout().node(node);
  if (info == nullptr) throw lost_on(node, "it is not in the cluster");
  return info->cell;
}

NodeId Router::hop_to(NodeId to, const Inventory* job) const {
  if (is_meshed()) return to;
  const NodeInfo* info = view_.layout().node(to);
  if (info == nullptr) return to;
  const NodeId hop = job != nullptr ? counterpart(view_.self(), info->cell, job->avoided)
                                    : counterpart(view_.self(), info->cell);
  return hop && hop != view_.self() ? hop : to;
}

Task<Semaphore::Permit> Router::wait_for_room(NodeId to, const Inventory& job, uint64_t bytes) {
  const NodeId hop = hop_to(to, &job);
  Semaphore& room = rooms_.try_emplace(hop, kMostBytesToOnePeer).first->second;
  if (std::optional<Semaphore::Permit> permit = room.try_acquire(bytes))
    co_return std::move(*permit);
  CW_PROBE("exchange.waited_for_a_connection");
  Completions<Semaphore::Permit> turn;
  turn.add(room.acquire(bytes));
  // Each job has its own patience with a node that is down, so none waits out another's.
  while (!seems_down(hop)) {
    if (auto done = co_await turn.next_within(check_interval())) co_return done->result.take();
  }
  co_return Semaphore::Permit();
}

const Address& Router::address_of(NodeId node) const {
  const NodeInfo* info = view_.layout().node(node);
  if (info == nullptr) throw lost_on(node, "it is not in the cluster");
  return info->address;
}

bool Router::is_lost(Watch& watch) const {
  const NodeInfo* info = view_.layout().node(watch.node);
  // It has been silent for seconds already.
  if (view_.is_suspect(watch.node) && watch.patience <= patience_) return true;
  if (info != nullptr && !is_down_(watch.node, watch.since)) {
    watch.down_since.reset();
    return false;
  }
  if (!watch.down_since) watch.down_since = env_.now();
  return env_.now() - *watch.down_since >= watch.patience;
}

Error Router::silent(NodeId node) {
  return {ErrorCode::kUnreachable, "node {} is silent", node};
}

Task<> Router::pause(NodeId to, NodeId hop, NodeId culprit, Tries& tries, Duration patience,
                     Error error) {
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
  if (code == ErrorCode::kUnreachable) is_down_(hop, Time{});
  co_await env_.sleep(tries.backoff);
  tries.backoff = std::min(2 * tries.backoff, 4 * check_interval());
}

Task<> Router::watch(std::vector<NodeId> nodes, Inventory job) {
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
