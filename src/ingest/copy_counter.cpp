#include "ingest/copy_counter.h"

#include "cluster/pools.h"

namespace chunkwise {
namespace {

constexpr size_t kRangesInOneTurn = 8192;

std::vector<NodeId> those_present(std::span<const NodeId> nodes, const ChunkKeeper::Roll& roll) {
  std::vector<NodeId> present;
  std::ranges::copy_if(nodes, std::back_inserter(present),
                       [&](NodeId node) { return roll.present.contains(node); });
  return present;
}

}  // namespace

CopyCounter::CopyCounter(Env& env, const LogMember& member, const ClusterState& state,
                         const Census& census, ChunkKeeper& keeper)
    : env_(env),
      member_(member),
      state_(state),
      census_(census),
      keeper_(keeper),
      service_(env.rpc()) {
  service_.serve<CountShortRanges>([this](CountShortRanges) { return count_short_ranges(); });
  service_.serve<AskWhyNotStop>([this](AskWhyNotStop ask) { return why_not_stop(std::move(ask)); });
}

Task<CopyCounter::Roll> CopyCounter::call_roll() {
  if (member_.is_leader()) {
    Roll roll = co_await keeper_.call_roll();
    if (member_.is_leader()) co_return roll;
  }
  throw Error(ErrorCode::kUnreachable, "{} does not lead the log", env_.address());
}

std::vector<NodeId> CopyCounter::whole_copies(const Range& range, const Roll& roll) const {
  std::vector<NodeId> nodes = those_present(range.nodes(), roll);
  std::erase_if(nodes, [&](NodeId node) {
    const NodeInfo& holder = *state_.layout().node(node);
    return holder.left_behind || !census_.is_presumed_to_hold(holder, range);
  });
  return nodes;
}

bool CopyCounter::log_is_mending(Spread wanted, const Roll& roll) const {
  const Layout& layout = state_.layout();
  const size_t voters = member_.voters().size();
  const size_t majority = majority_of(voters);
  size_t sound = 0;
  std::map<std::string_view, size_t> in_domain;
  std::map<std::string_view, size_t> on_machine;
  size_t most_in_a_domain = 0;
  size_t most_on_a_machine = 0;
  for (const LogSeatStatus& seat : member_.status().seats) {
    const NodeInfo* node = layout.node_at(seat.address);
    if ((!seat.voter && voters >= kCopies) || !seat.in_touch || node == nullptr) continue;
    most_in_a_domain = std::max(most_in_a_domain, ++in_domain[node->domain]);
    if (seat.standing != Standing::kSound || !roll.present.contains(node->id)) continue;
    most_on_a_machine = std::max(most_on_a_machine, ++on_machine[node->machine]);
    ++sound;
  }
  if (voters < kCopies) {
    const auto is_present = [&](const NodeInfo& node) { return roll.present.contains(node.id); };
    return member_.awaits_copies() && (sound < 2 || wanted_voters(layout, is_present) > voters);
  }
  return sound <= majority || (wanted.domains == kCopies && most_in_a_domain >= majority) ||
         (wanted.machines == kCopies && sound - most_on_a_machine < majority);
}

Task<uint64_t> CopyCounter::count_short_ranges() {
  const Roll roll = co_await call_roll();
  const Layout& layout = state_.layout();
  const Spread up = keeper_.spread_up();
  // A machine that is down counts: more copies on the others' disks do not make up for it.
  const size_t machines = widest_spread(layout, std::not_fn(&NodeInfo::draining)).machines;
  // With no table, the log still has the users.
  if (log_is_mending({machines, up.domains}, roll))
    co_return std::max<uint64_t>(layout.ranges().size(), 1);
  const auto are_too_few = [&](const std::vector<NodeId>& copies) {
    const Spread spread = spread_of(layout, copies);
    return copies.size() < layout.copies() || spread < up || spread.machines < machines;
  };
  TableKeys::Intervals intervals;
  keeper_.visit(roll.epoch, [&](const CommittedChunk& chunk, std::span<const NodeId> synced_on) {
    if (!are_too_few(those_present(synced_on, roll))) return;
    for (const auto& [table, keys] : chunk.info.bounds) {
      intervals[table].push_back(keys);
    }
  });
  const TableKeys at_risk(std::move(intervals));
  uint64_t count = 0;
  size_t seen = 0;
  for (RangeId last; const Range* range = layout.range_after(last);) {
    last = range->id;
    count +=
        at_risk.of(range->table).overlaps(range->keys) || are_too_few(whole_copies(*range, roll));
    if (++seen % kRangesInOneTurn == 0) co_await env_.yield();
  }
  co_return count;
}

Task<std::string> CopyCounter::why_not_stop(AskWhyNotStop ask) {
  Roll roll = co_await call_roll();
  const std::set<NodeId> stopping = require_nodes(state_.layout(), ask.node, ask.domain);
  std::erase_if(roll.present, [&](NodeId node) { return stopping.contains(node); });
  co_return why_needed(stopping, roll);
}

std::string CopyCounter::why_needed(const std::set<NodeId>& stopping, const Roll& others) const {
  const Layout& layout = state_.layout();
  if (layout.copies() < kCopies) return "a cluster of one or two nodes needs all of them";
  // Those in maintenance may stop at any moment.
  const auto is_out = [&](NodeId node) {
    return stopping.contains(node) || layout.in_maintenance().contains(node);
  };
  Roll staying = others;
  std::erase_if(staying.present, is_out);
  const std::vector<LogSeatStatus> seats = member_.status().seats;
  const auto voters = std::ranges::count_if(seats, [&](const LogSeatStatus& seat) {
    const NodeInfo* node = layout.node_at(seat.address);
    return (node == nullptr || !is_out(node->id)) && seat.voter && seat.in_touch &&
           seat.standing == Standing::kSound;
  });
  if (std::cmp_less(voters, majority_of(member_.voters().size()))) {
    return "the commit log would have no majority of sound members without it";
  }
  // The log gains members one by one, so a machine with one seat of three may soon have two of
  // four.
  const size_t seated = member_.voters().size();
  const size_t wanted = wanted_voters(layout, [&](const NodeInfo& node) {
    return stopping.contains(node.id) || others.present.contains(node.id);
  });
  if (stopping.size() > 1 && seated < wanted && std::cmp_less(voters, majority_of(seated + 1))) {
    return "the commit log is still gaining members, and might have no majority without it";
  }
  TableKeys::Intervals intervals;
  for (const NodeId node : stopping) {
    for (const Range* range : layout.ranges_on(node)) {
      intervals[range->table].push_back(range->keys);
      if (whole_copies(*range, staying).size() >= majority_of(kCopies)) continue;
      return fmt::format("{} would have fewer than two whole copies without it",
                         layout.describe(*range));
    }
  }
  const TableKeys keys(std::move(intervals));
  std::string reason;
  keeper_.visit(others.epoch, [&](const CommittedChunk& chunk, std::span<const NodeId> synced_on) {
    const bool is_safe = those_present(synced_on, others).size() >= majority_of(kCopies) &&
                         !those_present(synced_on, staying).empty();
    if (!reason.empty() || is_safe) return;
    const auto holds_it = [&](NodeId node) { return chunk.info.held_by(node); };
    if (std::ranges::none_of(stopping, holds_it) && !keys.overlaps(chunk.info.bounds)) return;
    for (const auto& [id, bounds] : chunk.info.bounds) {
      const TableInfo* table = layout.table(id);
      if (table == nullptr) continue;
      reason = fmt::format(
          "{} {} would have fewer than two copies on disk without it",
          chunk.info.kind == ChunkKind::kLoadPart ? "pages of a load into" : "recent writes to",
          table->name);
    }
  });
  return reason;
}

}  // namespace chunkwise
