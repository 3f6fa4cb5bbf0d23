#include "cluster/trim_plan.h"

#include <ranges>

#include "cluster/layout_size.h"

namespace chunkwise {
namespace {

// A trim is itself an epoch, so an idle cluster trims only when there is something to gain.
constexpr size_t kChangesWorthTrimming = 64;
constexpr size_t kFewRanges = 3;  // One in this many.
// Saving the state takes several copies of what it says of each chunk.
constexpr uint64_t kMemoryPerDescribedByte = 64;
// Twice the room of one account; see change_accounts.h.
constexpr uint64_t kMemoryPerChangedByte = 16;
// However much memory the leader has, the smallest nodes may make changes or pages wait past this.
constexpr uint64_t kLargeChangeBytes = 4 << 20;

struct Planner {
  const ClusterState& state;
  const Census& census;
  const ClusterSettings& settings;
  uint64_t memory;
  Time now;
  const Layout& layout = state.layout();
  const Horizon& horizon = state.horizon();
  mutable std::map<NodeId, Epoch> gone_by_node;

  Epoch least_of_gone(const NodeReport& report) const {
    const auto [known, is_new] = gone_by_node.try_emplace(report.node, kLastEpoch);
    if (!is_new) return known->second;
    for (const auto& [id, epoch] : report.behind) {
      if (layout.range(id) == nullptr) known->second = std::min(known->second, epoch);
    }
    return known->second;
  }

  Epoch synced(const Range& range) const {
    Epoch least = kLastEpoch;
    for (const Holder& holder : range.holders) {
      const NodeReport* report = census.report(*layout.node(holder.node));
      if (report == nullptr) return {};
      least = std::min(least, report->synced);
      if (holder.joined > report->epoch) least = std::min(least, holder.synced);
      const auto behind = report->behind.find(range.id);
      if (behind != report->behind.end()) least = std::min(least, behind->second);
      // A range that the layout no longer has may have become this one.
      least = std::min(least, least_of_gone(*report));
    }
    return least;
  }

  // The least `synced` of all other ranges. It looks only at nodes, and at ranges that are behind
  // or have changed, since there may be hundreds of times as many ranges.
  Epoch synced_apart_from(const std::set<RangeId>& stuck) const {
    std::map<NodeId, size_t> stuck_on;
    for (const RangeId id : stuck) {
      for (const Holder& holder : layout.range(id)->holders) {
        ++stuck_on[holder.node];
      }
    }
    Epoch least = kLastEpoch;
    Epoch oldest_report = kLastEpoch;
    for (const auto& [id, node] : layout.nodes()) {
      const auto found = stuck_on.find(id);
      if (layout.count_on(id) == (found == stuck_on.end() ? 0 : found->second)) continue;
      const NodeReport* report = census.report(node);
      if (report == nullptr) return {};
      least = std::min(least, report->synced);
      oldest_report = std::min(oldest_report, report->epoch);
      for (const auto& [behind, epoch] : report->behind) {
        const Range* range = layout.range(behind);
        if (range == nullptr || (range->holder(id) != nullptr && !stuck.contains(behind))) {
          least = std::min(least, epoch);
        }
      }
    }
    for (const Range* range : state.ranges_changed_after(oldest_report)) {
      if (!stuck.contains(range->id)) least = std::min(least, synced(*range));
    }
    return least;
  }

  // A node that a new leader has not heard from yet gets the benefit of the doubt.
  size_t lost_copies(const Range& range) const {
    return std::ranges::count_if(range.holders, [&](const Holder& holder) {
      const NodeInfo& node = *layout.node(holder.node);
      const NodeReport* report = census.report(node);
      return census.silence(node.id, now) >= settings.rehome_after ||
             (report != nullptr && report->behind.contains(range.id) &&
              (report->disk_failing || !census.holds(node, range.id)));
    });
  }

  bool is_awaited() const {
    // A node's old intake files also have chunks from after the purge.
    const auto awaits_trim = [&](const NodeInfo& node) {
      const NodeReport* report = census.report(node);
      return report != nullptr && report->awaits_trim &&
             census.silence(node.id, now) <= settings.suspect_after();
    };
    return state.is_purging() || !parked_before_purge(layout).empty() ||
           std::ranges::any_of(layout.nodes() | std::views::values, awaits_trim);
  }

  bool is_near_limit(uint64_t bytes) const {
    return bytes > settings.untrimmed_limit(layout.nodes().size()) / 4 * 3;
  }

  bool changes_pass(uint64_t most, Epoch through) const {
    uint64_t bytes = 0;
    return std::ranges::any_of(state.changes(), [&](const LayoutChange& change) {
      return change.epoch <= through && (bytes += described_bytes(change)) > most;
    });
  }

  // Loads, small writes and expiries use little or no credit, so nothing else bounds them.
  bool keeps_too_much() const {
    uint64_t bytes = 0;
    uint64_t described = 0;
    for (const CommittedChunk& chunk : state.chunks()) {
      if (chunk.epoch <= horizon.trim) continue;
      bytes += chunk.info.bytes;
      described += chunk.info.described_bytes();
    }
    const auto has_many_expiries = [&](const TableInfo& table) {
      constexpr size_t kMany = kMaxExpiries / 4 * 3;
      const Expiries& all = table.expiries;
      return all.size() >= kMany && all[all.size() - kMany].epoch > horizon.trim;
    };
    return is_near_limit(bytes) || changes_pass(memory / kMemoryPerChangedByte, horizon.epoch) ||
           described > memory / kMemoryPerDescribedByte ||
           std::ranges::any_of(layout.tables() | std::views::values, has_many_expiries);
  }

