#include "cluster/trim_plan.h"

#include <fmt/ranges.h>

#include <ranges>

#include "cluster/layout_size.h"
#include "cluster/synced_copies.h"

namespace chunkwise {
namespace {

// A trim is itself an epoch, so an idle cluster trims only when there is something to gain.
constexpr size_t kChangesWorthTrimming = 64;
constexpr size_t kNodesNamed = 5;
// Saving the state takes several copies of what it says of each chunk.
constexpr uint64_t kMemoryPerDescribedByte = 64;
// Twice the room of one account; see change_accounts.h.
constexpr uint64_t kMemoryPerChangedByte = 16;
// However much memory the leader has, the smallest nodes may make changes or pages wait past this.
constexpr uint64_t kLargeChangeBytes = 4 << 20;

// The nodes for which the trim waits only if it must.
struct Laggards {
  std::set<NodeId> nodes;
  Epoch overdue;  // Any that has not synced it is among them.
};

struct Planner {
  const ClusterState& state;
  const Census& census;
  const ClusterSettings& settings;
  uint64_t memory;
  Time now;
  const Layout& layout = state.layout();
  const Horizon& horizon = state.horizon();
  const uint64_t limit = settings.untrimmed_limit(layout.nodes().size());
  const SyncedCopies synced{state, census, settings, now};

  bool is_cut_off(NodeId node) const {
    const NodeReport* report = synced.live_report(node);
    return report != nullptr && report->cut_off;
  }

  bool is_lost(NodeId node) const { return census.silence(node, now) >= settings.rehome_after; }

  // With the copies that it has or is making.
  bool keeps_up(const NodeReport& report, const Laggards& laggards) const {
    return report.synced >= std::max(horizon.trim, laggards.overdue);
  }

