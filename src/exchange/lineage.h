// Where one table's rows came from, so that a lost owner's can be had again. A sender retains the
// runs that it has dealt, so a row that moved is on two nodes already. A *backup* sends the others,
// which their owner wrote itself, to a standby. Nothing here is trusted: a sort counts its rows.
// On the driver's node, and for its thread only.
#pragma once

#include "exchange/router.h"

namespace chunkwise::exchange {

class Lineage {
 public:
  // Before any node has sorted. `stays` is by run.
  Lineage(const Placement& table, std::span<const RowRun> runs, const std::vector<bool>& stays);

  bool is_backed_up() const { return is_backed_up_; }
  // A backup takes about as long as shuffling this much to one node.
  uint64_t backup_bytes() const { return backup_bytes_; }
  const std::map<NodeId, NodeId>& standbys() const { return standbys_; }  // By owner.

  // These two may be cancelled and called again, and throw kScratchLost.
  Task<> back_up(Router& router, Inventory inventory, const Placement& table, bool is_optional);
  // Gives the keys of `lost`, if it has any, to its standby.
  Task<> replace(Router& router, Inventory inventory, Placement& table, Error loss);

 private:
  struct Writer {
    std::vector<RowRun> staying;
    std::vector<RowRun> moving;
  };

  std::map<NodeId, Writer> writers_;
  RowCounts rows_;
  std::map<NodeId, NodeId> standbys_;
  uint64_t backup_bytes_ = 0;
  bool is_backed_up_ = false;
};

}  // namespace chunkwise::exchange
