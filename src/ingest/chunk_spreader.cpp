#include "ingest/chunk_spreader.h"

#include "base/probe.h"

namespace chunkwise {
namespace {

constexpr Duration kLongestPatience = 1s;

}  // namespace

ChunkSpreader::ChunkSpreader(Env& env, const ClusterView& view, PeerHealth& health,
                             std::vector<NodeId> candidates, StoreChunk chunk, Options options)
    : env_(env),
      view_(view),
      health_(health),
      candidates_(std::move(candidates)),
      info_(chunk.info),
      chunk_(std::make_shared<const StoreChunk>(std::move(chunk))),
      wanted_(view.layout().copies()),
      to_relay_(options.to_relay),
      patience_(
          std::max(100ms + transfer_allowance(chunk_->bytes.size()), 3 * options.usual_wait)) {}

Task<StoredChunk> ChunkSpreader::reach_majority(Time deadline) {
  while (count(Progress::kSynced) < majority_of(wanted_)) {
    if (env_.now() >= deadline) throw unavailable_error();
    while (count(Progress::kSynced) + count(Progress::kSent) < wanted_ && send_to_another()) {
    }
    auto done = co_await calls_.next_until(std::min(deadline, env_.now() + patience_));
    if (done) {
      record(done->index, done->result);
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

bool ChunkSpreader::send_to_another() {
  const Layout& layout = view_.layout();
  std::erase_if(candidates_, [&](NodeId node) { return layout.node(node) == nullptr; });
  const bool wants_relay =
      to_relay_ && !copies_.empty() && std::ranges::none_of(copies_, [&](const Copy& copy) {
        return copy.progress <= Progress::kSent && view_.is_relay(copy.node);
      });
  const Address home = wants_relay ? health_.relays().front() : Address();
  auto cost = [&](NodeId node) {
    const NodeInfo& info = *layout.node(node);
    const bool shares_domain = std::ranges::any_of(copies_, [&](const Copy& copy) {
      const NodeInfo* other = layout.node(copy.node);
      return copy.progress <= Progress::kSent && other != nullptr && other->domain == info.domain;
    });
    const bool is_unwanted =
        wants_relay ? !view_.is_relay(node) : view_.is_spared(info) && node != view_.self();
    return std::tuple(shares_domain, health_.state(node), !info.takes_data(), is_unwanted,
                      wants_relay && info.address != home);
  };
  // A second copy in one domain is better than waiting for a domain that seems to be down.
  const bool is_extra = copies_.size() >= wanted_;
  auto best = std::ranges::min_element(candidates_, {}, [&](NodeId node) {
    return std::pair(is_extra && health_.state(node) != PeerState::kGood, cost(node));
  });
  if (best == candidates_.end()) return false;
  if (is_extra) CW_PROBE("ingest.extra_holder");
  copies_.push_back({*best});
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
  health_.shun(copy.node);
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

ChunkInfo ChunkSpreader::with_holders() const {
  ChunkInfo info = info_;
  for (Progress progress :
       {Progress::kSynced, Progress::kSent, Progress::kSlow, Progress::kFailed}) {
    for (const Copy& copy : copies_) {
      if (copy.progress == progress && info.holders.size() < wanted_ && !info.held_by(copy.node)) {
        info.holders.push_back(copy.node);
      }
    }
  }
  return info;
}

Error ChunkSpreader::unavailable_error() const {
  return {ErrorCode::kUnavailable,
          "only {} of the {} nodes needed could store the write in time{}{}",
          count(Progress::kSynced),
          majority_of(wanted_),
          last_failure_.empty() ? "" : ": ",
          last_failure_};
}

std::vector<NodeId> nearby_nodes(const ClusterView& view) {
  const auto& cells = view.layout().cells();
  std::vector<NodeId> nodes;
  auto cell = cells.lower_bound(view.cell());
  for (size_t visited = 0; visited < cells.size(); ++visited, ++cell) {
    if (visited > 0 && nodes.size() >= 3 * kCopies) break;
    if (cell == cells.end()) cell = cells.begin();
    const std::vector<NodeId>& members = cell->second;
    std::ranges::rotate_copy(members, std::ranges::lower_bound(members, view.self()),
                             std::back_inserter(nodes));
  }
  return nodes;
}

}  // namespace chunkwise
