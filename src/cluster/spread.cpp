#include "cluster/spread.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/error.h"
#include "io/host.h"

namespace chunkwise {
namespace {

class Places {
 public:
  explicit Places(const Layout& layout, std::span<const NodeId> nodes = {}) : layout_(layout) {
    for (const NodeId id : nodes) {
      add(id);
    }
  }

  Spread spread() const { return {machines_.size(), domains_.size()}; }

  Spread with(NodeId id) const {
    const NodeInfo* node = layout_.node(id);
    if (node == nullptr) return spread();
    return {machines_.size() + is_new(machines_, node->machine),
            domains_.size() + is_new(domains_, node->domain)};
  }

  // With a node that shares nothing.
  Spread at_best() const {
    return {std::min(machines_.size() + 1, kCopies), std::min(domains_.size() + 1, kCopies)};
  }

  void add(NodeId id) {
    const NodeInfo* node = layout_.node(id);
    if (node == nullptr) return;
    if (is_new(machines_, node->machine)) machines_.push_back(node->machine);
    if (is_new(domains_, node->domain)) domains_.push_back(node->domain);
  }

 private:
  using Names = absl::InlinedVector<std::string_view, kCopies>;

  static bool is_new(const Names& names, std::string_view name) {
    return names.size() < kCopies && std::ranges::count(names, name) == 0;
  }

  const Layout& layout_;
  Names machines_;
  Names domains_;
};

}  // namespace

Spread spread_of(const Layout& layout, std::span<const NodeId> nodes) {
  return Places(layout, nodes).spread();
}

Spread spread_with(const Layout& layout, std::span<const NodeId> nodes, NodeId added) {
  return Places(layout, nodes).with(added);
}

Spread widest_spread(const Layout& layout, const NodeFilter& include) {
  std::vector<NodeId> included;
  for (const auto& [id, node] : layout.nodes()) {
    if (include(node)) included.push_back(id);
  }
  return spread_of(layout, choose_apart(layout, {}, included, kCopies));
}

std::vector<NodeId> choose_apart(const Layout& layout, std::span<const NodeId> holders,
                                 std::span<const NodeId> candidates, size_t count) {
  Places places(layout, holders);
  std::vector<NodeId> chosen;
  while (chosen.size() < count) {
    NodeId best;
    for (const NodeId id : candidates) {
      if (std::ranges::count(holders, id) + std::ranges::count(chosen, id) > 0) continue;
      if (!best || places.with(id) > places.with(best)) best = id;
      if (places.with(best) == places.at_best()) break;
    }
    if (!best) break;
    places.add(chosen.emplace_back(best));
  }
  return chosen;
}

NodeId most_crowded(const Layout& layout, std::span<const NodeId> nodes) {
  return *std::ranges::max_element(nodes.rbegin(), nodes.rend(), {}, [&](NodeId node) {
    std::vector others(nodes.begin(), nodes.end());
    std::erase(others, node);
    return spread_of(layout, others);
  });
}

std::set<NodeId> nodes_named(const Layout& layout, std::string_view address_or_host) {
  std::set<std::string_view> machines;
  for (const auto& [id, node] : layout.nodes()) {
    if (host_of(node.address) == address_or_host) machines.insert(node.machine);
  }
  const bool has_others = std::ranges::any_of(
      layout.nodes(), [&](const auto& entry) { return !machines.contains(entry.second.machine); });
  std::set<NodeId> named;
  for (const auto& [id, node] : layout.nodes()) {
    if (node.address == address_or_host || host_of(node.address) == address_or_host ||
        (has_others && machines.contains(node.machine))) {
      named.insert(id);
    }
  }
  return named;
}

std::set<NodeId> require_nodes(const Layout& layout, std::string_view address_or_host,
                               std::string_view domain) {
  std::set<NodeId> nodes = nodes_named(layout, address_or_host);
  for (const auto& [id, node] : layout.nodes()) {
    if (node.domain == domain) nodes.insert(id);
  }
  if (!nodes.empty()) return nodes;
  throw Error(ErrorCode::kInvalidInput,
              "the cluster has no node {} {}{}; `chunkwise status` lists them",
              domain.empty() ? "at" : "in the failure domain", address_or_host, domain);
}

}  // namespace chunkwise
