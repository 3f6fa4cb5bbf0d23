// The images that one worker has, as its node knows them. For the node's thread only.
//
// A shared worker opens some segments of one table before its checkpoint. Those are *saved*: they
// stay for all its users, and cannot be changed or unmapped. Every other image goes at a reset.
#pragma once

#include <map>
#include <unordered_map>
#include <vector>

#include "base/ids.h"
#include "io/clock.h"
#include "io/image.h"

namespace chunkwise::worker {

// The newest writes are small images that live for a few jobs. Copying them is cheaper than
// mapping.
inline constexpr size_t kMaxCopiedBytes = 32 << 10;

class WorkerImages {
 public:
  // These two say whether the worker lacks it, so that it must be sent. An image `is_of_table` if
  // all who may read the worker's table may see it.
  bool save(const ImagePtr& image);
  bool add(const ImagePtr& image, bool is_of_table);

  bool has(uint64_t id) const;
  size_t size() const { return saved_.size() + others_.size(); }

  void note_reset();
  // The ids of those that the node no longer has, and that the worker can give up.
  std::vector<uint64_t> remove_dead();
  // Whether a worker of that age should end, which alone lets go of saved files that are deleted.
  bool keeps_dead_files(Duration age) const;

  // Whether sending images again after resets has cost more than a new worker would.
  bool should_save_more() const;

 private:
  struct Entry {
    std::weak_ptr<const Image> image;
    size_t bytes = 0;
    bool is_of_table = true;
    bool is_held = true;
    uint64_t waste = 0;  // In units of what a small image costs.
  };

  std::unordered_map<uint64_t, Entry> saved_;
  std::unordered_map<uint64_t, Entry> others_;
  uint64_t waste_ = 0;  // Of all the others.
};

// The images of stored tables that any of a node's workers has been sent. A worker's successor
// saves them all, since pieces fall differently from one job to the next.
class SentImages {
 public:
  // Whether it may be saved. One of no table is a job's own, which the next user must not see.
  bool note(TableId table, const ImagePtr& image);
  std::vector<ImagePtr> of(TableId table) const;
  void remove_dead();

 private:
  std::map<std::pair<TableId, uint64_t>, std::weak_ptr<const Image>> sent_;
};

}  // namespace chunkwise::worker