  bool is_urgent() const {
    const auto is_away = [&](NodeId node) {
      return census.silence(node, now) > settings.suspect_after() && layout.count_on(node) > 0;
    };
    return is_awaited() || is_near_limit(std::max(horizon.untrimmed_bytes, horizon.parked_bytes)) ||
           (std::ranges::any_of(layout.nodes() | std::views::keys, is_away) && keeps_too_much());
  }

  // Repairing a large node takes longer than writes can wait, so its ranges are parked too, unless
  // they are so many that repacking would save little.
  std::set<RangeId> stuck_ranges() const {
    const bool pressed =
        horizon.untrimmed_bytes > settings.untrimmed_limit(layout.nodes().size()) / 2;
    const bool cannot_wait = pressed || is_urgent();
    std::set<RangeId> doubtful = layout.parked();
    for (const auto& [id, node] : layout.nodes()) {
      if (!cannot_wait) break;
      const NodeReport* report = census.report(node);
      if (census.silence(id, now) >= settings.rehome_after) {
        std::ranges::transform(layout.ranges_on(id), std::inserter(doubtful, doubtful.end()),
                               &Range::id);
      } else if (report != nullptr) {
        std::ranges::copy(report->behind | std::views::keys,
                          std::inserter(doubtful, doubtful.end()));
      }
    }
    std::set<RangeId> stuck;
    std::set<RangeId> under_repair;
    for (const RangeId id : doubtful) {
      if (layout.range(id) == nullptr) continue;
      const Range& range = *layout.range(id);
      const size_t lost = lost_copies(range);
      if (range.holders.size() - lost < majority_of(range.holders.size()) ||
          (range.parked_after && (lost > 0 || synced(range) < horizon.trim))) {
        stuck.insert(id);
      } else if (lost > 0) {
        under_repair.insert(id);
      }
    }
    if (pressed && under_repair.size() * kFewRanges <= layout.ranges().size())
      stuck.merge(under_repair);
    return stuck;
  }

  bool is_worthwhile(const Trim& trim) const {
    const auto& changes = state.changes();
    auto live = std::ranges::upper_bound(state.chunks(), trim.after, {}, &CommittedChunk::epoch);
    return trim.stuck != layout.parked() ||
           (state.is_purging() && layout.last_purge() <= trim.through) ||
           (trim.stuck.empty() && live != state.chunks().begin()) ||
           (live != state.chunks().end() && live->epoch <= trim.through) ||
           (changes.size() > kChangesWorthTrimming &&
            changes[kChangesWorthTrimming].epoch <= trim.through) ||
           changes_pass(kLargeChangeBytes, trim.through);
  }

  std::optional<Trim> plan() const {
    Trim trim{horizon.trim, horizon.epoch, layout.version(), stuck_ranges()};
    trim.through = std::min(trim.through, synced_apart_from(trim.stuck));
    // A node that holds no range yet may be copying one.
    for (const auto& [id, node] : layout.nodes()) {
      const NodeReport* report = census.report(node);
      if (report == nullptr || census.silence(id, now) > settings.suspect_after()) continue;
      trim.through = std::min(trim.through, report->synced);
    }
    trim.through = std::max(trim.through, trim.after);
    return is_worthwhile(trim) ? std::optional(std::move(trim)) : std::nullopt;
  }
};

}  // namespace

bool is_trim_urgent(const ClusterState& state, const Census& census,
                    const ClusterSettings& settings, uint64_t memory, Time now) {
  return Planner{state, census, settings, memory, now}.is_urgent();
}

std::vector<const Range*> parked_before_purge(const Layout& layout) {
  std::vector<const Range*> ranges;
  for (const RangeId id : layout.parked()) {
    const Range* range = layout.range(id);
    if (*range->parked_after < layout.table(range->table)->last_purge.snapshot)
      ranges.push_back(range);
  }
  return ranges;
}

std::optional<Trim> plan_trim(const ClusterState& state, const Census& census,
                              const ClusterSettings& settings, uint64_t memory, Time now) {
  return Planner{state, census, settings, memory, now}.plan();
}

Epoch epoch_to_flush(const ClusterState& state) {
  const auto start_of_excess = [](const auto& history, const auto& bytes_of) {
    uint64_t bytes = 0;
    for (const auto& each : history | std::views::reverse) {
      bytes += bytes_of(each);
      if (bytes > kLargeChangeBytes) return each.epoch;
    }
    return Epoch{};
  };
  const auto bytes_of_part = [](const CommittedChunk& chunk) {
    return chunk.info.kind == ChunkKind::kLoadPart ? chunk.info.described_bytes() : 0;
  };
  const Epoch epoch = std::max(start_of_excess(state.changes(), described_bytes),
                               start_of_excess(state.chunks(), bytes_of_part));
  return epoch > state.horizon().trim ? epoch : Epoch{};
}

}  // namespace chunkwise
