#include "cluster/members/reach.h"

#include <ranges>

namespace chunkwise {
namespace {

constexpr size_t kPeersAsked = 7;

}  // namespace

PeerReach::PeerReach(Env& env, const ClusterView& view, PeerHealth& health,
                     const ClusterSettings& settings)
    : env_(env), view_(view), health_(health), settings_(settings) {
  tasks_.spawn(watch_forever());
}

Task<> PeerReach::watch_forever() {
  for (bool had_doubt = false; true;) {
    co_await env_.sleep(settings_.suspect_after());
    // A doubt that passes at once costs nothing.
    const bool has_doubt = std::exchange(has_doubt_, false) || !health_.silent().empty();
    if (!(std::exchange(had_doubt, has_doubt) && has_doubt) && !failing_since_) continue;
    const Time began = env_.now();
    if (co_await reaches_enough()) {
      failing_since_.reset();
    } else if (!failing_since_) {
      failing_since_ = began;
    }
  }
}

Task<bool> PeerReach::reaches_enough() {
  if (!view_.self()) co_return true;
  const Layout& layout = view_.layout();
  // It has connections to those of its own cell.
  std::vector<NodeId> peers = layout.cells().at(view_.cell());
  if (peers.size() <= kPeersAsked) {
    const auto all = std::views::keys(layout.nodes());
    peers.assign(all.begin(), all.end());
  }
  std::erase_if(peers, [&](NodeId peer) { return peer == view_.self() || view_.is_suspect(peer); });
  env_.random().shuffle(peers);
  peers.resize(std::min(peers.size(), kPeersAsked));
  for (const NodeId peer : peers) {
    health_.check(view_.address_of(peer), env_.now());
  }
  co_await env_.sleep(4 * PeerHealth::kPingTimeout);
  // Without the leader's word it cannot tell which of them are down.
  const size_t silent = std::ranges::count_if(
      peers, [&](NodeId peer) { return health_.is_silent(peer) && !view_.is_suspect(peer); });
  co_return !view_.knows_health() || silent < majority_of(peers.size());
}

}  // namespace chunkwise
