#include "ingest/delivery.h"

namespace chunkwise {

uint64_t Delivery::byte_size() const {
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
    if (const auto* part = std::get_if<ChunkInfo>(&write.content)) {
      if (keys.overlaps(part->bounds)) writes.push_back(write);
    } else if (auto slice = std::get<TableBatch>(write.content).slice(keys)) {
      writes.push_back({write.epoch, std::move(*slice)});
    }
  }
  if (auto held = round.committed.find(node); held != round.committed.end()) {
    std::ranges::copy(held->second, std::back_inserter(committed[node]));
  }
}

}  // namespace chunkwise
