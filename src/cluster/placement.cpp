#include "cluster/placement.h"

#include <algorithm>

namespace chunkwise {
namespace {

using Nodes = std::vector<NodeId>;

// The nodes of each cell that can hold a whole range. If no cell can, all nodes count as one cell,
// and if there are still too few, so do those that were to be avoided.
std::vector<Nodes> usable_cells(const Layout& layout, std::span<const NodeId> avoid) {
  std::vector<Nodes> cells;
  Nodes usable;
  Nodes unusable;
  for (const auto& [cell, members] : layout.cells()) {
    Nodes nodes;
    for (NodeId id : members) {
      bool shunned = !layout.node(id)->takes_data() || std::ranges::count(avoid, id) > 0;
      (shunned ? unusable : nodes).push_back(id);
    }
    usable.insert(usable.end(), nodes.begin(), nodes.end());
    if (nodes.size() >= layout.copies()) cells.push_back(std::move(nodes));
  }
  if (!cells.empty()) return cells;
  for (size_t i = 0; usable.size() < layout.copies(); ++i) {
    usable.push_back(unusable[i]);
  }
  return {usable};
}

// Through how many sets each node is reached from `starts`. More than any if it is not.
std::vector<int> steps_from(std::vector<size_t> starts,
                            const std::vector<std::vector<size_t>>& partners) {
  const auto unreached = static_cast<int>(partners.size());
  std::vector<int> steps(partners.size(), unreached);
  for (const size_t start : starts) {
    steps[start] = 0;
  }
  for (size_t next = 0; next < starts.size(); ++next) {
    for (const size_t partner : partners[starts[next]]) {
      if (steps[partner] != unreached) continue;
      steps[partner] = steps[starts[next]] + 1;
      starts.push_back(partner);
    }
  }
  return steps;
}

}  // namespace

CellId choose_cell(const Layout& layout, const std::string& domain, size_t cell_size) {
  const size_t domain_limit = (cell_size + kCopies - 1) / kCopies;
  for (const auto& [cell, members] : layout.cells()) {
    if (members.size() >= cell_size) continue;
    size_t alike = std::ranges::count_if(
        members, [&](NodeId member) { return layout.node(member)->domain == domain; });
    if (alike < domain_limit) return cell;
  }
  return layout.cells().empty() ? CellId{1} : layout.cells().rbegin()->first.next();
}

std::vector<Nodes> holder_sets(const Layout& layout, std::span<const NodeId> nodes, size_t copies,
                               bool far_sets) {
  std::vector<Nodes> sets;
  if (copies == 0 || nodes.size() < copies) return sets;
  // As many sets as nodes, so that each node is in `copies` of them when the domains allow it.
  std::vector<size_t> uses(nodes.size());
  // A node's sets share no other node where they can. Work then passes through them from a slow
  // node to any in the cell; if they repeated, each would be as slow as its own three nodes.
  std::vector<std::vector<size_t>> partners(nodes.size());
  while (sets.size() < nodes.size()) {
    Nodes set;
    std::vector<size_t> members;
    std::vector<size_t> met(nodes.size());
    std::vector<int> steps(nodes.size());
    auto cost = [&](size_t index) {
      const std::string& domain = layout.node(nodes[index])->domain;
      auto alike = std::ranges::count_if(
          set, [&](NodeId member) { return layout.node(member)->domain == domain; });
      return std::tuple(std::ranges::count(set, nodes[index]), alike, uses[index], met[index],
                        -steps[index]);
    };
    while (set.size() < copies) {
      size_t best = 0;
      for (size_t index = 1; index < nodes.size(); ++index) {
        if (cost(index) < cost(best)) best = index;
      }
      ++uses[best];
      set.push_back(nodes[best]);
      members.push_back(best);
      for (const size_t partner : partners[best]) {
        ++met[partner];
      }
      if (far_sets) steps = steps_from(members, partners);
    }
    for (const size_t member : members) {
      partners[member].insert(partners[member].end(), members.begin(), members.end());
    }
    sets.push_back(std::move(set));
  }
  return sets;
}

std::vector<Nodes> spread_ranges(const Layout& layout, size_t count, std::span<const NodeId> avoid,
                                 uint64_t turn, bool far_sets) {
  std::vector<Nodes> sets;
  for (const Nodes& cell : usable_cells(layout, avoid)) {
    std::ranges::move(holder_sets(layout, cell, layout.copies(), far_sets),
                      std::back_inserter(sets));
  }
  // Neighbours share a set, so that a node can merge their partial results before it sends them.
  std::vector<Nodes> spread;
  const size_t shift = count < sets.size() ? turn % sets.size() : 0;
  for (size_t index = 0; index < count; ++index) {
    spread.push_back(sets[(index * sets.size() / count + shift) % sets.size()]);
  }
  return spread;
}

}  // namespace chunkwise
