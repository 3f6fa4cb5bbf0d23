// Where a node keeps jobs' rows: in memory up to an allowance for each job and one for all of them
// while the node has room, and beyond that in files, which are never synced. What it hands out may
// be used and destroyed on any thread. The store itself is for the node's thread only.
#pragma once

#include <atomic>
#include <list>
#include <set>

#include "base/packed_rows.h"
#include "io/env.h"

namespace chunkwise::exchange {

class DiskFitness;

// Bytes in memory.
using Account = std::shared_ptr<std::atomic<uint64_t>>;

// Copies share the bytes, which are freed with the last.
class StoredRows {
 public:
  // Without its bytes.
  const PackedRows& rows() const { return rows_; }
  uint64_t bytes() const { return rows_.plain_bytes; }
  size_t packed_bytes() const { return packed_bytes_; }
  bool is_resident() const { return resident_ != nullptr; }
  // Throws kScratchLost if its file has gone bad.
  PackedView view() const;
  PackedRows take() &&;  // Likewise.

  void move_positions(const Schema& schema, ColumnIndex position, int64_t distance) {
    rows_.move_positions(schema, position, distance);
  }

 private:
  friend class SpillStore;
  struct Resident;

  PackedRows rows_;
  size_t packed_bytes_ = 0;
  std::shared_ptr<Resident> resident_;
  // If it was spilled:
  ImagePtr file_;
  size_t offset_ = 0;
  uint64_t checksum_ = 0;
};

class SpillStore {
 public:
  // `fitness` is null outside a cluster.
  SpillStore(Env& env, uint64_t job_allowance, uint64_t node_allowance,
             DiskFitness* fitness = nullptr);

  // In memory.
  bool has_room(const Account& job, uint64_t bytes) const;

  // These throw kScratchLost if the job should leave this disk. Otherwise they throw kLimitExceeded
  // if it has no room, or kCrowdedOut if other jobs have that.
  Task<std::vector<StoredRows>> keep(Account job, std::vector<PackedRows> batches);
  // The image can be handed to a worker.
  Task<ImagePtr> keep(Account job, Bytes bytes);
  // Whether an image that takes the place of so many bytes in memory can be made right there.
  bool can_share(const Account& job, uint64_t bytes) const;
  // Counts such an image for as long as the result lives.
  ImagePtr keep_shared(const Account& job, const ImagePtr& image);

  // Removes the files that nothing uses any more.
  void sweep();
  // The jobs that have files.
  std::set<Account> owners() const;

  uint64_t resident_bytes() const { return *resident_; }
  uint64_t spilled_bytes() const { return spilled_; }

 private:
  struct File {
    std::string name;
    uint64_t bytes = 0;
    std::weak_ptr<void> use;
    Account job;
  };

  std::shared_ptr<void> charge(const Account& job, uint64_t bytes);
  Task<ImagePtr> spill(Account job, Bytes bytes);
  Task<ImagePtr> write_file(Account job, Bytes bytes);
  Error no_room(const Account& job, uint64_t free_bytes) const;
  Task<> remove_leftovers();

  Env& env_;
  uint64_t job_allowance_;
  uint64_t node_allowance_;
  DiskFitness* fitness_;
  Account resident_ = std::make_shared<std::atomic<uint64_t>>();
  Account shared_images_ = std::make_shared<std::atomic<uint64_t>>();
  std::string prefix_;
  uint64_t last_file_ = 0;
  uint64_t spilled_ = 0;
  std::list<File> files_;
  TaskGroup tasks_;
};

}  // namespace chunkwise::exchange
