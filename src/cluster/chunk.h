// What the log knows of an intake chunk: a few batches, synced on some holders before it commits.
// It names its keys and not their ranges, so no change of layout can misroute it.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/key.h"
#include "cluster/touched_ranges.h"

namespace chunkwise {

using ChunkId = Id<struct ChunkTag>;    // Drawn at random.
using WriterId = Id<struct WriterTag>;  // Drawn at random by a client.
using LoadId = Id<struct LoadTag>;      // Likewise.

// However often a batch is sent under one id, it is applied once.
struct BatchId {
  WriterId writer;
  uint64_t sequence = 0;  // Rises with each new batch of the writer, from 1.
  // Any epoch that the client had seen before its first attempt. It tells a writer that
  // the log has forgotten from a new one. Without it, an unknown writer counts as new only while
  // the log has forgotten none.
  std::optional<Epoch> first_tried_after;

  CW_FIELDS(writer, sequence, first_tried_after)
};

enum class ChunkKind : uint8_t {
  kBatches,   // Writes, which relays cut up and deliver.
  kLoadPart,  // A segment of a bulk load, which replicas adopt whole.
  kParked,    // Writes to parked ranges, repacked so that their chunks could be trimmed.
};

struct ChunkInfo {
  ChunkId id;
  ChunkKind kind = ChunkKind::kBatches;
  uint64_t checksum = 0;
  uint64_t bytes = 0;  // Of its batches with their dictionaries written out, or of its segment.
  Epoch expiry;        // The last epoch in which it may commit.
  std::vector<NodeId> holders;
  std::map<TableId, KeyInterval> bounds;  // Of its keys.
  TouchedRanges touched;

  // About what this description takes in a message.
  uint64_t described_bytes() const {
    uint64_t size = 116 + touched.described_bytes();
    for (const auto& [table, keys] : bounds) {
      size += 32 + keys.begin.bytes.size() + (keys.end ? keys.end->bytes.size() : 0);
    }
    return size;
  }
  bool held_by(NodeId node) const { return std::ranges::count(holders, node) > 0; }
  // Whether `to` took the place of `from` as a holder, or with no `from` a place that was free.
  bool rehome(NodeId from, NodeId to) {
    if (held_by(to) || (from ? !held_by(from) : holders.size() >= kCopies)) return false;
    std::ranges::replace(holders, from, to);
    if (!from) holders.push_back(to);
    return true;
  }
  CW_GROWN_FIELDS((id, kind, checksum, bytes, expiry, holders, bounds), touched)
};

struct ChunkRef {
  ChunkId id;
  Epoch epoch;  // In which it committed.

  auto operator<=>(const ChunkRef&) const = default;
  CW_FIELDS(id, epoch)
};

struct CommittedChunk {
  ChunkInfo info;
  Epoch epoch;
  std::vector<uint32_t> skipped;  // Batches that are not part of it, by rising index.
  bool is_unvouched = false;      // Some of its ranges may have been lost before it was sent.
  Epoch staged;                   // Of a load's part. Holders vouched for its ranges after that.

  ChunkRef ref() const { return {info.id, epoch}; }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(info, epoch, skipped);
    if (archive.format() > 4) archive(is_unvouched, staged);
  }
};

}  // namespace chunkwise
