// The file that says which replicas a node has and which segments make them up. It is replaced
// whole: a format number, the encoded Manifest, and a checksum of both.
#pragma once

#include <set>

#include "storage/replica.h"

namespace chunkwise {

inline constexpr uint32_t kManifestFormat = 1;

struct SavedReplica {
  ReplicaLabel label;
  Epoch complete;
  Epoch oldest_snapshot;
  std::vector<HeldLayer> layers;

  CW_FIELDS(label, complete, oldest_snapshot, layers)
};

struct Manifest {
  ClusterId cluster;
  std::vector<SavedReplica> replicas;
  std::set<FileId> staged;

  std::set<FileId> files() const;

  Bytes to_file() const;
  // Throws kCorrupt, or kInvalidInput for a format that this build cannot read.
  static Manifest from_file(std::string_view bytes);

  CW_FIELDS(cluster, replicas, staged)
};

}  // namespace chunkwise
