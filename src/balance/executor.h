// Carries out actions: copy first, then commit. The old holder drops its copy only when it sees the
// commit. An action can be abandoned at any step. For the node's thread only.
#pragma once

#include <deque>

#include "balance/action.h"
#include "balance/observer.h"
#include "ingest/store_node.h"

namespace chunkwise::balance {

class Executor {
 public:
  Executor(Env& env, StoreNode& store, Observer& observer, const BalanceSettings& settings = {})
      : env_(env), store_(store), observer_(observer), copies_per_node_(settings.copies_per_node) {}

  // After a split, `action.range` names the tail. Throws what stopped it.
  Task<> run(Action& action);
  Task<Epoch> commit(Command command);

 private:
  // Commits it with all others that are waiting, and gives the epoch. Throws kStale if refused.
  Task<Epoch> commit_change(ChangeRanges::Change change, RangeVersion range);
  Task<> commit_waiting();

  const Range& current(RangeVersion range) const;
  const NodeInfo& node(NodeId id) const;
  bool is_up(NodeId id) const;

  // Returns the last of the parts.
  Task<RangeVersion> split(RangeVersion range, Split split);
  Task<std::vector<Key>> ask_for_cuts(RangeId range, NodeId advisor, uint32_t parts);
  Task<RangeVersion> swap(RangeVersion range, Swap swap, bool repairs);
  Task<ReplicaTicket> copy(RangeVersion range, NodeId target);
  Task<> merge(RangeVersion one, RangeVersion other);

  Env& env_;
  StoreNode& store_;
  Observer& observer_;
  uint32_t copies_per_node_;
  std::map<NodeId, Semaphore> copy_slots_;
  std::deque<std::pair<ChangeRanges::Change, Promise<Epoch>>> waiting_;
  Time next_commit_;
  TaskGroup committing_;
};

}  // namespace chunkwise::balance
