#include "cluster/log_announcer.h"

#include "base/probe.h"

namespace chunkwise {
namespace {

constexpr size_t kOthersEachBeat = 16;

struct AnnounceLog {
  static constexpr std::string_view kMethod = "cluster.announce_log";
  using Reply = Empty;

  std::vector<Address> members;

  CW_FIELDS(members)
};

}  // namespace

LogAnnouncer::LogAnnouncer(Env& env, const LogMember& member, LogClient& log,
                           const ClusterState& state, const Census& census,
                           std::vector<Address> seeds, const ClusterSettings& settings)
    : env_(env),
      member_(member),
      state_(state),
      census_(census),
      seeds_(std::move(seeds)),
      settings_(settings),
      service_(env.rpc()) {
  service_.serve<AnnounceLog>([&log](const AnnounceLog& notice) {
    CW_PROBE("cluster.log_announced");
    log.suggest(notice.members);
    return Empty{};
  });
  tasks_.spawn(call_out_forever());
}

Task<> LogAnnouncer::call_out_forever() {
  while (true) {
    co_await env_.sleep(settings_.heartbeat_interval);
    if (!member_.is_leader()) continue;
    for (const Address& address : lost_nodes()) {
      env_.rpc().notify(address, AnnounceLog{member_.voters()});
    }
  }
}

// It does not wait until they are suspects, since after a power cut every second counts.
std::vector<Address> LogAnnouncer::lost_nodes() {
  const Layout& layout = state_.layout();
  const auto is_lost = [&](const NodeInfo& node) {
    return census_.silence(node.id, env_.now()) > 2 * settings_.heartbeat_interval;
  };
  std::vector<Address> lost;
  std::ranges::copy_if(seeds_, std::back_inserter(lost), [&](const Address& seed) {
    const NodeInfo* node = layout.node_at(seed);
    return node == nullptr || is_lost(*node);
  });
  const size_t most = lost.size() + kOthersEachBeat;
  auto next = layout.nodes().upper_bound(last_called_);
  for (size_t seen = 0; seen < layout.nodes().size() && lost.size() < most; ++seen, ++next) {
    if (next == layout.nodes().end()) next = layout.nodes().begin();
    last_called_ = next->first;
    if (is_lost(next->second)) lost.push_back(next->second.address);
  }
  return lost;
}

}  // namespace chunkwise