  // A node that a new leader has not heard from yet gets the benefit of the doubt.
  bool has_lost_majority(const Range& range, const Laggards& laggards) const {
    const size_t lost = std::ranges::count_if(range.holders, [&](const Holder& holder) {
      const NodeInfo& node = *layout.node(holder.node);
      const NodeReport* report = census.report(node);
      if (is_lost(node.id)) return true;
      if (report == nullptr) return false;
      return (laggards.nodes.contains(node.id) && !keeps_up(*report, laggards)) ||
             (report->behind.contains(range.id) &&
              (report->disk_failing || !census.holds(node, range.id)));
    });
    return range.holders.size() - lost < majority_of(range.holders.size());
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

  bool is_near_limit(uint64_t bytes) const { return bytes > limit / 4 * 3; }

  // The least epoch whose trim would free a quarter of the limit.
  Epoch first_quarter() const {
    uint64_t bytes = 0;
    for (const CommittedChunk& chunk : state.chunks()) {
      if (chunk.info.kind == ChunkKind::kBatches && (bytes += chunk.info.bytes) > limit / 4)
        return chunk.epoch;
    }
    return horizon.epoch;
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

  // A node that is up and has not synced this epoch is left behind. It may then have to copy all
  // its ranges again, so it is given what time there is.
  Epoch overdue(const SyncPace& pace, Epoch least_synced) const {
    if (is_near_limit(horizon.untrimmed_bytes)) {
      const Epoch quarter = first_quarter();
      return quarter <= pace.overdue(settings.suspect_after(), now) ? quarter : Epoch{};
    }
    const Epoch due = pace.overdue(settings.rehome_after, now);
    const bool matters = least_synced < due &&
                         (is_awaited() || is_near_limit(horizon.parked_bytes) || keeps_too_much());
    return matters ? due : Epoch{};
  }

  Laggards find_laggards(const SyncPace& pace, bool is_urgent) const {
    const std::map<NodeId, Epoch> by_node = synced.by_node({});
    Epoch least = kLastEpoch;
    for (const auto& [id, epoch] : by_node) {
      if (!layout.node(id)->left_behind) least = std::min(least, epoch);
    }
    const Epoch due = overdue(pace, least);
    std::set<NodeId> nodes;
    for (const auto& [id, epoch] : by_node) {
      if (layout.node(id)->left_behind || epoch < due || is_cut_off(id) ||
          (is_urgent && is_lost(id)))
        nodes.insert(nodes.end(), id);
    }
    return {std::move(nodes), due};
  }

  std::set<RangeId> stuck_ranges(const Laggards& laggards, bool cannot_wait) const {
    std::set<RangeId> stuck;
    for (const RangeId id : layout.parked()) {
      const Range& range = *layout.range(id);
      if (has_lost_majority(range, laggards) ||
          synced.of_range(range, laggards.nodes) < horizon.trim)
        stuck.insert(id);
    }
    if (!cannot_wait) return stuck;
    std::set<NodeId> doubtful = laggards.nodes;
    for (const auto& [id, node] : layout.nodes()) {
      const NodeReport* report = census.report(node);
      if (is_lost(id) || (report != nullptr && !report->behind.empty())) doubtful.insert(id);
    }
    for (const Range* range : synced.resting_on(doubtful)) {
      if (has_lost_majority(*range, laggards)) stuck.insert(range->id);
    }
    return stuck;
  }

  bool is_worthwhile(const Trim& trim) const {
    const auto& changes = state.changes();
    auto live = std::ranges::upper_bound(state.chunks(), trim.after, {}, &CommittedChunk::epoch);
    const auto is_new = [&](NodeId node) { return !layout.node(node)->left_behind; };
    return trim.stuck != layout.parked() || !trim.caught_up.empty() ||
           std::ranges::any_of(trim.left_behind, is_new) ||
           (state.is_purging() && layout.last_purge() <= trim.through) ||
           (trim.stuck.empty() && live != state.chunks().begin()) ||
           (live != state.chunks().end() && live->epoch <= trim.through) ||
           (changes.size() > kChangesWorthTrimming &&
            changes[kChangesWorthTrimming].epoch <= trim.through) ||
           changes_pass(kLargeChangeBytes, trim.through);
  }

  std::optional<Trim> plan(SyncPace& pace) const {
    pace.note(layout, census, horizon.untrimmed_bytes > limit / 4 || is_awaited(), now);
    const bool urgent = is_urgent();
    const Laggards laggards = find_laggards(pace, urgent);
    Trim trim{horizon.trim, horizon.epoch, layout.version(),
              stuck_ranges(laggards, urgent || horizon.untrimmed_bytes > limit / 2)};
    const std::map<NodeId, Epoch> by_node = synced.by_node(trim.stuck);
    for (const auto& [id, epoch] : by_node) {
      const NodeReport* report = synced.live_report(id);
      if (!laggards.nodes.contains(id)) {
        trim.through = std::min(trim.through, epoch);
      } else if (report != nullptr && keeps_up(*report, laggards)) {
        // Otherwise its new copies would be outdated as they arrive.
        trim.through = std::min(trim.through, report->synced);
      }
    }
    for (const Range* range : synced.resting_on(laggards.nodes)) {
      if (trim.through <= trim.after) break;
      if (trim.stuck.contains(range->id)) continue;
      trim.through = std::min(trim.through, synced.of_range(*range, laggards.nodes));
    }
    trim.through = std::max(trim.through, trim.after);
    for (const auto& [id, node] : layout.nodes()) {
      const auto own = by_node.find(id);
      if (laggards.nodes.contains(id) && own != by_node.end() &&
          (own->second < std::max(trim.through, laggards.overdue) || is_cut_off(id))) {
        trim.left_behind.insert(id);
      } else if (node.left_behind && synced.live_report(id) != nullptr) {
        trim.caught_up.insert(id);
      }
    }
    return is_worthwhile(trim) ? std::optional(std::move(trim)) : std::nullopt;
  }

  // Those that the trim still waits for come first, and then those that are furthest behind.
  std::string name_slowest() const {
    const Epoch quarter = first_quarter();
    std::vector<std::tuple<bool, Epoch, NodeId>> slow;
    for (const auto& [id, epoch] : synced.by_node(layout.parked())) {
      if (epoch < quarter) slow.emplace_back(bool{layout.node(id)->left_behind}, epoch, id);
    }
    std::ranges::sort(slow);
    std::vector<std::string> names;
    for (const auto& [is_left, epoch, id] : slow | std::views::take(kNodesNamed)) {
      const NodeReport* report = synced.live_report(id);
      std::string_view cause = "is slow";
      if (report == nullptr) {
        cause = "is down";
      } else if (report->disk_failing) {
        cause = "has a bad disk";
      } else if (report->cut_off) {
        cause = "reaches few other nodes";
      } else if (report->synced >= quarter) {
        cause = "lacks copies";
      }
      names.push_back(fmt::format("{} {}", layout.node(id)->address, cause));
    }
    if (slow.size() > names.size())
      names.push_back(fmt::format("and {} more are behind", slow.size() - names.size()));
    return names.empty() ? "no node is behind the others" : fmt::to_string(fmt::join(names, ", "));
  }

  std::vector<std::string> explain() const {
    std::vector<std::string> reasons;
    if (is_near_limit(horizon.untrimmed_bytes)) {
      reasons.push_back(fmt::format(
          "replicas have yet to save {} bytes, of the {} that max_untrimmed_bytes allows: {}",
          horizon.untrimmed_bytes, limit, name_slowest()));
    }
    if (is_near_limit(horizon.parked_bytes)) {
      reasons.push_back(fmt::format(
          "{} bytes are kept for {} ranges with too few whole copies, whose writes stop at {}",
          horizon.parked_bytes, layout.parked().size(), limit));
    }
    return reasons;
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
                              const ClusterSettings& settings, uint64_t memory, Time now,
                              SyncPace& pace) {
  return Planner{state, census, settings, memory, now}.plan(pace);
}

std::vector<std::string> explain_trim(const ClusterState& state, const Census& census,
                                      const ClusterSettings& settings, Time now) {
  return Planner{state, census, settings, UINT64_MAX, now}.explain();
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
