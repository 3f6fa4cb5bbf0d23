// An intake chunk's contents, and what nodes ask of its holders. Plain values.
#pragma once

#include <string_view>

#include "base/write_batch.h"
#include "cluster/chunk.h"
#include "cluster/layout.h"
#include "cluster/table_keys.h"
#include "io/rpc.h"

namespace chunkwise {

// Whatever is stored can be delivered, by these rules. A batch fits in a message even if it does
// not compress. A chunk has one batch, or is far below kLargeChunkBytes. A message has the slices
// of at most that many bytes of chunks, or else one chunk in the very form in which it was stored.
inline constexpr uint64_t kLargeChunkBytes = uint64_t{32} << 20;
static_assert(kMaxExpandedWriteBytes + kMaxExpandedWriteBytes / 16 < kMaxMessageBytes);

// One client's batch, or the part of it in some keys.
struct TableBatch {
  TableId table;
  std::shared_ptr<const WriteBatch> batch;

  // Its operations on `keys`, if it has any. It is shared, not copied, when that is all of them.
  std::optional<TableBatch> slice(const TableKeys& keys) const;

  template <class Archive>
  void save(Archive& archive) const {
    archive(table, *batch);
  }
  template <class Archive>
  void load(Archive& archive) {
    auto loaded = std::make_shared<WriteBatch>();
    archive(table, *loaded);
    batch = std::move(loaded);
  }
};

// For records on their way to replicas. They are on the path of every write and live for seconds,
// so speed counts for more than size. `unsqueeze` throws kCorrupt.
Bytes squeeze(std::string_view plain);
Bytes unsqueeze(std::string_view bytes);

// A load's part is a segment. Any other chunk is these, encoded and compressed.
using ChunkBatches = std::vector<TableBatch>;

// From a batch's first key to just past its last. It must not be empty.
KeyInterval bounds_of(const WriteBatch& batch);

// How long to allow for moving `bytes`, on top of a fixed wait, before a peer counts as slow.
inline Duration transfer_allowance(uint64_t bytes) {
  return bytes * Duration(20);
}

// Where each node holds a third of the keys or more, a compressed chunk is no larger than its
// slice.
inline bool takes_whole_chunks(const Layout& layout) {
  return layout.nodes().size() <= 3 * kCopies;
}

// Answered once the chunk is synced. Throws kStale, having stored nothing, if a purge of one of its
// tables that the sender had not seen may have returned.
struct StoreChunk {
  static constexpr std::string_view kMethod = "ingest.store_chunk";
  static constexpr bool kCarriesData = true;
  using Reply = Incarnation;

  ChunkInfo info;
  Bytes bytes;
  Epoch cleared{UINT64_MAX};  // It repeats nothing that the purges until then have erased.

  CW_FIELDS(info, bytes, cleared)
};

// Encodes `batches` as the chunk that `info` names, and fills in its size, checksum and bounds.
StoreChunk pack_chunk(ChunkInfo info, const ChunkBatches& batches);
// The same operations in the same order, as chunks of at most kLargeChunkBytes or one record.
std::vector<ChunkBatches> divide_into_chunks(const ChunkBatches& batches);
// These two throw kCorrupt.
ChunkBatches unpack_chunk(std::string_view bytes);
uint64_t unpacked_size(std::string_view bytes);

ChunkBatches cut_slices(const ChunkBatches& batches, const std::vector<uint32_t>& skipped,
                        const TableKeys& keys);

// All of a chunk, or a piece of a load's part. Throws kStale if the node has no sound copy.
struct ReadChunk {
  static constexpr std::string_view kMethod = "ingest.read_chunk";
  static constexpr bool kCarriesData = true;
  using Reply = Bytes;

  ChunkId id;
  uint64_t offset = 0;

  CW_FIELDS(id, offset)
};

// For each chunk, the slices of its batches that are not skipped; none if the node lacks it.
struct ReadSlices {
  static constexpr std::string_view kMethod = "ingest.read_slices";
  static constexpr bool kCarriesData = true;
  static constexpr bool kCancellable = true;
  // Bytes are the whole chunk, as it is stored. A large chunk always comes so.
  using Part = std::variant<ChunkBatches, Bytes>;
  using Reply = std::vector<std::optional<Part>>;

  struct Chunk {
    ChunkId id;
    std::vector<uint32_t> skipped;

    CW_FIELDS(id, skipped)
  };

  std::vector<Chunk> chunks;
  TableKeys keys;
  bool whole = false;  // The caller wants so much of each that it would rather cut them itself.

  CW_FIELDS(chunks, keys, whole)
};

// A holder has synced all the chunks that it was asked about, but for those that are `missing`.
struct HeldChunks {
  Incarnation incarnation;
  uint64_t losses = 0;  // See Vouched.
  std::set<ChunkId> missing;

  CW_FIELDS(incarnation, losses, missing)
};

// The node first fetches what it lacks from the other holders.
struct KeepChunks {
  static constexpr std::string_view kMethod = "ingest.keep_chunks";
  using Reply = HeldChunks;

  std::vector<CommittedChunk> chunks;

  CW_FIELDS(chunks)
};

// For parts of loads, or any other chunks. The node fetches nothing.
struct FindParts {
  static constexpr std::string_view kMethod = "ingest.find_parts";
  static constexpr bool kCancellable = true;
  using Reply = HeldChunks;

  std::vector<ChunkId> parts;

  CW_FIELDS(parts)
};

}  // namespace chunkwise
