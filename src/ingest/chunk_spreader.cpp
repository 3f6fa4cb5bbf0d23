#include "ingest/chunk_spreader.h"

#include <absl/cleanup/cleanup.h>

#include "base/probe.h"
#include "cluster/spread.h"

namespace chunkwise {
namespace {

constexpr Duration kLongestPatience = 1s;

bool is_overtaken(const Result<Incarnation>& stored) {
  return !stored && stored.error().code() == ErrorCode::kStale;
}

}  // namespace

ChunkSpreader::ChunkSpreader(Env& env, const ClusterView& view, PeerHealth& health,
                             std::vector<NodeId> candidates, StoreChunk chunk, Options options)
    : env_(env),
      view_(view),
      health_(health),
      eligible_(candidates),
      candidates_(std::move(candidates)),
      info_(chunk.info),
      chunk_(std::make_shared<const StoreChunk>(std::move(chunk))),
      wanted_(view.layout().copies()),
      to_relay_(options.to_relay),
      patience_(std::max(2 * health.tick() + transfer_allowance(chunk_->bytes.size()),
                         3 * options.usual_wait)) {}

Task<StoredChunk> ChunkSpreader::reach_majority(Time deadline) {
  absl::Cleanup give_up = [this] {
    for (const Copy& copy : copies_) {
      withdraw(copy);
    }
  };
  while (!is_quorum(view_, synced(), wanted_, eligible_)) {
    if (env_.now() >= deadline) throw unavailable_error();
    size_t useful = count(Progress::kSynced);
    if (useful >= majority_of(wanted_)) {
      CW_PROBE("ingest.second_domain_awaited");
      useful = 1;
      const std::vector<NodeId> holders = synced();
      std::erase_if(candidates_, [&](NodeId node) {
        const NodeInfo* info = view_.layout().node(node);
        return info == nullptr || !info->takes_data() ||
               spread_with(view_.layout(), holders, node) == spread_of(view_.layout(), holders);
      });
    }
    while (useful + count(Progress::kSent) < wanted_ && !is_link_full() && send_to_another()) {
    }
    auto done = co_await calls_.next_until(std::min(deadline, env_.now() + patience_));
    if (done) {
      record(done->index, done->result);
      if (is_overtaken(done->result)) done->result.take();
      continue;
    }
    mark_waiting_slow();
    if (copies_.size() > wanted_)
      patience_ = std::max(patience_, std::min(2 * patience_, kLongestPatience));
    if (!candidates_.empty()) continue;
    for (const Copy& copy : copies_) {
      if (copy.progress == Progress::kFailed && std::ranges::count(candidates_, copy.node) == 0 &&
          std::ranges::none_of(copies_, [&](const Copy& other) {
            return other.node == copy.node && other.progress != Progress::kFailed;
          })) {
        candidates_.push_back(copy.node);
      }
    }
  }
  std::move(give_up).Cancel();
  co_return StoredChunk{with_holders(), witnesses_};
}

Task<> ChunkSpreader::finish() {
  chunk_.reset();
  while (calls_.pending() > 0) {
    auto done = co_await calls_.next_within(4 * patience_);
    if (!done) break;
    record(done->index, done->result);
  }
  mark_waiting_slow();
}

// If that many copies all crawl, the slow link is most likely this node's, and another would only
// take a share of it.
bool ChunkSpreader::is_link_full() const {
  const auto crawls = [](const Copy& copy) {
    return copy.is_open() && copy.transfer.may_be_moving();
  };
  return std::cmp_greater_equal(std::ranges::count_if(copies_, crawls), kCopies);
}

void ChunkSpreader::withdraw(const Copy& copy) {
  env_.rpc().withdraw(copy.transfer.peer(), encode(info_));
}

bool ChunkSpreader::send_to_another() {
  const Layout& layout = view_.layout();
  std::erase_if(candidates_, [&](NodeId node) { return layout.node(node) == nullptr; });
  const bool wants_relay =
      to_relay_ && !copies_.empty() && std::ranges::none_of(copies_, [&](const Copy& copy) {
        return copy.progress <= Progress::kSent && view_.is_relay(copy.node);
      });
  const Address home = wants_relay ? health_.relays().front() : Address();
  std::vector<NodeId> taking;
  for (const Copy& copy : copies_) {
    if (copy.progress <= Progress::kSent) taking.push_back(copy.node);
  }
  auto cost = [&](NodeId node) {
    const NodeInfo& info = *layout.node(node);
    // A rack whose last node is draining is no longer counted, or that node could never leave.
    const Spread spread = spread_with(layout, taking, info.takes_data() ? node : NodeId{});
    const bool is_unwanted =
        wants_relay ? !view_.is_relay(node) : view_.is_spared(info) && node != view_.self();
    // Even a shunned one will do. Without its offers every relay must fetch the chunk, which makes
    // them all late, and so gets more of them shunned.
    const bool makes_offers = wants_relay && !is_unwanted && info.takes_data() &&
                              health_.state(node) < PeerState::kSilent;
    return std::tuple(!view_.can_store(node), spread.lack(), bool{info.left_behind}, !makes_offers,
                      health_.state(node), !info.takes_data() || info.maintenance, is_unwanted,
                      wants_relay && info.address != home);
  };
  // A further copy goes where it will be quick.
  const bool is_extra = copies_.size() >= wanted_;
  auto best = std::ranges::min_element(candidates_, {}, [&](NodeId node) {
    const bool is_quick = health_.state(node) == PeerState::kGood && view_.can_store(node);
    return std::pair(is_extra && !is_quick, cost(node));
  });
  if (best == candidates_.end()) return false;
  if (is_extra) CW_PROBE("ingest.extra_holder");
  copies_.push_back({*best, {env_, view_.address_of(*best), chunk_->bytes.size()}});
  calls_.add(env_.rpc().call(view_.address_of(*best), chunk_, 1s + 8 * patience_));
  candidates_.erase(best);
  return true;
}

void ChunkSpreader::record(size_t index, Result<Incarnation>& result) {
  Copy& copy = copies_[index];
  copy.progress = result ? Progress::kSynced : Progress::kFailed;
  if (result) {
    witnesses_[copy.node] = *result;
    return;
  }
  if (!is_overtaken(result)) health_.shun(copy.node);
  withdraw(copy);
  last_failure_ = result.error().what();
}

void ChunkSpreader::mark_waiting_slow() {
  for (Copy& copy : copies_) {
    if (copy.progress != Progress::kSent) continue;
    copy.progress = Progress::kSlow;
    health_.shun(copy.node);
  }
}

size_t ChunkSpreader::count(Progress progress) const {
  return std::ranges::count(copies_, progress, &Copy::progress);
}

std::vector<NodeId> ChunkSpreader::synced() const {
  std::vector<NodeId> nodes;
  for (const Copy& copy : copies_) {
    if (copy.progress == Progress::kSynced) nodes.push_back(copy.node);
  }
  return nodes;
}

// A majority of them have synced. Beyond that a new domain counts for more than a copy that is
// there already, since the missing one is soon filled in.
ChunkInfo ChunkSpreader::with_holders() const {
  ChunkInfo info = info_;
  std::vector<Copy> left = copies_;
  while (info.holders.size() < wanted_ && !left.empty()) {
    const NodeId best =
        std::ranges::min(left, {}, [&](const Copy& copy) {
          const bool must_be_synced = info.holders.size() < majority_of(wanted_);
          return std::tuple(must_be_synced && copy.progress != Progress::kSynced,
                            copy.progress == Progress::kFailed,
                            spread_with(view_.layout(), info.holders, copy.node).lack(),
                            copy.progress);
        }).node;
    info.holders.push_back(best);
    std::erase_if(left, [&](const Copy& copy) { return copy.node == best; });
  }
  return info;
}

Error ChunkSpreader::unavailable_error() const {
  const auto moves = [](const Copy& copy) { return copy.is_open() && copy.transfer.is_moving(); };
  if (std::ranges::any_of(copies_, moves)) {
    // The Python client knows these words.
    return {ErrorCode::kUnavailable,
            "the write was still crossing a slow link between nodes; give it a longer timeout"};
  }
  const std::string cause = last_failure_.empty() ? "" : ": " + last_failure_;
  if (count(Progress::kSynced) >= majority_of(wanted_)) {
    return {ErrorCode::kUnavailable,
            "no node of a second failure domain or machine could store the write in time{}", cause};
  }
  return {ErrorCode::kUnavailable, "only {} of the {} nodes needed could store the write in time{}",
          count(Progress::kSynced), majority_of(wanted_), cause};
}

bool is_quorum(const ClusterView& view, std::span<const NodeId> synced, size_t copies,
               std::span<const NodeId> others) {
  if (synced.size() < majority_of(copies)) return false;
  const Layout& layout = view.layout();
  const auto enough = [&](Spread spread) {
    return Spread{std::min(spread.machines, majority_of(copies)),
                  std::min(spread.domains, majority_of(copies))};
  };
  const Spread reached = enough(spread_of(layout, synced));
  return reached == enough({kCopies, kCopies}) || std::ranges::none_of(others, [&](NodeId id) {
           const NodeInfo* node = layout.node(id);
           return node != nullptr && node->takes_data() && view.can_store(id) &&
                  enough(spread_with(layout, synced, id)) > reached;
         });
}

std::vector<NodeId> nearby_nodes(const ClusterView& view, bool leaves_cell) {
  const auto& cells = view.layout().cells();
  std::vector<NodeId> nodes;
  // Up to kCopies of each domain count, so there are spares in three domains if the cluster has
  // any. Likewise, it goes on until it has three machines.
  std::set<std::string_view> machines;
  std::map<std::string_view, size_t> in_domain;
  size_t counted = 0;
  auto cell = leaves_cell ? cells.upper_bound(view.cell()) : cells.lower_bound(view.cell());
  if (leaves_cell) nodes.push_back(view.self());
  for (size_t visited = 0;
       visited < cells.size() && (counted < 3 * kCopies || machines.size() < kCopies);
       ++visited, ++cell) {
    if (cell == cells.end()) cell = cells.begin();
    std::vector<NodeId> members = cell->second;
    // Each node of this cell starts at another place in the others.
    std::ranges::rotate(members, visited == 0 && !leaves_cell
                                     ? std::ranges::lower_bound(members, view.self())
                                     : members.begin() + view.self().value % std::ssize(members));
    for (const NodeId id : members) {
      if (leaves_cell && id == view.self()) continue;
      const NodeInfo& node = *view.layout().node(id);
      size_t& alike = in_domain[node.domain];
      const bool is_able = view.can_store(id) && node.takes_data();
      const bool adds_machine =
          is_able && machines.size() < kCopies && machines.insert(node.machine).second;
      if (visited == 0 || alike < kCopies || adds_machine) nodes.push_back(id);
      if (alike == kCopies || !is_able) continue;
      ++alike;
      ++counted;
    }
  }
  return nodes;
}

}  // namespace chunkwise
