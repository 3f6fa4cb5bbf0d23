// How far apart copies are. Whatever has copies or votes is placed and counted by this one measure:
// machines first, since a machine's nodes share its disk, and failure domains second. Pure
// functions of the layout.
#pragma once

#include <functional>
#include <span>

#include "cluster/layout.h"

namespace chunkwise {

using NodeFilter = std::function<bool(const NodeInfo&)>;

// Neither is counted further than kCopies. The greater is the safer.
struct Spread {
  size_t machines = 0;
  size_t domains = 0;

  auto operator<=>(const Spread&) const = default;
  // As a cost: the smaller is the safer.
  Spread lack() const { return {kCopies - machines, kCopies - domains}; }
};

// Nodes that have left count for nothing.
Spread spread_of(const Layout& layout, std::span<const NodeId> nodes);
Spread spread_with(const Layout& layout, std::span<const NodeId> nodes, NodeId added);
// That of copies which are well placed among the included nodes.
Spread widest_spread(const Layout& layout, const NodeFilter& include);

// Up to `count` holders for further copies, each as far from the others and from `holders` as can
// be. Of equally good candidates it takes the first.
std::vector<NodeId> choose_apart(const Layout& layout, std::span<const NodeId> holders,
                                 std::span<const NodeId> candidates, size_t count);

// The one that adds least to the spread of the others; the last of equals.
NodeId most_crowded(const Layout& layout, std::span<const NodeId> nodes);

// The node at an address or, for a host, all the nodes of its machine. In a cluster on one machine,
// a host stands for its own container.
std::set<NodeId> nodes_named(const Layout& layout, std::string_view address_or_host);
// Those, and all the nodes of the failure domain. Throws kInvalidInput if there are none.
std::set<NodeId> require_nodes(const Layout& layout, std::string_view address_or_host,
                               std::string_view domain);

}  // namespace chunkwise
