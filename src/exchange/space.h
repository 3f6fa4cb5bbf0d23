// One attempt at a job, on its driver's node: it directs the gathering of the job's scratch tables,
// and knows where they lie. Destroying it frees them everywhere. Every request is checked, as it
// comes from job code. For the node's thread only.
#pragma once

#include <set>

#include "base/round.h"
#include "exchange/choose_placement.h"
#include "exchange/lineage.h"
#include "exchange/scratch_store.h"

namespace chunkwise::exchange {

class Space {
 public:
  explicit Space(ScratchStore& store);
  Space(const Space&) = delete;
  ~Space();

  const SpaceId& id() const { return inventory_.space; }

  Task<RowRun> write(RunRows rows);
  // For the next round.
  Task<Broadcast> broadcast(Bytes arguments);
  // Throws kScratchLost if a node that it needs is lost, and the job cannot go on without it.
  // See also GatherRequest::may_repeat.
  Task<ScratchTable> gather(GatherRequest request);
  void drop(ScratchId table);
  void drop_runs();

  // A node sorts its rows of a table when a round first reads there. This has the others sort: all
  // of them, unless a round on `source` comes next. Throws kScratchLost.
  Task<> prepare(Source source, bool for_round);
  void note_round(const Source& source, const RoundStatistics& round);
  // What it took on an idle cluster. The tables of a job that has taken long are backed up.
  void note_work(Duration time) { work_ += time; }

  // Has other nodes stand in for the one that `loss` blames. If they cannot, it throws
  // kScratchLost, or kStale if the driver `may_repeat` its pass and that is enough.
  Task<> recover(Error loss, bool may_repeat);
  // Whether a round on `source` is a later stage of such a pass.
  bool may_repeat(const Source& source) const;

  // `stored` is the schema of the table that a source means, unless it names a scratch table.
  PlacedSource place(const Source& source, const Schema& stored) const;
  static Schema schema_of(const PlacedSource& source, const Schema& stored);

  // Never returns, but throws kScratchLost once a node with some of `source` is lost.
  Task<> watch(const PlacedSource& source);

 private:
  struct Table {
    Placement placement;
    Lineage lineage;
    uint64_t bytes = 0;
    uint64_t run_generation = 0;
    bool may_repeat = false;
    bool is_lost = false;
  };

  Task<> make_table(ScratchId id, GatherRequest request);
  Task<> shuffle(Placement& table, std::map<NodeId, Input> inputs);
  bool is_long() const;
  bool is_of_this_pass(const Table& table) const;
  bool is_worth_backing_up(const Table& table) const;
  Task<> back_up();
  Table& table_of(ScratchId id) const;
  std::vector<Neighbour> neighbours_of(const GatherRequest& request) const;
  void announce();
  Inventory dated_inventory() const;

  ScratchStore& store_;
  Router& router_ = store_.router_;
  const ClusterView& view_ = store_.view_;
  Inventory inventory_;
  Time started_ = store_.env_.now();
  Duration work_{};
  Duration earlier_work_{};  // Before this pass. One that writes rows ends by dropping its runs.
  int losses_ = 0;
  Semaphore mending_{1};
  ScratchId last_table_;
  std::map<ScratchId, std::shared_ptr<Table>> tables_;
  std::set<NodeId> involved_;
};

}  // namespace chunkwise::exchange
