// A relay that is asked to hold a chunk offers every cell's relays that cell's slices, while the
// chunk commits. They then need not fetch them, so they send no message and wait for no holder. An
// offer is only a cache: it may be lost, and counts for nothing until the log names its chunk. For
// the node's thread only.
#pragma once

#include "ingest/cell_keys.h"
#include "ingest/chunk_calls.h"
#include "ingest/settings.h"

namespace chunkwise {

struct Offer {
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

inline bool is_offered(const ChunkInfo& chunk, const ClusterView& view,
                       const IngestSettings& settings) {
  return view.has_relays() && chunk.kind == ChunkKind::kBatches &&
         chunk.bytes <= largest_relayed(view.layout(), settings);
}

class Offers {
 public:
  Offers(Env& env, ClusterView& view, const IngestSettings& settings);

  CellKeys& cells() { return cells_; }

  // For any chunk that this node is sent to hold.
  void make(const ChunkInfo& chunk, const Bytes& stored);

  // Waits a moment for the offers of these chunks that should be on their way.
  Task<> wait_for(std::vector<const ChunkInfo*> chunks);
  // The slices of the batches that are not skipped, if they were offered for just these keys.
  std::optional<ChunkBatches> take(const CommittedChunk& chunk, const CellKeys::Held& keys);

 private:
  struct SendOffers;

  Task<> cut(ChunkInfo chunk, Bytes stored);
  Task<> send_forever();
  Task<> greet_forever();
  void send(CellId cell, std::vector<Offer> offers);
  Duration gap() const;
  void keep(Offer offer);
  void drop(ChunkId chunk);

  Env& env_;
  const ClusterView& view_;
  const IngestSettings& settings_;
  CellKeys cells_;

  std::map<CellId, std::vector<Offer>> unsent_;
  Signal made_;

  std::map<ChunkId, Offer> kept_;
  std::deque<std::pair<Time, ChunkId>> arrivals_;
  uint64_t kept_bytes_ = 0;
  Signal arrived_;

  Service service_;
  TaskGroup tasks_;
};

}  // namespace chunkwise
