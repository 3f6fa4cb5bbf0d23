// Failure domains, and the groups of nodes within which ranges are placed. A pool is one cell, or
// several where a cell alone could not put every range in as many domains as the cluster has, with
// an even load. Pure functions of the layout. Stored commands are replayed through form_pools, so
// what it returns must never change; see placement.h.
#pragma once

#include <functional>
#include <span>

#include "cluster/layout.h"

namespace chunkwise {

using NodeFilter = std::function<bool(const NodeInfo&)>;

// How many failure domains the nodes are in, counting no further than kCopies.
size_t count_domains(const Layout& layout, std::span<const NodeId> nodes);
size_t count_domains(const Layout& layout, const NodeFilter& include);
// The last of `nodes` that shares its domain with another; none if no two do.
NodeId last_in_shared_domain(const Layout& layout, std::span<const NodeId> nodes);

// How many voters the commit log should have: five, three or one. Three where five would give one
// of three domains a majority, going by the nodes that are `fit` to vote.
size_t wanted_voters(const Layout& layout, const NodeFilter& fit);

struct Pool {
  std::vector<NodeId> nodes;
  // How many nodes' worth of copies it takes. That is fewer than it has if one domain has too many.
  double capacity = 0;
};

// Each included node is in one of them. None if there are fewer such nodes than copies.
std::vector<Pool> form_pools(const Layout& layout, const NodeFilter& include);

}  // namespace chunkwise
