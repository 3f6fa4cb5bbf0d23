// While a chunk is being stored, its intake node offers each cell's relay that cell's slices. A
// relay that has them when the chunk commits need not fetch them, so it sends no message and waits
// for no holder. An offer is only a cache: it may be lost, and counts for nothing until the log
// names its chunk. For the node's thread only.
#pragma once

#include "ingest/cell_keys.h"
#include "ingest/chunk_calls.h"
#include "ingest/settings.h"

namespace chunkwise {

struct OfferSlices {
  static constexpr std::string_view kMethod = "ingest.offer_slices";
  using Reply = Empty;

  ChunkId chunk;
  uint64_t digest = 0;  // Of the keys for which they were cut.
  Bytes slices;         // Squeezed, with the index of each one's batch.

  CW_FIELDS(chunk, digest, slices)
};

// Where each node's share of a chunk is worth a message of its own, passing it through a relay
// would save none, and would make one thread carry all of the cell's writes.
inline uint64_t largest_relayed(const Layout& layout, const IngestSettings& settings) {
  return std::min(settings.relayed_bytes * layout.nodes().size(), kLargeChunkBytes);
}

class Offers {
 public:
  Offers(Env& env, ClusterView& view, const IngestSettings& settings)
      : env_(env), view_(view), settings_(settings), cells_(view) {}

  CellKeys& cells() { return cells_; }

  // As an intake node.
  Task<> send(ChunkInfo chunk, ChunkBatches batches);

  // As a relay.
  void keep(OfferSlices offer);
  // The slices of the batches that are not skipped, if they were offered for just these keys.
  std::optional<ChunkBatches> take(const CommittedChunk& chunk, const CellKeys::Held& keys);
  void clear();

 private:
  void drop(ChunkId chunk);

  Env& env_;
  const ClusterView& view_;
  const IngestSettings& settings_;
  CellKeys cells_;

  std::map<ChunkId, OfferSlices> kept_;
  std::deque<std::pair<Time, ChunkId>> arrivals_;
  uint64_t kept_bytes_ = 0;
};

}  // namespace chunkwise
