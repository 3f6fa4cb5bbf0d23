// A second table, which no job reads. It gives writes, loads and copies their weight.
#pragma once

#include "simulation/world/world.h"

namespace chunkwise::simulation {

class Ballast {
 public:
  Ballast(World& world, int64_t ranges) : world_(world), ranges_(ranges) {}

  TableId table() const { return table_; }
  void create();
  // Every machine stages its share of the ranges at once, in a page for each, as bench/fleet does.
  void load(size_t range_bytes);
  // Puts or updates of new keys, for ranges all over the table.
  WriteBatch scattered_batch(size_t count, size_t bytes, WriteKind kind);

 private:
  Task<> stage_share(size_t machine, size_t range_bytes);
  void add_record(RecordBatch& records, int64_t range, size_t bytes);

  World& world_;
  int64_t ranges_;
  TableId table_;
  LoadId load_;
  int64_t serials_ = 0;
};

}  // namespace chunkwise::simulation
