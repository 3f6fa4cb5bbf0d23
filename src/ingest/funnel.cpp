#include "ingest/funnel.h"

namespace chunkwise {

NodeId Funnel::choose(uint64_t bytes, bool at_any_rate) {
  constexpr uint64_t kSmallBytes = 256 << 10;
  if (bytes > kSmallBytes || !view_.self()) return {};
  if (!is_busy() && !at_any_rate) return {};
  // The ends of a cell tend to be its log member and its relay.
  const std::vector<NodeId>& cell = view_.layout().cells().at(view_.cell());
  const NodeId middle = cell[cell.size() / 2];
  const bool fit = slow_.rank(middle) == 0 && view_.layout().node(middle)->takes_data();
  return middle != view_.self() && fit ? middle : NodeId{};
}

bool Funnel::is_busy() {
  const uint64_t batches = view_.horizon().batches;
  if (!sampled_) {
    sampled_ = env_.now();
    sampled_batches_ = batches;
  }
  const Duration elapsed = env_.now() - *sampled_;
  if (elapsed < 1s) return busy_;
  busy_ = batches > sampled_batches_ && static_cast<double>(batches - sampled_batches_) >
                                            settings_.funnel_above * to_seconds(elapsed);
  sampled_ = env_.now();
  sampled_batches_ = batches;
  return busy_;
}

}  // namespace chunkwise
