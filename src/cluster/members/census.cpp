#include "cluster/members/census.h"

#include <algorithm>

namespace chunkwise {

void Census::restart(Time now) {
  started_ = now;
  entries_.clear();
}

uint64_t Census::record(NodeReport report, Time heard) {
  Entry& entry = entries_.try_emplace(report.node, Entry{started_}).first->second;
  const NodeReport* last = entry.report.get();
  const uint64_t known =
      last != nullptr && last->incarnation == report.incarnation ? last->version : 0;
  if (last != nullptr && (heard < entry.heard || report.version < known)) return known;
  entry.heard = std::max(heard, entry.heard);
  if (report.since > known) return known;
  if (last == nullptr) last_arrival_ = std::max(last_arrival_, heard);
  if (report.since > 0) {
    std::vector<ReplicaReport> all;
    all.reserve(last->replicas.size() + report.replicas.size());
    std::ranges::set_union(report.replicas, last->replicas, std::back_inserter(all), {},
                           &ReplicaReport::range, &ReplicaReport::range);
    std::erase_if(all, [&](const ReplicaReport& each) {
      return std::ranges::binary_search(report.gone, each.range);
    });
    report.replicas = std::move(all);
  }
  entry.report = std::make_shared<const NodeReport>(std::move(report));
  return entry.report->version;
}

void Census::follow(const Layout& layout, Time now) {
  std::erase_if(entries_, [&](const auto& entry) { return layout.node(entry.first) == nullptr; });
  for (const auto& [id, node] : layout.nodes()) {
    entries_.try_emplace(id, Entry{now});
  }
}

Duration Census::silence(NodeId node, Time now) const {
  auto found = entries_.find(node);
  return found == entries_.end() ? Duration{} : now - found->second.heard;
}

Duration Census::absence(NodeId node, Time now) const {
  const auto found = entries_.find(node);
  if (found == entries_.end() || found->second.report) return silence(node, now);
  return now - std::max(found->second.heard, last_arrival_);
}

const NodeReport* Census::report(const NodeInfo& node) const {
  auto found = entries_.find(node.id);
  if (found == entries_.end() || !found->second.report) return nullptr;
  const NodeReport& report = *found->second.report;
  return report.incarnation == node.incarnation ? &report : nullptr;
}

bool Census::is_failing(const NodeInfo& node) const {
  const NodeReport* latest = report(node);
  return latest != nullptr && latest->disk_failing;
}

bool Census::holds(const NodeInfo& node, RangeId range) const {
  return find(node, range) != nullptr;
}

bool Census::is_presumed_to_hold(const NodeInfo& node, const Range& range) const {
  const NodeReport* latest = report(node);
  return holds(node, range.id) ||
         (latest != nullptr && latest->epoch < range.version && latest->has_all);
}

std::optional<uint64_t> Census::bytes(const Layout& layout, const Range& range) const {
  std::optional<uint64_t> bytes;
  for (const Holder& holder : range.holders) {
    const NodeInfo& node = *layout.node(holder.node);
    const ReplicaReport* replica = find(node, range.id);
    if (replica == nullptr || report(node)->epoch < layout.table(range.table)->last_load) continue;
    bytes = std::max(bytes.value_or(0), replica->bytes);
  }
  return bytes;
}

const ReplicaReport* Census::find(const NodeInfo& node, RangeId range) const {
  const NodeReport* latest = report(node);
  if (latest == nullptr) return nullptr;
  auto found = std::ranges::lower_bound(latest->replicas, range, {}, &ReplicaReport::range);
  return found != latest->replicas.end() && found->range == range ? &*found : nullptr;
}

}  // namespace chunkwise
