#include "cluster/placement.h"

#include <algorithm>

#include "cluster/pools.h"

namespace chunkwise {
namespace {

using Nodes = std::vector<NodeId>;

// Stored commands must place their ranges as they did when they were new. Nodes of protocol 2 and
// below placed them by cell, and never share a cluster with later ones.
bool places_by_cell(const Layout& layout) {
  return std::ranges::all_of(layout.nodes(),
                             [](const auto& entry) { return entry.second.protocol <= 2; });
}

// The groups of nodes that can each hold a whole range. If there is none, all nodes count as one,
// and if there are still too few, so do those that were to be avoided.
std::vector<Nodes> usable_groups(const Layout& layout, std::span<const NodeId> avoid) {
  const auto is_usable = [&](const NodeInfo& node) {
    return node.takes_data() && std::ranges::count(avoid, node.id) == 0;
  };
  std::vector<Nodes> groups;
  if (!places_by_cell(layout)) {
    std::ranges::transform(form_pools(layout, is_usable), std::back_inserter(groups), &Pool::nodes);
    if (!groups.empty()) return groups;
  }
  Nodes usable;
  Nodes unusable;
  for (const auto& [cell, members] : layout.cells()) {
    Nodes nodes;
    for (NodeId id : members) {
      (is_usable(*layout.node(id)) ? nodes : unusable).push_back(id);
    }
    usable.insert(usable.end(), nodes.begin(), nodes.end());
    if (nodes.size() >= layout.copies()) groups.push_back(std::move(nodes));
  }
  if (!groups.empty()) return groups;
  for (size_t i = 0; usable.size() < layout.copies(); ++i) {
    usable.push_back(unusable[i]);
  }
  return {usable};
}

// Equal for the nodes of one machine, or one domain.
std::vector<size_t> number_places(const Layout& layout, std::span<const NodeId> nodes,
                                  std::string NodeInfo::* place) {
  std::map<std::string_view, size_t> numbers;
  std::vector<size_t> places;
  for (const NodeId node : nodes) {
    places.push_back(numbers.emplace(layout.node(node)->*place, numbers.size()).first->second);
  }
  return places;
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

// Which of equally good nodes joins a set. The first ones form clumps that work cannot leave.
enum class Ties : uint8_t { kFirst, kFarthest };

// In a large cell, the oldest nodes tend to be the log's members and the newest two are the relays.
// A set of those would have no time left for scans.
bool may_have_duties(size_t index, size_t nodes) {
  constexpr size_t kMembers = 5;
  constexpr size_t kRelays = 2;
  return nodes >= kCopies * (kMembers + kRelays) && (index < kMembers || index + kRelays >= nodes);
}

std::vector<Nodes> form_sets(const Layout& layout, std::span<const NodeId> nodes, size_t copies,
                             Ties ties) {
  std::vector<Nodes> sets;
  if (copies == 0 || nodes.size() < copies) return sets;
  // As many sets as nodes, so that each node is in `copies` of them when the domains allow it.
  std::vector<size_t> uses(nodes.size());
  // A node's sets share no other node where they can. Work then passes through them from a slow
  // node to any in the cell; if they repeated, each would be as slow as its own three nodes.
  std::vector<std::vector<size_t>> partners(nodes.size());
  const std::vector<size_t> machines = number_places(layout, nodes, &NodeInfo::machine);
  const std::vector<size_t> domains = number_places(layout, nodes, &NodeInfo::domain);
  const auto has_duties = [&](size_t index) {
    return ties == Ties::kFarthest && may_have_duties(index, nodes.size());
  };
  while (sets.size() < nodes.size()) {
    Nodes set;
    std::vector<size_t> members;
    std::vector<size_t> met(nodes.size());
    std::vector<int> steps(nodes.size());
    auto cost = [&](size_t index) {
      const auto alike = [&](const std::vector<size_t>& places) {
        return std::ranges::count(members, places[index],
                                  [&](size_t each) { return places[each]; });
      };
      // Each set takes one such node while there are any, or they would be left over together.
      const bool is_unmixed = has_duties(index) == std::ranges::any_of(members, has_duties);
      return std::tuple(std::ranges::count(set, nodes[index]), alike(machines), alike(domains),
                        uses[index], is_unmixed, met[index], -steps[index]);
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
      if (ties == Ties::kFarthest) steps = steps_from(members, partners);
    }
    for (const size_t member : members) {
      partners[member].insert(partners[member].end(), members.begin(), members.end());
    }
    sets.push_back(std::move(set));
  }
  return sets;
}

std::vector<Nodes> form_runs(const Layout& layout, size_t count, std::span<const NodeId> avoid,
                             Ties ties) {
  std::vector<Nodes> sets;
  for (const Nodes& group : usable_groups(layout, avoid)) {
    std::ranges::move(form_sets(layout, group, layout.copies(), ties), std::back_inserter(sets));
  }
  if (count >= sets.size()) return sets;
  // Small tables start at different sets.
  std::vector<Nodes> runs;
  for (size_t index = 0; index < count; ++index) {
    runs.push_back(sets[(index * sets.size() / count + layout.ranges().size()) % sets.size()]);
  }
  return runs;
}

std::vector<Nodes> runs_beside_maintenance(const Layout& layout, size_t count,
                                           std::span<const NodeId> avoid, Ties ties) {
  std::vector<Nodes> runs = form_runs(layout, count, avoid, ties);
  if (!rests_on_maintenance(layout, runs)) return runs;
  Nodes avoided(layout.in_maintenance().begin(), layout.in_maintenance().end());
  avoided.insert(avoided.end(), avoid.begin(), avoid.end());
  runs = form_runs(layout, count, avoided, ties);
  // Where too few others are left, draining nodes make up the majority, and their drains wait.
  const auto is_avoided = [&](NodeId node) { return std::ranges::count(avoided, node) > 0; };
  for (Nodes& set : runs) {
    for (const auto& [id, node] : layout.nodes()) {
      if (set.size() - std::ranges::count_if(set, is_avoided) >= majority_of(set.size())) break;
      if (!node.draining || is_avoided(id) || std::ranges::count(set, id) > 0) continue;
      *std::ranges::find_if(set, is_avoided) = id;
    }
  }
  return runs;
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

std::vector<Nodes> holder_sets(const Layout& layout, std::span<const NodeId> nodes, size_t copies) {
  return form_sets(layout, nodes, copies, Ties::kFarthest);
}

bool heeds_maintenance(const Layout& layout) {
  return !layout.in_maintenance().empty() &&
         std::ranges::any_of(layout.nodes(),
                             [](const auto& entry) { return entry.second.protocol > 4; });
}

bool rests_on_maintenance(const Layout& layout, std::span<const Nodes> runs) {
  const auto stays = [&](NodeId node) { return !layout.in_maintenance().contains(node); };
  return heeds_maintenance(layout) && std::ranges::any_of(runs, [&](const Nodes& set) {
           return std::cmp_less(std::ranges::count_if(set, stays), majority_of(set.size()));
         });
}

std::vector<Nodes> choose_runs(const Layout& layout, size_t count, std::span<const NodeId> avoid) {
  return runs_beside_maintenance(layout, count, avoid, Ties::kFarthest);
}

std::vector<Nodes> implied_runs(const Layout& layout, size_t count, std::span<const NodeId> avoid) {
  return runs_beside_maintenance(layout, count, avoid, Ties::kFirst);
}

std::vector<Nodes> spare_runs(const Layout& layout, size_t count, std::span<const NodeId> avoid) {
  if (!heeds_maintenance(layout)) return form_runs(layout, count, avoid, Ties::kFirst);
  const std::set<NodeId>& out = layout.in_maintenance();
  Nodes avoided(avoid.begin(), avoid.end());
  avoided.insert(avoided.end(), out.begin(), out.end());
  std::vector<Nodes> runs = form_runs(layout, count, avoided, Ties::kFirst);
  const Nodes others = form_runs(layout, 1, avoid, Ties::kFirst).front();
  for (Nodes& set : runs) {
    std::erase_if(set, [&](NodeId node) { return std::ranges::count(avoided, node) > 0; });
    set.insert(set.end(), others.begin(), others.end());
  }
  return runs;
}

}  // namespace chunkwise
