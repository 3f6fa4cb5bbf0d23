#include "ingest/delivery.h"

namespace chunkwise {

Delivery Delivery::outline(Feed feed, const TableKeys& keys) {
  Delivery delivery{feed.horizon, std::move(feed.changes)};
  for (const CommittedChunk& chunk : feed.chunks) {
    for (const NodeId holder : chunk.info.holders) {
      delivery.committed[holder].push_back(chunk.ref());
    }
    if (keys.overlaps(chunk.info.bounds)) delivery.writes.push_back({chunk.epoch, chunk});
  }
  return delivery;
}

uint64_t Delivery::unfetched_bytes() const {
  uint64_t bytes = 0;
  for (const DeliveredWrite& write : writes) {
    const auto* chunk = std::get_if<CommittedChunk>(&write.content);
    if (chunk != nullptr && chunk->info.kind != ChunkKind::kLoadPart) bytes += chunk->info.bytes;
  }
  return bytes;
}

uint64_t Delivery::memory_bytes() const {
  constexpr uint64_t kBytesChargedPerItem = 256;
  uint64_t bytes = (1 + changes.size() + writes.size()) * kBytesChargedPerItem;
  for (const DeliveredWrite& write : writes) {
    if (const auto* slice = std::get_if<TableBatch>(&write.content)) {
      bytes += slice->batch->byte_size();
    }
  }
  return bytes;
}

void Delivery::append(const Delivery& round, Epoch after, NodeId node, const TableKeys& keys) {
  horizon = round.horizon;
  std::ranges::copy_if(round.changes, std::back_inserter(changes),
                       [&](const LayoutChange& change) { return change.epoch > after; });
  for (const DeliveredWrite& write : round.writes) {
    if (write.epoch <= after) continue;
    if (const auto* chunk = std::get_if<CommittedChunk>(&write.content)) {
      if (keys.overlaps(chunk->info.bounds)) writes.push_back(write);
    } else if (auto slice = std::get<TableBatch>(write.content).slice(keys)) {
      writes.push_back({write.epoch, std::move(*slice)});
    }
  }
  if (auto held = round.committed.find(node); held != round.committed.end()) {
    std::ranges::copy(held->second, std::back_inserter(committed[node]));
  }
}

}  // namespace chunkwise
