// What one node keeps for one job: runs, broadcasts, and its share of each table. For the node's
// thread only.
#pragma once

#include <map>

#include "exchange/broadcast.h"
#include "exchange/shuffle.h"

namespace chunkwise::exchange {

// Segments of one table, by their first keys. None lies inside another.
class Parts {
 public:
  // Null if none has the key.
  SegmentPtr at(const Key& key) const;
  void add(const SegmentPtr& part);
  bool empty() const { return parts_.empty(); }

 private:
  std::map<Key, SegmentPtr> parts_;
};

class JobScratch {
 public:
  struct Inbox {
    Batches stored;
    // Deliveries are small, so those that must spill wait until they can share a file.
    std::vector<PackedRows> loose;
    uint64_t loose_bytes = 0;
    uint32_t finished_senders = 0;
    Signal changed;
  };

  struct Run {
    uint64_t generation = 0;
    Schema schema;
    Batches batches;
    bool has_copy = false;  // Then a shuffle does not use it up, and so can be tried again.
  };

  struct Table {
    Inbox own;
    Inbox passing;  // What it forwards.
    bool has_sent = false;
    Parts parts;
    Parts copies;  // Of other nodes'.
    std::map<NodeId, Semaphore> fetching;
    std::map<uint64_t, Promise<RowCounts>> steps;
    TaskGroup tasks;
  };

  JobScratch(Env& env, SpillStore& spill_store, Router& router, Inventory inventory)
      : self_(router.view().self()),
        inventory_(std::move(inventory)),
        broadcasts_(env, spill_store, router, account_) {}

  const Account& account() const { return account_; }
  Broadcasts& broadcasts() { return broadcasts_; }

  // Whether a step is under way.
  bool is_busy() const;
  // Whether it has nothing but the outcomes of its steps, as a writer has once its runs are dealt.
  bool is_empty() const;

  // Frees what a newer inventory leaves out.
  void follow(const Inventory& inventory);
  // Whether a newer one has come since the last call.
  bool take_news() { return std::exchange(has_news_, false); }

  // Throws kScratchLost if the job has dropped it.
  const std::shared_ptr<Table>& table(ScratchId id);

  // These two do nothing for a run that the job has dropped.
  void begin_run(RunId id, uint64_t generation, Schema schema);
  void add_to_run(RunId id, const Schema& schema, Batches batches);

  // These throw kScratchLost if a run is not here.
  Run& run(RunId id);
  Batches look(const Step& step, const Input& input);
  Batches take(const Step& step, const Input& input);

 private:
  NodeId self_;
  Inventory inventory_;
  bool has_news_ = true;
  Account account_ = std::make_shared<std::atomic<uint64_t>>();
  Broadcasts broadcasts_;
  std::map<RunId, Run> runs_;
  std::map<ScratchId, std::shared_ptr<Table>> tables_;
};

}  // namespace chunkwise::exchange
