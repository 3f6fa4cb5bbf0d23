#include "cluster/pools.h"

#include <algorithm>
#include <array>
#include <ranges>

namespace chunkwise {
namespace {

// A cell stays by itself while it can use this share of what the whole cluster can use of its
// nodes. The slack keeps one lost node from regrouping a full cell.
constexpr double kLeastUse = 0.8;

// How many nodes each machine has, or each domain.
struct Sizes {
  std::map<std::string_view, size_t> of;

  void add(const Sizes& other) {
    for (const auto& [name, count] : other.of) {
      of[name] += count;
    }
  }

  // Of a range that is in `places` of them, at least `places - n` copies are outside the n largest,
  // so the nodes there bound how many ranges fit.
  double capacity(size_t nodes, size_t copies, size_t places) const {
    std::array<size_t, kCopies> largest{};
    std::ranges::partial_sort_copy(of | std::views::values, largest, std::greater());
    auto most = static_cast<double>(nodes);
    size_t outside = nodes;
    for (size_t n = 1; n < places; ++n) {
      outside -= largest[n - 1];
      most =
          std::min(most, static_cast<double>(copies * outside) / static_cast<double>(places - n));
    }
    return most;
  }

  bool is_lopsided() const {
    return of.size() == 3 && std::ranges::count(of | std::views::values, 1) == 2;
  }
};

struct Group {
  std::vector<NodeId> nodes;
  Sizes machines;
  Sizes domains;

  void add(const NodeInfo& node) {
    nodes.push_back(node.id);
    ++machines.of[node.machine];
    ++domains.of[node.domain];
  }
  Group with(const Group& other) const {
    Group both = *this;
    both.nodes.insert(both.nodes.end(), other.nodes.begin(), other.nodes.end());
    both.machines.add(other.machines);
    both.domains.add(other.domains);
    return both;
  }

  double capacity(size_t copies, Spread spread) const {
    if (nodes.size() < copies) return 0;
    return std::min(machines.capacity(nodes.size(), copies, spread.machines),
                    domains.capacity(nodes.size(), copies, spread.domains));
  }
};

}  // namespace

// Lost nodes count: five voters of whom one is dead survive as much as three live ones. With two
// dead they survive less.
size_t wanted_voters(const Layout& layout, const NodeFilter& fit) {
  size_t staying = 0;
  Group able;
  for (const auto& [id, node] : layout.nodes()) {
    if (node.draining) continue;
    ++staying;
    if (fit(node)) able.add(node);
  }
  if (staying < 5) return staying < 3 ? 1 : 3;
  if (able.nodes.size() == 3) return 3;
  const bool is_lopsided =
      able.nodes.size() >= 5 && (able.machines.is_lopsided() || able.domains.is_lopsided());
  return is_lopsided ? 3 : 5;
}

std::vector<Pool> form_pools(const Layout& layout, const NodeFilter& include) {
  std::vector<Group> groups;
  Group all;
  for (const auto& [cell, members] : layout.cells()) {
    Group group;
    for (const NodeId id : members) {
      const NodeInfo& node = *layout.node(id);
      if (!include(node)) continue;
      group.add(node);
      all.add(node);
    }
    if (!group.nodes.empty()) groups.push_back(std::move(group));
  }
  const size_t copies = layout.copies();
  if (groups.empty() || all.nodes.size() < copies) return {};
  const Spread spread{std::min(copies, all.machines.of.size()),
                      std::min(copies, all.domains.of.size())};
  const auto use = [&](const Group& group) {
    return group.capacity(copies, spread) / static_cast<double>(group.nodes.size());
  };

  const double least_use = kLeastUse * use(all);
  while (true) {
    const auto worst = std::ranges::min_element(groups, {}, use);
    if (use(*worst) >= least_use) break;
    const Group lopsided = std::move(*worst);
    groups.erase(worst);
    // The smallest that is good enough keeps most ranges within one cell.
    Group& partner = *std::ranges::min_element(groups, {}, [&](const Group& group) {
      return std::pair(-std::min(use(group.with(lopsided)), least_use), group.nodes.size());
    });
    partner = partner.with(lopsided);
  }
  std::vector<Pool> pools;
  pools.reserve(groups.size());
  for (const Group& group : groups) {
    pools.push_back({group.nodes, group.capacity(copies, spread)});
  }
  return pools;
}

}  // namespace chunkwise
