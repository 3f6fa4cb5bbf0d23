#include "ingest/chunk_calls.h"

#include "base/checksum.h"
#include "base/compression.h"

namespace chunkwise {
namespace {

// Above any chunk that any release has stored. It only keeps a damaged size from being believed.
constexpr size_t kMaxUnpackedBytes = size_t{2} << 30;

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
  return decompress(bytes, kMaxUnpackedBytes);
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
  uint64_t expanded = 0;
  for (const TableBatch& each : batches) {
    expanded += each.batch->expanded_size();
    const KeyInterval own = bounds_of(*each.batch);
    KeyInterval& bounds = info.bounds.try_emplace(each.table, own).first->second;
    bounds = bounds.hull(own);
  }
  const Bytes plain = encode_sized(batches);
  Bytes packed = squeeze(plain);
  info.bytes = std::max<uint64_t>(plain.size(), expanded);
  info.checksum = checksum(packed);
  return {std::move(info), std::move(packed)};
}

std::vector<ChunkBatches> divide_into_chunks(const ChunkBatches& batches) {
  std::vector<ChunkBatches> chunks;
  uint64_t bytes = 0;
  for (ChunkBatches left(batches.rbegin(), batches.rend()); !left.empty();) {
    const TableBatch next = std::move(left.back());
    left.pop_back();
    const uint64_t size = next.batch->expanded_size();
    if (size > kLargeChunkBytes && next.batch->size() > 1) {
      const Key middle{Bytes(next.batch->key(next.batch->size() / 2))};
      left.push_back(*next.slice(TableKeys({{next.table, {{middle, std::nullopt}}}})));
      left.push_back(*next.slice(TableKeys({{next.table, {{Key{}, middle}}}})));
      continue;
    }
    if (chunks.empty() || bytes + size > kLargeChunkBytes) {
      chunks.emplace_back();
      bytes = 0;
    }
    chunks.back().push_back(next);
    bytes += size;
  }
  return chunks;
}

ChunkBatches unpack_chunk(std::string_view bytes) {
  return decode<ChunkBatches>(unsqueeze(bytes));
}

uint64_t unpacked_size(std::string_view bytes) {
  return decompressed_size(bytes, kMaxUnpackedBytes);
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
