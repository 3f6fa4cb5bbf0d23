#include "server/copy_counter.h"

namespace chunkwise {

CopyCounter::CopyCounter(Env& env, StoreNode& store)
    : env_(env), store_(store), service_(env.rpc()) {
  service_.serve<CountShortRanges>([this](CountShortRanges) { return count_short_ranges(); });
}

uint64_t CopyCounter::count_short_ranges() const {
  if (!store_.member().is_leader()) {
    throw Error(ErrorCode::kUnreachable, "{} does not lead the log", env_.address());
  }
  const Layout& layout = store_.leader_layout();
  uint64_t count = 0;
  for (const auto& entry : layout.ranges()) {
    const Range& range = entry.second;
    const auto whole = std::ranges::count_if(range.holders, [&](const Holder& holder) {
      return !store_.view().is_suspect(holder.node) &&
             store_.census().holds(*layout.node(holder.node), range.id);
    });
    if (std::cmp_less(whole, layout.copies())) ++count;
  }
  return count;
}

}  // namespace chunkwise
