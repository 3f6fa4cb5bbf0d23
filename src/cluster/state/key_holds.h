// Holds on keys, which close the gap between a load's last check for conflicts and its commit. A
// hold is no lock: patient writers wait for it, and any change that does not wait ends it. So one
// that still stands shows that none of its keys has changed since it was taken. Not thread-safe.
#pragma once

#include <map>

#include "cluster/state/loads.h"

namespace chunkwise {

class KeyHolds {
 public:
  // A hold that the load still has stays as it is.
  void take(const HoldKeys& hold, Epoch epoch);
  // Whether the load has had its hold without a break since `epoch`, or longer.
  bool has_stood_since(LoadId load, Epoch epoch) const;
  const KeyInterval& keys_of(LoadId load) const { return holds_.at(load).keys; }
  // Whether the chunk may have held keys of this table.
  bool meet(TableId table, const ChunkInfo& chunk) const;

  void end_those_met(TableId table, const ChunkInfo& chunk);
  void end_all_of(TableId table);
  void end_those_of_closed(const Loads& loads);

  CW_FIELDS(holds_)

 private:
  struct Hold {
    TableId table;
    KeyInterval keys;
    Epoch since;

    bool meets(TableId written, const ChunkInfo& chunk) const;
    CW_FIELDS(table, keys, since)
  };

  std::map<LoadId, Hold> holds_;
};

}  // namespace chunkwise
