// Where new data goes. Pure functions of the layout.
//
// The log's commands are replayed through choose_cell, implied_runs and spare_runs, and so through
// form_pools. What those return must never change, or nodes would drop the only copies of ranges.
// The others may change freely, since what they choose is written into a command.
#pragma once

#include <span>

#include "cluster/layout.h"

namespace chunkwise {

// The first cell with room for a node of `domain`, or a new one. No domain gets more than a third
// of a cell, so a full cell spans at least three.
CellId choose_cell(const Layout& layout, const std::string& domain, size_t cell_size);

// A few fixed sets of `copies` nodes, each spread as widely as can be, that together use all
// of `nodes` about equally. Work can pass from any node to any other through a few of them. None if
// there are too few nodes.
std::vector<std::vector<NodeId>> holder_sets(const Layout& layout, std::span<const NodeId> nodes,
                                             size_t copies);

// Whether any node is in maintenance, but false in the part of a log that 0.4 or earlier wrote.
bool heeds_maintenance(const Layout& layout);
// And whether one of the sets then has no majority without those nodes.
bool rests_on_maintenance(const Layout& layout, std::span<const std::vector<NodeId>> runs);

// Holders for `count` neighbouring ranges, as one set for each of the equal runs that share them.
// Each pool gets one stretch of these, in proportion to its nodes.
std::vector<std::vector<NodeId>> choose_runs(const Layout& layout, size_t count,
                                             std::span<const NodeId> avoid);

// The same for a command that names none, or whose choice no longer fits the layout.
std::vector<std::vector<NodeId>> implied_runs(const Layout& layout, size_t count,
                                              std::span<const NodeId> avoid);

// The same for ranges that lack some holders, with the best first. Those in maintenance come last,
// and a node may come twice.
std::vector<std::vector<NodeId>> spare_runs(const Layout& layout, size_t count,
                                            std::span<const NodeId> avoid);

}  // namespace chunkwise
