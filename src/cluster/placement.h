// Where new data goes. Pure functions of the layout.
#pragma once

#include <span>

#include "cluster/layout.h"

namespace chunkwise {

// The first cell with room for a node of `domain`, or a new one. No domain gets more than a third
// of a cell, so a full cell spans at least three.
CellId choose_cell(const Layout& layout, const std::string& domain, size_t cell_size);

// A few fixed sets of `copies` nodes, each across as many domains as can be, that together use all
// of `nodes` about equally. None if there are too few nodes.
std::vector<std::vector<NodeId>> holder_sets(const Layout& layout, std::span<const NodeId> nodes,
                                             size_t copies);

// Holders for `count` neighbouring ranges: one long run for each pool, in proportion to its nodes.
// `turn` varies where a short list starts.
std::vector<std::vector<NodeId>> spread_ranges(const Layout& layout, size_t count,
                                               std::span<const NodeId> avoid, uint64_t turn);

}  // namespace chunkwise
