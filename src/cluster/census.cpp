#include "cluster/census.h"

#include <algorithm>

namespace chunkwise {

void Census::restart(Time now) {
  started_ = now;
  entries_.clear();
}

void Census::record(NodeReport report, Time heard) {
  Entry& entry = entries_.try_emplace(report.node, Entry{started_}).first->second;
  if (entry.report && heard < entry.heard) return;
  if (!entry.report) last_arrival_ = std::max(last_arrival_, heard);
  entry = {std::max(heard, entry.heard), std::move(report)};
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
