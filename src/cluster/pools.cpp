#include "cluster/pools.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <ranges>

namespace chunkwise {
namespace {

// A cell stays by itself while it can use this share of what the whole cluster can use of its
// nodes. The slack keeps one lost node from regrouping a full cell.
constexpr double kLeastUse = 0.8;

class DomainCounter {
 public:
  // False once there is no need to go on.
  bool add(const NodeInfo& node) {
    if (std::ranges::count(domains_, node.domain) == 0) domains_.push_back(node.domain);
    return domains_.size() < kCopies;
  }
  size_t count() const { return domains_.size(); }

 private:
  absl::InlinedVector<std::string_view, kCopies> domains_;
};

struct Group {
  std::vector<NodeId> nodes;
  std::map<std::string_view, size_t> in_domain;

  void add(const NodeInfo& node) {
    nodes.push_back(node.id);
    ++in_domain[node.domain];
  }
  Group with(const Group& other) const {
    Group both = *this;
    both.nodes.insert(both.nodes.end(), other.nodes.begin(), other.nodes.end());
    for (const auto& [domain, count] : other.in_domain) {
      both.in_domain[domain] += count;
    }
    return both;
  }

  // Of a range that is in `domains` domains, at least `domains - n` copies are outside the n
  // largest, so the nodes there bound how many ranges fit.
  double capacity(size_t copies, size_t domains) const {
    if (nodes.size() < copies) return 0;
    std::array<size_t, kCopies> largest{};
    std::ranges::partial_sort_copy(in_domain | std::views::values, largest, std::greater());
    auto most = static_cast<double>(nodes.size());
    size_t outside = nodes.size();
    for (size_t n = 1; n < domains; ++n) {
      outside -= largest[n - 1];
      most =
          std::min(most, static_cast<double>(copies * outside) / static_cast<double>(domains - n));
    }
    return most;
  }
};

}  // namespace

size_t count_domains(const Layout& layout, std::span<const NodeId> nodes) {
  DomainCounter counter;
  for (const NodeId id : nodes) {
    const NodeInfo* node = layout.node(id);
    if (node != nullptr && !counter.add(*node)) break;
  }
  return counter.count();
}

size_t count_domains(const Layout& layout, const NodeFilter& include) {
  DomainCounter counter;
  for (const auto& [id, node] : layout.nodes()) {
    if (include(node) && !counter.add(node)) break;
  }
  return counter.count();
}

NodeId last_in_shared_domain(const Layout& layout, std::span<const NodeId> nodes) {
  for (size_t size = nodes.size(); size > 1; --size) {
    if (count_domains(layout, nodes.first(size)) == count_domains(layout, nodes.first(size - 1))) {
      return nodes[size - 1];
    }
  }
  return {};
}

// Lost nodes count: five voters of whom one is dead survive as much as three live ones.
size_t wanted_voters(const Layout& layout, const NodeFilter& fit) {
  size_t staying = 0;
  Group able;
  for (const auto& [id, node] : layout.nodes()) {
    if (node.draining) continue;
    ++staying;
    if (fit(node)) able.add(node);
  }
  if (staying < 5) return staying < 3 ? 1 : 3;
  const bool is_lopsided = able.nodes.size() >= 5 && able.in_domain.size() == 3 &&
                           std::ranges::count(able.in_domain | std::views::values, 1) == 2;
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
  const size_t domains = std::min(copies, all.in_domain.size());
  const auto use = [&](const Group& group) {
    return group.capacity(copies, domains) / static_cast<double>(group.nodes.size());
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
    pools.push_back({group.nodes, group.capacity(copies, domains)});
  }
  return pools;
}

}  // namespace chunkwise
