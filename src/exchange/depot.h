// A node as the keeper of jobs' runs and scratch tables. While it has any of a job's, it asks the
// driver's node every second what is still needed, so nothing outlives a job that ended, was
// cancelled or lost its driver. For the node's thread only.
#pragma once

#include "exchange/courier.h"
#include "exchange/stock.h"
#include "storage/view.h"

namespace chunkwise::exchange {

struct DepotOptions {
  uint64_t job_memory_bytes = 0;
  size_t threads = 1;
  Duration patience;
};

class Depot {
 public:
  Depot(Env& env, const ClusterView& view, IsDown is_down, const DepotOptions& options);

  // The id of a piece's first run; the next ones count on in `index`.
  RunId name_piece();
  // Adds rows to a run, or begins it afresh. Throws kInvalidInput for a malformed schema, and
  // kOutOfMemory for a row that is too large.
  Task<> keep_rows(Inventory inventory, RunId run, RunRows rows, bool is_first = true);

  // Frees what the job has dropped.
  void follow(const Inventory& inventory);

  // Makes this node's parts of the source's tables, unless it has. Throws kScratchLost.
  Task<> prepare(const PlacedSource& source);

  // Views that tile `keys`, which are this node's. Throws kScratchLost.
  std::vector<View> open(const Inventory& inventory, ScratchId table, const KeyInterval& keys);
  // Views in key order with every row of `side` that a record in `keys` may join. Parts that lie
  // elsewhere are fetched, and kept for later rounds. Throws kScratchLost.
  Task<std::vector<View>> open_side(const Inventory& inventory, const Placement& side,
                                    const KeySet& keys);

  // Throws kUnavailable if it cannot be fetched, and kScratchLost if it is damaged.
  Task<ImagePtr> open_annex(Inventory inventory, Annex annex);

  uint64_t resident_bytes(const SpaceId& space) const;
  // Whether it is dealing or sorting that job's rows.
  bool is_busy_with(const SpaceId& space) const;
  const Shelf& shelf() const { return shelf_; }

 private:
  friend class Space;

  const std::shared_ptr<Stock>& stock_of(const Inventory& inventory);
  Task<> keep_while_needed(SpaceId space);
  // Calls `begin` unless this step has been taken, and waits for the task that it gave.
  template <class Begin>
  Task<Dealt> once(Step step, Begin begin);

  Task<Dealt> deal(Deal call);
  Task<> send_hands(const Deal& call, std::vector<std::vector<PackedRows>> hands, Dealt& dealt);
  Task<Empty> deliver(Deliver call);
  Task<> shelve(Account job, Stock::Inbox& inbox);
  Task<std::vector<Bundle>> take_input(Stock& stock, const Step& step, const Input& input);
  Task<uint64_t> sort(Sort call);
  Task<SegmentPtr> fetch(FetchPart call, NodeId from);
  Task<ImagePtr> fetch(Inventory inventory, Annex annex, NodeId from);

  Env& env_;
  const ClusterView& view_;
  Shelf shelf_;
  Shuffler shuffler_;
  uint64_t most_loose_bytes_;
  uint64_t least_bytes_per_node_;
  uint64_t last_piece_;
  std::map<SpaceId, const Inventory*> driven_;  // The jobs that this node drives.
  Courier courier_;
  std::map<SpaceId, std::shared_ptr<Stock>> stocks_;
  TaskGroup tasks_;
};

}  // namespace chunkwise::exchange
