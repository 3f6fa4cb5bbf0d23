#include "jobs/crew.h"

#include "base/checksum.h"

namespace chunkwise::jobs {
namespace {

// A borrowed record costs several times what one's own does.
constexpr size_t kRangesPerTolerableLoan = 16;

size_t count_unheld(const Layout& layout, TableId table,
                    absl::FunctionRef<bool(NodeId)> is_member) {
  const auto unheld = layout.ranges_held_by(
      [&](std::span<const NodeId> holders) { return std::ranges::none_of(holders, is_member); });
  return std::ranges::count(unheld, table, &Range::table);
}

}  // namespace

Crew crew_of(std::string_view build, std::string_view libraries) {
  return checksum(libraries, checksum(build)) | 1;
}

bool is_in_crew(const ClusterView& view, NodeId node, Crew crew) {
  return view.has_this_build(node) && view.software_of(node).is_in(crew);
}

bool may_serve(const ClusterView& view, NodeId node, const Round& round) {
  return is_plain_scan(round) || is_in_crew(view, node, round.source.inventory.crew);
}

bool has_holder_outside_crew(const ClusterView& view, const Range& range, const Round& round) {
  return std::ranges::any_of(
      range.holders, [&](const Holder& holder) { return !may_serve(view, holder.node, round); });
}

bool is_outnumbered(const ClusterView& view, TableId table, Crew crew) {
  const Layout& layout = view.layout();
  // Nodes that are alike in all their crews would all be in this job's, if one of them drove it.
  std::map<std::vector<Crew>, size_t> rivals;
  for (const auto& [id, node] : layout.nodes()) {
    if (!node.software.is_in(crew) && !view.is_suspect(id)) ++rivals[node.software.crews];
  }
  if (rivals.empty()) return false;
  const auto& largest =
      std::ranges::max_element(rivals, {}, [](auto& each) { return each.second; });
  const size_t ours = count_unheld(layout, table, [&](NodeId node) {
    return !view.is_suspect(node) && is_in_crew(view, node, crew);
  });
  const size_t theirs = count_unheld(layout, table, [&](NodeId node) {
    return !view.is_suspect(node) && view.software_of(node).crews == largest->first;
  });
  return ours > theirs + layout.count_in(table) / kRangesPerTolerableLoan;
}

}  // namespace chunkwise::jobs
