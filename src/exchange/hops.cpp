#include "exchange/hops.h"

#include <ranges>

namespace chunkwise::exchange {
namespace {

// Sending a message costs about as much as sending this much more in it.
constexpr uint64_t kWorthyDeliveryBytes = 64 << 10;
// With fewer deliveries from each node, collecting is not worth its hop.
constexpr size_t kLeastFan = 12;

}  // namespace

CellId Hops::cell_of(NodeId node) const {
  const NodeInfo* info = view_.layout().node(node);
  if (info == nullptr) throw lost_on(node, "it is not in the cluster");
  return info->cell;
}

std::vector<NodeId> Hops::choose_in(CellId cell, size_t count, size_t first_seat) const {
  const std::vector<NodeId>& nodes = view_.layout().cells().at(cell);
  std::vector<NodeId> chosen;
  for (size_t i = 0; i < nodes.size() && chosen.size() < count; ++i) {
    const NodeId node = nodes[(first_seat + i) % nodes.size()];
    if (courier_.may_keep_rows(node, job_)) chosen.push_back(node);
  }
  return chosen;
}

std::map<NodeId, NodeId> Hops::collectors(const std::map<NodeId, Input>& senders,
                                          std::span<const NodeId> nodes, uint64_t lot) const {
  std::map<CellId, size_t> targets;
  for (const NodeId node : nodes) {
    ++targets[cell_of(node)];
  }
  const size_t fan = std::max(targets.size(), std::ranges::max(std::views::values(targets)));
  if (fan < kLeastFan) return {};

  struct Cell {
    std::vector<std::pair<uint64_t, NodeId>> senders;  // With their bytes.
    uint64_t bytes = 0;
  };
  std::map<CellId, Cell> cells;
  uint64_t total = 0;
  size_t seats = 1;
  for (const auto& [node, input] : senders) {
    const uint64_t bytes = bytes_of(input.runs);
    Cell& cell = cells[cell_of(node)];
    cell.senders.emplace_back(bytes, node);
    cell.bytes += bytes;
    total += bytes;
    seats = std::max(seats, view_.layout().cells().at(cell_of(node)).size());
  }
  std::map<NodeId, NodeId> collectors;
  for (auto& [id, cell] : cells) {
    // They have the same seats in all cells, so a cell has about as many relays.
    const size_t count =
        1 + std::max(cell.bytes, total / targets.size()) / (fan * kWorthyDeliveryBytes);
    if (2 * count > cell.senders.size()) continue;
    std::map<NodeId, uint64_t> loads;
    for (const NodeId node : choose_in(id, count, lot % seats)) {
      loads[node] = 0;
    }
    std::ranges::sort(cell.senders, std::greater(), [&](const auto& sender) {
      return std::pair(loads.contains(sender.second), sender);
    });
    for (const auto& [bytes, node] : cell.senders) {
      if (loads.empty()) break;
      const auto load = loads.contains(node)
                            ? loads.find(node)
                            : std::ranges::min_element(loads, {}, [](auto& l) { return l.second; });
      load->second += bytes;
      collectors[node] = load->first;
    }
  }
  return collectors;
}

void Hops::aim_at(const Placement& table) {
  for (size_t i = 0; i < table.nodes.size(); ++i) {
    const CellId cell = cell_of(table.nodes[i]);
    if (cells_.empty() || cells_.back() != cell) {
      if (i > 0) cell_cuts_.push_back(table.cuts[i - 1]);
      cells_.push_back(cell);
    }
    Deal& deal = within_cells_[cell];
    if (!deal.targets.empty()) deal.cuts.push_back(table.cuts[i - 1]);
    deal.targets.push_back({table.nodes[i]});
  }
}

bool Hops::is_last(NodeId sender) const {
  return within_cells_.size() == 1 && within_cells_.contains(cell_of(sender));
}

Deal Hops::deal_of(NodeId node, bool is_last) const {
  if (is_last) return within_cells_.at(cell_of(node));
  Deal deal{.cuts = cell_cuts_};
  for (const CellId cell : cells_) {
    const NodeId relay = courier_.counterpart(node, cell, job_.avoided);
    if (!relay) {
      throw lost_on(within_cells_.at(cell).targets.front().node, "its whole cell is down");
    }
    deal.targets.push_back({relay, kRelayInbox});
  }
  return deal;
}

}  // namespace chunkwise::exchange
