// A held result each of whose fields lies in typed columns. Passes turn its rows into a table's,
// and the nodes that have them save them. For the driver's thread only.
#pragma once

#include "collections/held/held_remote.h"
#include "driver/result/result_entries.h"

namespace chunkwise {

class FlatResult {
 public:
  // None unless it is one.
  static std::optional<FlatResult> of(const ResultEntries& entries);

  // Some entry, as ResultEntries::read would give it.
  py::object one_entry() const;

  // What each field is in some row: those of its key, and then those of its value.
  std::vector<std::set<Kind>> kinds() const;

  // A scratch table with the fields as `columns`, and then a count of the rows as they lie, which
  // for a list is its order. It is in the order of the `key` among those, and then of that count.
  // Null if a value cannot be converted so.
  ScratchLink::Ptr as_rows(std::span<const Column> columns, std::vector<ColumnIndex> key) const;

 private:
  FlatResult(HeldRows rows, bool is_dict, bool is_set)
      : rows_(std::move(rows)), is_dict_(is_dict), is_set_(is_set) {}

  bool add_fields(const Packing& packing);

  HeldRows rows_;
  bool is_dict_;
  bool is_set_;
  std::vector<Packing> fields_;  // Each is a column or a union.
};

// A held list of a table's records has only their keys and the columns that the job names. This
// reads the rest from the table. `take` gets the `columns` of some, and says whether it wants more.
using TakeRecords = std::function<bool(const RecordBatch&)>;
bool is_list_of_records(const ResultEntries& entries);
void read_records(const ResultEntries& entries, const std::vector<ColumnIndex>& columns,
                  const TakeRecords& take);

}  // namespace chunkwise
