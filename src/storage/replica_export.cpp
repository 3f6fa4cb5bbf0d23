#include "storage/replica_export.h"

#include "base/probe.h"

namespace chunkwise {
namespace {

constexpr uint64_t kMemoryPerResolvedByte = 12;

// No merge may resolve an update below its horizon, so that takes one of its own, in memory. False
// if the result would be over `most_bytes`.
bool resolve_updates(std::vector<Layer>& layers, MergeRules rules, uint64_t most_bytes) {
  const auto is_below = [&](const Layer& layer) {
    return layer.is_update() && layer.after < rules.horizon;
  };
  if (std::ranges::none_of(layers, is_below)) return true;
  const auto first = std::ranges::find_if(layers, &Layer::is_update);
  rules.horizon = {};
  rules.bottom = rules.spans_keys = false;
  Merge merge(std::move(rules), {first, layers.end()}, {}, {layers.begin(), first});
  const MergedLayer resolved{merge.layer(), merge.next_piece(most_bytes)};
  if (!merge.done()) return false;
  layers.erase(first, layers.end());
  layers.push_back(resolved.in_memory());
  return true;
}

}  // namespace

Task<> ReplicaExport::merge(MergeRules rules, Semaphore::Permit room) {
  const uint64_t most_bytes = env_.memory().limit() / kMemoryPerResolvedByte;
  merge_ = co_await env_.offload([rules, most_bytes, layers = state_.layers]() mutable {
    if (!resolve_updates(layers, rules, most_bytes)) return std::shared_ptr<Merge>();
    return std::make_shared<Merge>(rules, std::move(layers), std::vector<Change>());
  });
  if (!merge_) co_return;  // It may be the last copy, so it goes as it is.
  CW_PROBE("storage.purged_on_its_way");
  room_ = std::move(room);
  state_.oldest_snapshot = std::max(state_.oldest_snapshot, rules.horizon);
  state_.sweep = rules.sweep(rules.horizon);
  state_.layers = {merge_->layer()};
}

Task<Bytes> ReplicaExport::read(size_t layer, uint64_t offset, uint64_t size) {
  const Semaphore::Permit turn = co_await turn_.acquire();
  const bool is_next = !is_broken_ && offset >= made_from_ && offset <= made_from_ + made_.size();
  if (layer >= state_.layers.size() || (merge_ && !is_next))
    throw Error(ErrorCode::kStale, "{} has no such piece of the copy", env_.address());
  if (!merge_) {
    const Image& image = *state_.layers[layer].segment->image();
    co_return Bytes(image.read(std::min<uint64_t>(offset, image.size()), size));
  }
  made_.erase(0, offset - made_from_);
  made_from_ = offset;
  while (made_.size() < size && !merge_->done()) {
    is_broken_ = true;
    made_ += co_await env_.offload([merge = merge_, size] { return merge->next_piece(size); });
    is_broken_ = false;
  }
  co_return made_.substr(0, size);
}

}  // namespace chunkwise
