// Bulk loads that the log knows of. A closed one is remembered for a while, so that a late repeat
// cannot stage parts that their holders have dropped. Not thread-safe.
#pragma once

#include <map>
#include <ranges>

#include "cluster/commands.h"
#include "cluster/recent_ids.h"

namespace chunkwise {

struct Load {
  TableId table;
  Epoch touched;
  Epoch expiry;  // Of its last part.
  bool closed = false;
  Epoch committed;  // None if it was abandoned.
  std::map<uint64_t, std::vector<CommittedChunk>>
      pages;         // Each part with the epoch of its staging.
  std::string user;  // If it counts toward a quota.
  LoadOrigin origin;

  Epoch last_needed() const { return std::max(touched, expiry); }
  // Throws kInvalidInput if a page is missing below the last. If it `may_have_series`, any multiple
  // of 2^32 may begin one, so that senders who do not know each other's pages have an order.
  void check_numbers(bool may_have_series) const;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(table, touched, expiry, closed, committed, pages);
    if (archive.format() > 1) archive(user);
    if (archive.format() > 3) archive(origin);
  }
};

class Loads {
 public:
  static constexpr size_t kMostClosed = 20'000;

  // These throw their refusal. A `late` page counts only as a repeat. Staged pages get half of any
  // `node_memory`, and a user with a quota leaves as much of that free as that user's pages take.
  void stage(const StagePage& stage, Epoch epoch, bool late, bool has_quota,
             std::optional<uint64_t> node_memory);
  // Returns the parts in order; none if it had committed already.
  std::vector<ChunkInfo> commit(const CommitLoad& commit, Epoch epoch);
  // Null if it is not known. Throws kInvalidInput if `table` is given, and the load is for another.
  const Load* find(LoadId id, TableId table) const;
  // Makes it known, if it is not. It throws as `find` does.
  void reserve(LoadId id, TableId table, const std::string& user);
  void abandon(LoadId id, Epoch epoch);
  void rehome(const RehomeChunks& rehome);
  // Forgets the closed loads whose parts could no longer be staged.
  void forget(Epoch epoch);
  // Forgets those past kMostClosed. Parts that are as old as theirs are then too late.
  void forget_excess();

  // Call it after decoding.
  void count_memory();

  const std::map<LoadId, Load>& all() const { return loads_; }
  // The parts of the loads that are open.
  auto staged() const {
    return loads_ | std::views::values | std::views::transform(&Load::pages) | std::views::join |
           std::views::values | std::views::join;
  }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(loads_);
    if (archive.format() > 3) {
      archive(closed_);
      return;
    }
    for (const auto& [id, load] : loads_) {
      if (load.closed) closed_.add(load.user, id, load.last_needed());
    }
  }

 private:
  void require_place(const std::string& user) const;
  void require_room(const std::string& user, uint64_t bytes, uint64_t node_memory) const;
  void close(LoadId id, Load& load, Epoch epoch);

  std::map<LoadId, Load> loads_;
  RecentIds<LoadId> closed_;
  std::map<LoadId, uint64_t> memory_;  // Of each open one's pages.
};

}  // namespace chunkwise
