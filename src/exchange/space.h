// One attempt at a job, on its driver's node: it directs the gathering of the job's scratch tables,
// and knows where they lie. Destroying it frees them everywhere. Every request is checked, as it
// comes from job code. For the node's thread only.
#pragma once

#include <set>

#include "exchange/choose_placement.h"
#include "exchange/scratch_store.h"

namespace chunkwise::exchange {

class Space {
 public:
  Space(ScratchStore& store, std::set<NodeId> avoided);
  Space(const Space&) = delete;
  ~Space();

  const SpaceId& id() const { return inventory_.space; }

  Task<RowRun> write(RunRows rows);
  // For the next round.
  Task<Broadcast> broadcast(Bytes arguments, std::set<NodeId> readers);
  // Those are gathered in place of their writers' runs, if their node is still there.
  void note_copies(const RunCopies& copies);
  // Throws kScratchLost if a node that it needs is lost.
  Task<ScratchTable> gather(GatherRequest request);
  void drop(ScratchId table);
  void drop_runs();

  // A node sorts its rows of a table when a round first reads there. This has the others sort: all
  // of them, unless a round on `source` comes next. Throws kScratchLost.
  Task<> prepare(Source source, bool for_round);
  // How often it has waited for other nodes to sample, shuffle or sort.
  uint64_t waits() const { return waits_; }
  // These nodes have run pieces of `source`.
  void note_readers(const Source& source, std::span<const uint32_t> nodes);

  // `stored` is the schema of the table that a source means, unless it names a scratch table.
  PlacedSource place(const Source& source, const Schema& stored) const;
  static Schema schema_of(const PlacedSource& source, const Schema& stored);

  // Never returns, but throws kScratchLost once a node with some of `table` is lost.
  Task<> watch(ScratchId table);

  // The rest is for checkpoints (jobs/checkpoint).
  struct Table {
    Placement placement;
    uint64_t bytes = 0;
    uint64_t run_generation = 0;
    std::set<NodeId> avoided;  // When it was made.
    std::set<NodeId> left;
  };

  const std::map<ScratchId, Table>& tables() const { return tables_; }
  Inventory dated_inventory() const;
  // Its nodes have their parts already. It replaces any table of that id. Some of it has
  // been moved off the nodes that it has `left`.
  void adopt(Placement placement, uint64_t bytes, const std::set<NodeId>& left = {});
  // Rises whenever a table has moved, or other nodes are avoided.
  uint64_t moves() const { return moves_; }
  ScratchId last_table() const { return last_table_; }
  void number_tables_after(ScratchId table) { last_table_ = table; }
  const std::set<NodeId>& avoided() const { return inventory_.avoided; }
  void avoid(const std::set<NodeId>& nodes);
  void note_losses(uint32_t losses) { inventory_.losses = losses; }
  uint64_t crew() const { return inventory_.crew; }
  void set_crew(uint64_t crew) { inventory_.crew = crew; }
  // A loss would cost only what has been done since.
  void date_from(Time time) { started_ = time; }

 private:
  void prefer_copies(std::vector<RowRun>& runs) const;
  // It corrects the table's size for the rows that were folded away.
  Task<Placement> make_table(ScratchTable& table, const GatherRequest& request);
  Blocking blocking_for(const GatherRequest& request, uint64_t owners) const;
  // Returns how many rows those were.
  Task<uint64_t> shuffle(const Step& step, Placement& table, std::map<NodeId, Input> inputs,
                         const RowFolds& folds);
  const Table& table_of(ScratchId id) const;
  std::vector<Neighbour> neighbours_of(const GatherRequest& request) const;
  void announce();

  ScratchStore& store_;
  Router& router_ = store_.router_;
  const ClusterView& view_ = store_.view_;
  Inventory inventory_;
  Time started_ = store_.env_.now();
  ScratchId last_table_;
  uint64_t moves_ = 0;
  uint64_t waits_ = 0;
  std::set<NodeId> once_avoided_;
  std::map<ScratchId, Table> tables_;
  std::vector<Precedent> precedents_;
  std::map<uint64_t, std::pair<NodeId, Incarnation>> copies_;  // By piece.
  std::set<NodeId> owners_;                                    // Of any table so far.
};

}  // namespace chunkwise::exchange
