#include "jobs/checkpoint/manifest.h"

#include <algorithm>
#include <ranges>

#include "cluster/spread.h"

namespace chunkwise::jobs {
namespace {

constexpr size_t kBackupCandidates = 7;

// The usable nodes that follow `node` in its cell, or in the cluster if the cell has too few.
std::vector<NodeId> successors(NodeId node, const Layout& layout,
                               const std::function<bool(NodeId)>& is_usable) {
  std::vector<NodeId> nodes;
  const auto is_other = [&](NodeId each) { return each != node && is_usable(each); };
  if (const NodeInfo* info = layout.node(node)) {
    std::ranges::copy_if(layout.cells().at(info->cell), std::back_inserter(nodes), is_other);
  }
  const auto has_other_machines = [&] {
    return widest_spread(layout, [&](const NodeInfo& each) {
             return is_usable(each.id);
           }).machines > 1;
  };
  if (nodes.size() < kShardsPerOwner ||
      (spread_with(layout, nodes, node).machines == 1 && has_other_machines())) {
    nodes.clear();
    std::ranges::copy_if(std::views::keys(layout.nodes()), std::back_inserter(nodes), is_other);
  }
  std::ranges::rotate(nodes, std::ranges::upper_bound(nodes, node));
  return nodes;
}

NodeId first_apart_from(NodeId node, std::span<const NodeId> others, const Layout& layout,
                        size_t turn) {
  if (others.empty()) return {};
  std::vector in_turn(others.begin(), others.end());
  std::ranges::rotate(in_turn, in_turn.begin() + static_cast<ptrdiff_t>(turn % others.size()));
  const std::vector<NodeId> chosen = choose_apart(layout, {&node, 1}, in_turn, 1);
  return chosen.empty() ? NodeId{} : chosen.front();
}

}  // namespace

KeyInterval SavedTable::keys_of(size_t shard) const {
  KeyInterval keys{shards[shard].begin};
  if (shard + 1 < shards.size()) keys.end = shards[shard + 1].begin;
  return keys;
}

void assign_shards(SavedTable& table, const Layout& layout, const ShardPolicy& policy) {
  struct Owner {
    uint64_t bytes = 1;
    uint64_t dealt = 0;
    std::vector<NodeId> others;
  };
  std::map<NodeId, Owner> owners;
  for (Shard& shard : table.shards) {
    if (policy.is_between_rounds) shard.owner = shard.home;
  }
  std::vector<bool> moves;
  for (const Shard& shard : table.shards) {
    moves.push_back(!policy.is_usable(shard.owner) ||
                    policy.undone.overlaps(table.keys_of(moves.size())));
    owners[shard.owner].bytes += moves.back() ? shard.bytes : 0;
  }
  for (auto& [node, owner] : owners) {
    owner.others = successors(node, layout, policy.is_usable);
    if (policy.is_usable(node)) owner.others.push_back(node);
  }
  exchange::Placement& placement = table.placement;
  placement.nodes.clear();
  placement.cuts.clear();
  std::map<NodeId, uint64_t> taken;
  for (size_t i = 0; Shard & shard : table.shards) {
    Owner& owner = owners.at(shard.owner);
    if (moves[i++]) {
      const auto heirs =
          std::span(owner.others).first(std::min(owner.others.size(), kShardsPerOwner));
      // By its place among its owner's, so that tables which lay together mostly still do.
      const size_t place = (owner.dealt + shard.bytes / 2) * heirs.size() / owner.bytes;
      const auto taken_by = [&](NodeId node) { return taken[node]; };
      shard.owner = policy.undone.empty() ? heirs[place] : std::ranges::min(heirs, {}, taken_by);
      owner.dealt += shard.bytes;
      taken[shard.owner] += shard.bytes;
    }
    const NodeId apart = first_apart_from(shard.owner, owner.others, layout, policy.turn);
    const Spread spread = spread_of(layout, std::array{shard.owner, shard.copy});
    if (spread.domains < 2 || !policy.is_usable(shard.copy) ||
        spread < spread_of(layout, std::array{shard.owner, apart})) {
      shard.copy = apart;
    }
    if (!placement.nodes.empty() && placement.nodes.back() == shard.owner) continue;
    if (!placement.nodes.empty()) placement.cuts.push_back(shard.begin);
    placement.nodes.push_back(shard.owner);
  }
}

NodeId choose_keeper_of_runs(NodeId writer, const Layout& layout,
                             const std::function<bool(NodeId)>& is_usable) {
  return first_apart_from(writer, successors(writer, layout, is_usable), layout, 0);
}

std::vector<NodeId> nodes_near(JobId job, const Layout& layout, size_t count) {
  const std::map<NodeId, NodeInfo>& all = layout.nodes();
  std::vector<NodeId> nodes;
  const size_t least_on_each = count / 6 + 1;
  const size_t least_machines = count / 6 + 2;
  std::map<std::string_view, size_t> on_machine;
  auto above = all.lower_bound(node_of(job));
  auto below = above;
  for (size_t seen = 0; seen < all.size(); ++seen) {
    const bool goes_up = below == all.begin() || (above != all.end() && seen % 2 == 0);
    const NodeInfo& node = (goes_up ? above++ : --below)->second;
    const size_t rank = ++on_machine[node.machine];
    if (seen >= count && on_machine.size() > least_machines) break;
    if (seen < count || rank <= least_on_each) nodes.push_back(node.id);
  }
  return nodes;
}

NodeId choose_backup_node(JobId job, NodeId self, const Layout& layout,
                          const std::function<bool(NodeId)>& is_usable) {
  std::vector<NodeId> nodes = nodes_near(job, layout, kBackupCandidates);
  // The others prefer the node before them. This closes the ring, so that none has two to keep.
  if (!nodes.empty() && self == std::ranges::min(nodes)) std::ranges::reverse(nodes);
  std::erase_if(nodes, std::not_fn(is_usable));
  return first_apart_from(self, nodes, layout, 0);
}

}  // namespace chunkwise::jobs
