// What one node keeps for one job: runs, annexes, and its share of each table. For the node's
// thread only.
#pragma once

#include <map>

#include "exchange/annex.h"
#include "exchange/shuffle.h"

namespace chunkwise::exchange {

class Stock {
 public:
  struct Inbox {
    std::vector<Bundle> shelved;
    // Deliveries are small, so those that must spill wait until they can share a file.
    std::vector<PackedRows> loose;
    uint64_t loose_bytes = 0;
  };

  struct Table {
    std::map<uint32_t, Inbox> inboxes;
    std::map<Key, SegmentPtr> parts;  // Its own, and copies of other nodes'; by their first key.
    std::map<NodeId, Semaphore> fetching;
    std::map<uint64_t, Promise<Dealt>> steps;
    TaskGroup tasks;

    // Null if no part here has the key.
    SegmentPtr part_at(const Key& key) const;
  };

  Stock(Env& env, Shelf& shelf, Courier& courier, NodeId self, Inventory inventory)
      : self_(self), inventory_(std::move(inventory)), annexes_(env, shelf, courier, account_) {}

  const Account& account() const { return account_; }
  Annexes& annexes() { return annexes_; }

  // Whether a step is under way.
  bool is_busy() const;

  // Frees what a newer inventory leaves out.
  void follow(const Inventory& inventory);

  // Throws kScratchLost if the job has dropped it.
  const std::shared_ptr<Table>& table(ScratchId id);

  // These two do nothing for a run that the job has dropped.
  void begin_run(RunId id, uint64_t generation, Schema schema);
  void add_to_run(RunId id, const Schema& schema, std::vector<Bundle> bundles);

  // These two throw kScratchLost if a run is not here.
  std::vector<const Bundle*> look(const Step& step, const Input& input);
  std::vector<Bundle> take(const Step& step, const Input& input);

 private:
  struct Run {
    uint64_t generation = 0;
    Schema schema;
    std::vector<Bundle> bundles;
  };

  std::vector<Bundle>& bundles_of(const RowRun& run, const Step& step, const Input& input);

  NodeId self_;
  Inventory inventory_;
  Account account_ = std::make_shared<std::atomic<uint64_t>>();
  Annexes annexes_;
  std::map<RunId, Run> runs_;
  std::map<ScratchId, std::shared_ptr<Table>> tables_;
};

}  // namespace chunkwise::exchange
