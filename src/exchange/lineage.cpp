#include "exchange/lineage.h"

#include <ranges>

#include "base/probe.h"
#include "exchange/routes.h"

namespace chunkwise::exchange {
namespace {

// The next fit node of its cell, so that each stands in for about one other.
NodeId choose_standby(const Router& router, NodeId owner) {
  const std::vector<NodeId>& cell = router.view().layout().cells().at(router.cell_of(owner));
  const size_t seat = std::ranges::lower_bound(cell, owner) - cell.begin();
  for (size_t i = 1; i < cell.size(); ++i) {
    const NodeId node = cell[(seat + i) % cell.size()];
    if (router.may_keep_rows(node)) return node;
  }
  return router.view().self();
}

}  // namespace

Lineage::Lineage(const Placement& table, std::span<const RowRun> runs,
                 const std::vector<bool>& stays) {
  for (size_t i = 0; i < runs.size(); ++i) {
    Writer& writer = writers_[runs[i].id.node];
    (stays[i] ? writer.staying : writer.moving).push_back(runs[i].name());
  }
  for (const auto& [owner, unsorted] : table.unsorted) {
    rows_[owner] = unsorted.rows;
  }
  // Runs that moved are dealt again, but little of them is sent.
  constexpr uint64_t kDealtPerSent = 8;
  for (const auto& [staying, moving] : std::views::values(writers_)) {
    backup_bytes_ = std::max(backup_bytes_, bytes_of(staying) + bytes_of(moving) / kDealtPerSent);
  }
}

Task<> Lineage::back_up(Router& router, Inventory inventory, const Placement& table,
                        bool is_optional) {
  std::vector<Routed<Shuffle>> calls;
  for (const NodeId owner : std::views::keys(rows_)) {
    // The job does not outlive its driver's node.
    if (owner == router.view().self()) continue;
    if (!standbys_.contains(owner)) standbys_[owner] = choose_standby(router, owner);
    const auto writer = writers_.find(owner);
    if (writer == writers_.end()) continue;
    const auto& [staying, moving] = writer->second;
    const Target target{standbys_[owner], owner};
    Shuffle call{.step = {inventory, table.table, table.schema, step_id(StepKind::kBackUp)},
                 .input = {staying, table.position, Retention::kAlways},
                 .route = moving.empty() ? Route{{}, {target}} : route_for(table, target),
                 .is_optional = is_optional};
    std::ranges::copy(moving, std::back_inserter(call.input.runs));
    calls.push_back({owner, std::move(call)});
  }
  if (!(co_await router.call_all(std::move(calls))).empty()) CW_PROBE("exchange.backed_up");
  is_backed_up_ = true;
}

Task<> Lineage::replace(Router& router, Inventory inventory, Placement& table, Error loss) {
  const NodeId lost = loss.culprit();
  if (!rows_.contains(lost)) co_return;
  if (!is_backed_up_ || !standbys_.contains(lost)) throw loss;
  const NodeId standby = standbys_.at(lost);
  const Route route = route_for(table, {standby, lost});
  std::vector<Routed<Shuffle>> calls;
  for (const auto& [node, writer] : writers_) {
    if (node == lost || writer.moving.empty()) continue;
    calls.push_back({node,
                     {{inventory, table.table, table.schema, step_id(StepKind::kResend, lost)},
                      {writer.moving, table.position, Retention::kAlways},
                      route,
                      {},
                      {},
                      static_cast<uint32_t>(writers_.size())}});
  }
  co_await router.call_all(std::move(calls));

  Unsorted share{.rows = rows_.at(lost)};
  for (size_t i = 0; i < table.nodes.size(); ++i) {
    if (table.nodes[i] == lost) share.keys.push_back(table.interval(i));
  }
  co_await router.call(standby, Sort::of(lost, share, inventory, table));
  CW_PROBE("exchange.owner_replaced");
  std::ranges::replace(table.nodes, lost, standby);
  table.unsorted.erase(lost);
  rows_.erase(lost);
  // These rows have no second copy now.
  rows_[standby] += share.rows;
  standbys_.erase(standby);
}

}  // namespace chunkwise::exchange
