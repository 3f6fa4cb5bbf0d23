// Runs a plan that picks records (analysis/write/picking.h).
#pragma once

#include "driver/pass/pass.h"
#include "driver/pass/scratch_link.h"

namespace chunkwise {

// In key order. Their columns are numbered from zero, but their keys are those of the job's table.
struct Picks {
  RecordBatch few;
  ScratchLink::Ptr many;    // Or else they are in the cluster.
  std::optional<Key> stop;  // They are those before this record, which the driver must run too.
  uint64_t read = 0;

  uint64_t size() const { return many ? many->table().rows : few.size; }
};

// `columns` are the plan's, and have the key's among them. `variables` are the job's objects, and
// are only read. None if the pass fails. Throws the link's errors.
std::optional<Picks> run_picking(const Plan& plan, std::span<const ColumnIndex> columns,
                                 const KeySet& keys, TableLink& table, Definitions& definitions,
                                 std::vector<py::object> variables, PassReceipt& receipt);

// These columns of exactly the records at `keys`, which are sorted and distinct.
RecordBatch fetch_records(TableLink& table, std::span<const Key> keys,
                          std::span<const ColumnIndex> columns);

// The same, for all the records in `keys`, by one page after another.
RecordBatch read_records(TableLink& table, KeySet keys, std::span<const ColumnIndex> columns,
                         bool scattered);

// Gives the columns of picks the numbers that they have in the job's table.
RecordBatch renumbered(RecordBatch picks, std::span<const ColumnIndex> columns);

}  // namespace chunkwise
