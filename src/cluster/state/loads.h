// Bulk loads that the log knows of. A closed one is remembered for a while, so that a late repeat
// cannot stage parts that their holders have dropped. Not thread-safe.
#pragma once

#include <map>
#include <ranges>

#include "cluster/state/commands.h"
#include "cluster/state/recent_ids.h"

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
  bool may_delete = true;

  Epoch last_needed() const { return std::max(touched, expiry); }
  // Throws kInvalidInput if a page is missing below the last. If it `may_have_series`, any multiple
  // of 2^32 may begin one, so that senders who do not know each other's pages have an order.
  void check_numbers(bool may_have_series) const;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(table, touched, expiry, closed, committed, pages);
    if (archive.format() > 1) archive(user);
    if (archive.format() > 3) archive(origin, may_delete);
  }
};

struct PagesSize {
  uint64_t pages = 0;
  uint64_t parts = 0;
  uint64_t described_bytes = 0;

  void add(const ChunkInfo& part) { *this += {0, 1, part.described_bytes()}; }
  PagesSize& operator+=(const PagesSize& more);

  CW_FIELDS(pages, parts, described_bytes)
};

// What the layout leaves of a node's memory for staged pages.
class StagingRoom {
 public:
  StagingRoom(const Layout& layout, uint64_t node_memory);

  uint64_t bytes() const { return bytes_; }
  uint64_t memory_of(const PagesSize& size) const;
  // `user` is empty unless it has a quota.
  Error refusal(const std::string& user) const;

 private:
  uint64_t node_memory_;
  uint64_t bytes_;
  uint64_t held_per_part_;
};

class Loads {
 public:
  static constexpr size_t kMostClosed = 20'000;

  // Whether there is room for `more` beside the open loads, apart from those `without`. A user, who
  // is named only if they have a quota, leaves a third as much free as their pages take.
  bool has_room(const std::string& user, const PagesSize& more, const StagingRoom& room,
                const std::set<LoadId>& without = {}) const;
  PagesSize size_of(LoadId id) const;
  PagesSize size_of_all() const;
  // Throws kLimitExceeded if that user can open no further load.
  void require_place(const std::string& user) const;

  // These throw their refusal. A `late` page counts only as a repeat.
  void stage(const StagePage& stage, Epoch epoch, bool late, bool has_quota,
             const std::optional<StagingRoom>& room);
  // Returns the parts in order; none if it had committed already.
  std::vector<CommittedChunk> commit(const CommitLoad& commit, Epoch epoch);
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
  void close(LoadId id, Load& load, Epoch epoch);

  std::map<LoadId, Load> loads_;
  RecentIds<LoadId> closed_;
  std::map<LoadId, PagesSize> sizes_;  // Of each open one's pages.
};

// For a page that comes after its load has ended.
Error closed_load_error(Epoch committed);

}  // namespace chunkwise
