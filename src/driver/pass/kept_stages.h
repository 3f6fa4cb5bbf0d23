// An iteration often regroups the same rows in the same way at every turn, as a graph's edges by
// one of their ends. The second time, the result is kept for the turns that follow.
// For the driver's thread only.
#pragma once

#include <deque>
#include <set>

#include "driver/pass/scratch_link.h"
#include "runtime/link.h"

namespace chunkwise {

class KeptStages {
 public:
  struct Table {
    ScratchLink::Ptr rows;
    int64_t position_bound = 0;
    bool in_key_order = false;
    bool whole_keys = false;
  };

  struct Stage {
    Bytes name;  // All that the result depends on.
    Link link;
    uint64_t sifted_out = 0;
    std::vector<Table> tables;  // By log.
  };

  const Stage* find(const Bytes& name) const;
  void offer(Stage stage);

 private:
  std::set<uint64_t> seen_;  // Checksums of names.
  std::deque<Stage> kept_;
};

}  // namespace chunkwise
