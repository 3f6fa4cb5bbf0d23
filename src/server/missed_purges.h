// Keeps a node from serving a table whose purge may have returned without it, because it was
// stopped, paused or cut off, or some of its files were away, until it has purged too. For the
// node's thread only.
#pragma once

#include "ingest/store_node.h"
#include "server/inquiry.h"

namespace chunkwise {

class MissedPurges {
 public:
  using AskAll = std::function<Task<Findings>(Inquiry)>;

  MissedPurges(Env& env, StoreNode& store, const ClusterSettings& settings, AskAll ask_all);

  // Whether one is known, and not yet done.
  bool any();
  // Throws kUnavailable, with what the table's purge waits for.
  void require_done(const TableInfo& table);
  // Has the view know of every purge that has returned. Throws kUnavailable.
  Task<> hear_of_all(Time deadline);

 private:
  Task<> watch_forever();
  Task<> ask_others_forever(AskAll ask_all);
  bool have_most_voters_answered(const Findings& findings) const;
  bool may_have_been_away() const;
  void note_return();

  Env& env_;
  StoreNode& store_;
  Duration longest_pause_;  // That the others cannot have taken for an absence.
  Time present_at_;         // It had heard of every purge that had returned by then.
  Epoch missed_;            // The last purge from before its latest return, until that is done.
  std::map<TableId, Epoch> missed_of_;  // The same for each table.
  // Tables of which no node that is up had purged more than this one when it last asked.
  std::set<TableId> unfinished_;
  uint64_t returns_ = 0;
  uint64_t file_returns_ = 0;  // The store's count at the latest.
  TaskGroup tasks_;
};

}  // namespace chunkwise
