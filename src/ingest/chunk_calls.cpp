#include "ingest/chunk_calls.h"

#include "base/checksum.h"

namespace chunkwise {

std::optional<TableBatch> TableBatch::slice(const TableKeys& keys) const {
  if (keys.contains(table, bounds_of(*batch))) return *this;
  WriteBatch part = batch->slice(keys.of(table));
  if (part.empty()) return std::nullopt;
  return TableBatch{table, std::make_shared<const WriteBatch>(std::move(part))};
}

KeyInterval bounds_of(const WriteBatch& batch) {
  return {Key{Bytes(batch.key(0))}, Key{Bytes(batch.key(batch.size() - 1))}.successor()};
}

StoreChunk pack_chunk(ChunkInfo info, const ChunkBatches& batches) {
  for (const TableBatch& each : batches) {
    const KeyInterval own = bounds_of(*each.batch);
    KeyInterval& bounds = info.bounds.try_emplace(each.table, own).first->second;
    bounds = bounds.hull(own);
  }
  StoreChunk chunk{std::move(info), encode(batches)};
  chunk.info.bytes = chunk.bytes.size();
  chunk.info.checksum = checksum(chunk.bytes);
  return chunk;
}

}  // namespace chunkwise
