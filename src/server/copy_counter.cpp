#include "server/copy_counter.h"

namespace chunkwise {

CopyCounter::CopyCounter(Env& env, StoreNode& store)
    : env_(env), store_(store), service_(env.rpc()) {
  service_.serve<CountShortRanges>([this](CountShortRanges) { return count_short_ranges(); });
  service_.serve<AskWhyNotStop>([this](AskWhyNotStop ask) { return why_not_stop(ask.node); });
}

const Layout& CopyCounter::layout_of_leader() const {
  if (store_.member().is_leader()) return store_.leader_layout();
  throw Error(ErrorCode::kUnreachable, "{} does not lead the log", env_.address());
}

size_t CopyCounter::whole_copies(const Range& range, NodeId except) const {
  return std::ranges::count_if(range.holders, [&](const Holder& holder) {
    return holder.node != except && !store_.view().is_suspect(holder.node) &&
           store_.census().is_presumed_to_hold(*store_.leader_layout().node(holder.node), range);
  });
}

uint64_t CopyCounter::count_short_ranges() const {
  const Layout& layout = layout_of_leader();
  return std::ranges::count_if(layout.ranges(), [&](const auto& entry) {
    return whole_copies(entry.second) < layout.copies();
  });
}

std::string CopyCounter::why_not_stop(const Address& address) const {
  const Layout& layout = layout_of_leader();
  const NodeInfo* node = layout.node_at(address);
  if (node == nullptr) {
    throw Error(ErrorCode::kInvalidInput,
                "the cluster has no node at {}; `chunkwise status` lists them", address);
  }
  if (layout.copies() < kCopies) return "a cluster of one or two nodes needs all of them";
  const std::vector<LogSeatStatus> seats = store_.member().status().seats;
  const auto others = std::ranges::count_if(seats, [&](const LogSeatStatus& seat) {
    return seat.address != address && seat.voter && seat.in_touch &&
           seat.standing == Standing::kSound;
  });
  if (std::cmp_less(others, majority_of(store_.member().voters().size()))) {
    return "the commit log would have no majority of sound members without it";
  }
  for (const Range* range : layout.ranges_on(node->id)) {
    if (whole_copies(*range, node->id) >= majority_of(kCopies)) continue;
    return fmt::format("{} would have fewer than two whole copies without it",
                       layout.describe(*range));
  }
  return "";
}

}  // namespace chunkwise
