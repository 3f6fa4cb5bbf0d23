// What a start found on disk and could not use: replicas that lack a file, and files that a lost
// manifest or a damaged replica left behind. They may be the last copy, so they stay, across
// restarts, until the node has their keys again. Plain values.
#pragma once

#include <map>

#include "storage/manifest.h"

namespace chunkwise {

class Remnants {
 public:
  bool empty() const { return replicas_.empty() && files_.empty(); }

  void keep(SavedReplica replica) { replicas_.push_back(std::move(replica)); }
  // `label` is none if the file's footer cannot be read.
  void keep(FileId file, std::optional<SegmentLabel> label) { files_[file] = std::move(label); }

  const std::vector<SavedReplica>& replicas() const { return replicas_; }
  void forget_replica(size_t index) { replicas_.erase(replicas_.begin() + index); }

  void add_to(Manifest& manifest) const;
  // Lets go of all that cannot hold any of these keys.
  void keep_only(const std::map<TableId, KeySet>& lacking);

 private:
  std::vector<SavedReplica> replicas_;
  std::map<FileId, std::optional<SegmentLabel>> files_;
};

}  // namespace chunkwise
