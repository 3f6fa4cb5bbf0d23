#include "ingest/chunk_calls.h"

#include "base/checksum.h"
#include "base/compression.h"

namespace chunkwise {
namespace {

Bytes encode_sized(const ChunkBatches& batches) {
  size_t size = 0;
  for (const TableBatch& each : batches) {
    size += each.batch->byte_size() + 1024;
  }
  Bytes out;
  out.reserve(size);
  Encoder encoder(out);
  encoder(batches);
  return out;
}

}  // namespace

Bytes squeeze(std::string_view plain) {
  constexpr int kLevel = -3;
  return compress(plain, kLevel);
}

Bytes unsqueeze(std::string_view bytes) {
  return decompress(bytes, kMaxMessageBytes);
}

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
  const Bytes plain = encode_sized(batches);
  Bytes packed = squeeze(plain);
  info.bytes = plain.size();
  info.checksum = checksum(packed);
  return {std::move(info), std::move(packed)};
}

ChunkBatches unpack_chunk(std::string_view bytes) {
  return decode<ChunkBatches>(unsqueeze(bytes));
}

uint64_t unpacked_size(std::string_view bytes) {
  return decompressed_size(bytes, kMaxMessageBytes);
}

ChunkBatches cut_slices(const ChunkBatches& batches, const std::vector<uint32_t>& skipped,
                        const TableKeys& keys) {
  ChunkBatches slices;
  for (uint32_t index = 0; index < batches.size(); ++index) {
    if (std::ranges::binary_search(skipped, index)) continue;
    if (auto slice = batches[index].slice(keys)) slices.push_back(std::move(*slice));
  }
  return slices;
}

}  // namespace chunkwise
