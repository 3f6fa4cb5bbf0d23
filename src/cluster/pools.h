// The groups of nodes within which ranges are placed. A pool is one cell, or several where a cell
// alone could not spread every range as widely as the cluster can, with an even load. Pure
// functions of the layout. Stored commands are replayed through form_pools, so what it returns must
// never change; see placement.h.
#pragma once

#include "cluster/spread.h"

namespace chunkwise {

// How many voters the commit log should have: five, three or one. Three where only three nodes are
// `fit` to vote, or where five of those would give one of three machines or domains a majority.
size_t wanted_voters(const Layout& layout, const NodeFilter& fit);

struct Pool {
  std::vector<NodeId> nodes;
  // How many nodes' worth of copies it takes. That is fewer than it has if one domain has too many.
  double capacity = 0;
};

// Each included node is in one of them. None if there are fewer such nodes than copies.
std::vector<Pool> form_pools(const Layout& layout, const NodeFilter& include);

}  // namespace chunkwise
