#include "ingest/replica_check.h"

#include <fmt/ranges.h>

#include <ranges>

#include "base/probe.h"
#include "cluster/members/seats.h"
#include "cluster/replicas/replica_host.h"

namespace chunkwise {
namespace {

constexpr size_t kRangesInOneTurn = 2048;
constexpr Duration kCallTimeout = 2s;
// For a new table, or a range that has just moved.
constexpr Duration kWaitForLayout = 200ms;

Error unvouched_error(const Layout& layout, const Range& range) {
  std::vector<Address> holders;
  for (const NodeId id : range.nodes()) {
    holders.push_back(layout.node(id)->address);
  }
  return {ErrorCode::kUnavailable,
          "{} has no reachable majority of copies: none of {} has said that it has one. See "
          "`chunkwise status`",
          layout.describe(range), fmt::join(holders, ", ")};
}

}  // namespace

ReplicaCheck::ReplicaCheck(Env& env, ClusterView& view, const PeerHealth& health,
                           const ClusterSettings& settings)
    : env_(env),
      view_(view),
      health_(health),
      settings_(settings),
      service_(env.rpc(), Priority::kUrgent) {
  service_.serve<VouchForRanges>(
      [this](VouchForRanges question) { return vouch(std::move(question)); });
}

void ReplicaCheck::use_own_host(ReplicaHost& host) {
  host_ = &host;
  joined_ = view_.epoch();
}

bool ReplicaCheck::needs_more_holders(TableId table, const NextKey& next_key, size_t most) const {
  const Layout& layout = view_.layout();
  if (layout.table(table) == nullptr) return false;
  std::set<NodeId> asked{view_.self()};
  const auto is_asked = [&](const Holder& holder) { return asked.contains(holder.node); };
  std::optional<Key> key = next_key({});
  for (size_t count = 0; key && count < kRangesInOneTurn && asked.size() <= most + 1; ++count) {
    const Range& range = layout.range_at(table, *key);
    if (std::ranges::none_of(range.holders, is_asked)) asked.insert(range.holders.front().node);
    key = range.keys.end ? next_key(*range.keys.end) : std::nullopt;
  }
  return key || asked.size() > most + 1;
}

Task<std::optional<Error>> ReplicaCheck::objection(TableId table, NextKey next_key, Time deadline) {
  const Layout& layout = view_.layout();
  for (std::optional<Key> key = next_key({}); key && layout.table(table) != nullptr;) {
    Ranges ranges;
    for (size_t count = 0; key && count < kRangesInOneTurn; ++count) {
      const Range& range = layout.range_at(table, *key);
      if (!holds(table, range.keys)) ranges[range.id] = {table, range.keys};
      key = range.keys.end ? next_key(*range.keys.end) : std::nullopt;
    }
    ranges = co_await ask_around(std::move(ranges), view_.has_relays(), deadline);
    if (!ranges.empty() && layout.table(table) != nullptr) {
      co_return unvouched_error(layout,
                                layout.range_at(table, ranges.begin()->second.second.begin));
    }
    if (key) co_await env_.yield();
  }
  CW_PROBE("ingest.ranges_vouched_for");
  co_return std::nullopt;
}

// A replica that has not caught up since the start may be empty or old, and wait for lost chunks.
bool ReplicaCheck::holds(TableId table, const KeyInterval& keys) const {
  if (host_ == nullptr) return false;
  const auto can_catch_up = [&](const Replica& replica) {
    const Epoch trim = std::max(trim_, view_.trim());
    return replica.complete() >= trim ||
           (view_.epoch() >= trim && view_.layout().table(table) != nullptr &&
            view_.layout().range_at(table, replica.keys().begin).parked_after);
  };
  const auto is_current = [&](const ReplicaPtr& each) {
    return each->complete() >= joined_ && can_catch_up(*each) &&
           host_->unavailable_at(each->complete().next()) == nullptr;
  };
  const std::vector<ReplicaPtr> replicas = host_->replicas_in(table, keys);
  return !replicas.empty() && std::ranges::all_of(replicas, is_current) &&
         host_->missing(table, keys).empty();
}

void ReplicaCheck::drop_own(Ranges& ranges) const {
  std::erase_if(ranges,
                [&](const auto& each) { return holds(each.second.first, each.second.second); });
}

Task<VouchForRanges::Reply> ReplicaCheck::vouch(VouchForRanges question) {
  trim_ = std::max(trim_, question.trim);
  const auto ids = std::views::keys(question.ranges);
  VouchForRanges::Reply vouched(ids.begin(), ids.end());
  Ranges lacking = std::move(question.ranges);
  drop_own(lacking);
  if (!lacking.empty() && view_.epoch() < question.layout_version) {
    co_await within(kWaitForLayout, view_.reach(question.layout_version));
    drop_own(lacking);
  }
  if (question.for_its_cell) {
    lacking = co_await ask_around(std::move(lacking), /*may_pass_on=*/false,
                                  env_.now() + kCallTimeout / 2);
  }
  std::erase_if(vouched, [&](RangeId id) { return lacking.contains(id); });
  co_return vouched;
}

// A further holder is asked whenever those so far have failed, or are late.
Task<ReplicaCheck::Ranges> ReplicaCheck::ask_around(Ranges ranges, bool may_pass_on,
                                                    Time deadline) {
  Asked asked;
  Completions<VouchForRanges::Reply> calls;
  for (Duration patience = PeerHealth::kTick; !ranges.empty() && env_.now() < deadline;
       patience *= 2) {
    std::map<Peer, Ranges> questions = next_questions(ranges, asked, /*by_cell=*/false);
    if (may_pass_on && questions.size() > settings_.direct_nodes) {
      auto for_cells = next_questions(ranges, asked, /*by_cell=*/true);
      patience = std::max(patience, PeerHealth::kPingTimeout);
      if (!for_cells.empty() || calls.pending() > 0) questions = std::move(for_cells);
    }
    for (auto& [peer, some] : questions) {
      for (const RangeId id : some | std::views::keys) {
        asked.emplace(id, peer);
      }
      calls.add(ask(peer, std::move(some)));
    }
    if (calls.pending() == 0) break;
    const Time late = std::min(deadline, env_.now() + patience);
    while (!ranges.empty() && calls.pending() > 0) {
      auto done = co_await calls.next_until(late);
      if (!done) break;
      for (const RangeId id : done->result ? done->result.take() : VouchForRanges::Reply()) {
        ranges.erase(id);
      }
    }
  }
  co_return ranges;
}

std::map<ReplicaCheck::Peer, ReplicaCheck::Ranges> ReplicaCheck::next_questions(
    const Ranges& ranges, const Asked& asked, bool by_cell) const {
  const Layout& layout = view_.layout();
  std::map<Peer, Ranges> questions;
  std::map<CellId, std::vector<NodeId>> in_cell;
  const auto cost = [&](Peer peer) {
    const auto line = lines_.find(peer);
    const bool is_late = line != lines_.end() && line->second.sent < env_.now() - PeerHealth::kTick;
    return std::tuple(is_late, health_.state(peer.node), view_.is_spared(*layout.node(peer.node)),
                      !questions.contains(peer));
  };
  for (const auto& [id, keys] : ranges) {
    if (layout.table(keys.first) == nullptr) continue;
    std::optional<Peer> best;
    const auto consider = [&](Peer peer) {
      if (!asked.contains({id, peer}) && (!best || cost(peer) < cost(*best))) best = peer;
    };
    for (const Holder& holder : layout.range_at(keys.first, keys.second.begin).holders) {
      if (!by_cell) {
        consider({holder.node});
        continue;
      }
      const CellId cell = layout.node(holder.node)->cell;
      if (!in_cell.contains(cell)) in_cell[cell] = go_betweens(cell);
      for (const NodeId node : in_cell.at(cell)) {
        consider({node, /*for_its_cell=*/true});
      }
    }
    if (best) questions[*best].emplace(id, keys);
  }
  return questions;
}

std::vector<NodeId> ReplicaCheck::go_betweens(CellId cell) const {
  const std::vector<NodeId>& nodes = view_.layout().cells().at(cell);
  std::vector<NodeId> chosen;
  for (size_t tries = 0; tries <= nodes.size() && chosen.size() < 2; ++tries) {
    const NodeId node = nodes[seat_to_try(view_.self().value, tries, nodes.size())];
    if (health_.state(node) < PeerState::kSilent && !view_.is_spared(*view_.layout().node(node)))
      chosen.push_back(node);
  }
  return chosen;
}

Future<VouchForRanges::Reply> ReplicaCheck::ask(Peer peer, Ranges ranges) {
  const auto [line, is_new] = lines_.try_emplace(peer);
  if (is_new) {
    line->second.sent = env_.now();
    tasks_.spawn(send_waiting(peer));
  }
  auto& waiting = line->second.waiting;
  if (waiting.empty() || waiting.back().first.size() >= kRangesInOneTurn) waiting.emplace_back();
  waiting.back().first.merge(ranges);
  return waiting.back().second.future();
}

Task<> ReplicaCheck::send_waiting(Peer peer) {
  for (Line& line = lines_.at(peer); !line.waiting.empty();) {
    auto next = std::move(line.waiting.front());
    line.waiting.pop_front();
    line.sent = env_.now();
    next.second.resolve(co_await attempt([&] {
      return env_.rpc().call(view_.address_of(peer.node),
                             VouchForRanges{std::move(next.first), view_.layout().version(),
                                            peer.for_its_cell, std::max(trim_, view_.trim())},
                             kCallTimeout);
    }));
  }
  lines_.erase(peer);
}

}  // namespace chunkwise
