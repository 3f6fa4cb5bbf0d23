#include "exchange/disk_fitness.h"

#include <ranges>

#include "base/probe.h"
#include "io/scratch_folder.h"

namespace chunkwise::exchange {
namespace {

// Jobs leave this much of the disk, or a twentieth of a small one, to writes.
constexpr uint64_t kReservedBytes = uint64_t{2} << 30;
// Page files alone may halve a node's room, so only a greater difference says anything.
constexpr uint64_t kFarMore = 3;
constexpr size_t kMostPeersAsked = 8;

struct AskRoom : Empty {
  static constexpr std::string_view kMethod = "exchange.ask_room";
  using Reply = uint64_t;
};

}  // namespace

uint64_t spare_bytes(const DiskSpace& space) {
  return space.free_bytes - std::min({space.free_bytes, kReservedBytes, space.total_bytes / 20});
}

DiskFitness::DiskFitness(Env& env, Router& router, std::function<uint64_t()> spilled)
    : env_(env), router_(router), spilled_(std::move(spilled)) {
  router_.serve<AskRoom>([this](AskRoom /*call*/) { return room(); });
}

// It is for disk_timeout to say how long is too long, and the cluster has then been told.
bool DiskFitness::hangs() const {
  const ClusterView& view = router_.view();
  return view.failing_disks().contains(view.self()) &&
         env_.disk().longest_running() > kCheckInterval;
}

Task<uint64_t> DiskFitness::room() {
  Completions<uint64_t> trial;
  if (hangs()) co_return 0;
  trial.add([this]() -> Task<uint64_t> {
    const std::string name = fmt::format("{}/trial-{}", kScratchFolder, ++last_trial_);
    const Future<> written = env_.disk().append(name, "x");
    std::ignore = env_.disk().remove(name);
    co_await written;
    const DiskSpace space = co_await env_.disk().space();
    co_return spare_bytes(space) + spilled_();
  });
  while (!hangs()) {
    if (auto done = co_await trial.next_within(kCheckInterval))
      co_return done->result.ok() ? *done->result : 0;
  }
  co_return 0;
}

Task<bool> DiskFitness::has_peer_with(uint64_t bytes) {
  const ClusterView& view = router_.view();
  std::vector<NodeId> peers;
  for (const NodeId node : std::views::keys(view.layout().nodes())) {
    if (node != view.self() && router_.may_keep_rows(node, {})) peers.push_back(node);
  }
  Completions<uint64_t> rooms;
  for (size_t i = 0; i < peers.size(); i += 1 + peers.size() / kMostPeersAsked) {
    if (!view.failing_disks().contains(peers[i])) rooms.add(router_.call(peers[i], AskRoom{}));
  }
  while (rooms.pending() > 0) {
    Result<uint64_t> theirs = (co_await rooms.next()).result;
    if (theirs.ok() && *theirs >= bytes) co_return true;
  }
  co_return false;
}

Task<> DiskFitness::require_room(uint64_t bytes) {
  if (co_await room() < bytes) co_await require_no_better_disk(bytes);
}

Task<> DiskFitness::require_no_better_disk(uint64_t bytes) {
  const uint64_t own = co_await room();
  if (!co_await has_peer_with(std::max(bytes, kFarMore * own))) co_return;
  CW_PROBE("exchange.unfit_disk_left");
  throw loss("its disk is full, hung or broken");
}

}  // namespace chunkwise::exchange
