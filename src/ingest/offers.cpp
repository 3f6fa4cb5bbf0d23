#include "ingest/offers.h"

#include "base/probe.h"
#include "ingest/offload.h"

namespace chunkwise {
namespace {

constexpr Duration kKeptFor = 5s;
constexpr size_t kMostKept = 1 << 16;

using IndexedSlices = std::vector<std::pair<uint32_t, TableBatch>>;

OfferSlices cut_offer(ChunkId chunk, const ChunkBatches& batches, const CellKeys::Held& cell) {
  IndexedSlices slices;
  for (uint32_t index = 0; index < batches.size(); ++index) {
    if (auto slice = batches[index].slice(cell.keys)) slices.emplace_back(index, std::move(*slice));
  }
  return {chunk, cell.digest, squeeze(encode(slices))};
}

}  // namespace

Task<> Offers::send(ChunkInfo chunk, ChunkBatches batches) {
  const Layout& layout = view_.layout();
  // A relay that is behind would have let go of them by the time that it got there.
  if ((takes_whole_chunks(layout) && layout.cells().size() == 1) || view_.late_cell() ||
      chunk.bytes > largest_relayed(layout, settings_)) {
    co_return;
  }
  std::vector<Address> relays;
  std::vector<std::shared_ptr<const CellKeys::Held>> keys;
  for (const auto& [cell, nodes] : layout.cells()) {
    auto held = cells_.of(cell);
    const NodeId relay = view_.monitor_of(cell);
    if (!relay || !held->keys.overlaps(chunk.bounds)) continue;
    relays.push_back(view_.address_of(relay));
    keys.push_back(std::move(held));
  }
  const std::vector<OfferSlices> offers = co_await offload_if_large(
      env_, chunk.bytes, [id = chunk.id, batches = std::move(batches), keys = std::move(keys)] {
        std::vector<OfferSlices> cut;
        cut.reserve(keys.size());
        for (const auto& cell : keys) {
          cut.push_back(cut_offer(id, batches, *cell));
        }
        return cut;
      });
  for (size_t index = 0; index < offers.size(); ++index) {
    env_.rpc().notify(relays[index], offers[index]);
  }
}

void Offers::keep(OfferSlices offer) {
  for (; !arrivals_.empty() && env_.now() - arrivals_.front().first > kKeptFor;
       arrivals_.pop_front()) {
    drop(arrivals_.front().second);
  }
  if (kept_bytes_ > settings_.relay_cache_bytes || arrivals_.size() >= kMostKept) return;
  const ChunkId chunk = offer.chunk;
  drop(chunk);
  kept_bytes_ += offer.slices.size();
  kept_.emplace(chunk, std::move(offer));
  arrivals_.emplace_back(env_.now(), chunk);
}

std::optional<ChunkBatches> Offers::take(const CommittedChunk& chunk, const CellKeys::Held& keys) {
  const auto found = kept_.find(chunk.info.id);
  if (found == kept_.end()) return std::nullopt;
  std::optional<ChunkBatches> slices;
  if (found->second.digest == keys.digest) {
    CW_PROBE("ingest.offer_taken");
    slices.emplace();
    for (auto& [index, slice] : decode<IndexedSlices>(unsqueeze(found->second.slices))) {
      if (!std::ranges::binary_search(chunk.skipped, index)) slices->push_back(std::move(slice));
    }
  } else {
    CW_PROBE("ingest.offer_for_other_keys");
  }
  drop(chunk.info.id);
  return slices;
}

void Offers::drop(ChunkId chunk) {
  if (auto kept = kept_.extract(chunk)) kept_bytes_ -= kept.mapped().slices.size();
}

void Offers::clear() {
  kept_.clear();
  arrivals_.clear();
  kept_bytes_ = 0;
}

}  // namespace chunkwise
