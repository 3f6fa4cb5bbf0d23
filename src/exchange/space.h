// One attempt at a job, on its driver's node: it directs the gathering of the job's scratch tables,
// and knows where they lie. Destroying it frees them everywhere. Every request is checked, as it
// comes from job code. For the node's thread only.
//
// A gather has up to four steps, and each ends everywhere before the next begins: sample the runs,
// deal them to one node in each cell, deal those to the cell's nodes, and sort. Runs that lie where
// they belong need only the last.
#pragma once

#include <set>

#include "exchange/depot.h"

namespace chunkwise::exchange {

class Space {
 public:
  // `schema` is that of the job's own table.
  Space(Depot& depot, Schema schema);
  Space(const Space&) = delete;
  ~Space();

  const SpaceId& id() const { return inventory_.space; }

  Task<RowRun> write(RunRows rows);
  // Throws kScratchLost if a node that it needs is lost.
  Task<ScratchTable> gather(GatherRequest request);
  void drop(ScratchId table);
  void drop_runs();

  PlacedSource place(const Source& source) const;
  Schema schema_of(const PlacedSource& source) const;

  // Never returns, but throws kScratchLost once a node with some of `source` is lost.
  Task<> watch(const PlacedSource& source);

 private:
  struct Gathering {
    GatherRequest request;
    Step step;
    std::map<NodeId, Input> inputs;  // The runs that may have to move.
    std::map<NodeId, Input> staying;
    ScratchTable made;
  };

  const Placement& placement_of(ScratchId table) const;
  void announce();
  std::vector<NodeId> choose_nodes(const Gathering& gathering) const;
  Task<Placement> choose_placement(Gathering& gathering);
  Task<> choose_cuts(const Gathering& gathering, Placement& placement);
  Task<> move_rows(const Gathering& gathering, const Placement& placement);
  Task<> sort_rows(Gathering& gathering, const Placement& placement);
  template <class Call>
  Task<std::vector<typename Call::Reply>> ask(std::vector<Letter<Call>> letters);

  Depot& depot_;
  const ClusterView& view_;
  Schema schema_;
  Inventory inventory_;
  ScratchId last_table_;
  std::map<ScratchId, Placement> tables_;
  std::set<NodeId> involved_;
};

}  // namespace chunkwise::exchange
