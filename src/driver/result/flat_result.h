// A held result each of whose fields lies in a column of a type that tables have, or a list of
// records. It can be saved without becoming objects. For the driver's thread only.
#pragma once

#include "collections/held/held_remote.h"
#include "driver/result/result_entries.h"

namespace chunkwise {

class FlatResult {
 public:
  // None unless it is one.
  static std::optional<FlatResult> of(const ResultEntries& entries);

  // The first entry, as ResultEntries::read would give it.
  py::object first_entry() const;
  // Those of its key's fields, and then those of its value's.
  std::vector<Column> columns() const;

  // Takes the columns at some of those places, in that order, and how many rows they have. It
  // returns whether it wants more.
  using Take = std::function<bool(std::span<const ColumnView>, size_t rows)>;
  void read(std::span<const size_t> places, const Take& take) const;

 private:
  FlatResult(HeldRows rows, bool is_dict, bool is_set)
      : rows_(std::move(rows)), is_dict_(is_dict), is_set_(is_set) {}

  bool add_fields(const Packing& packing);
  void read_records(const std::vector<ColumnIndex>& columns, const Take& take) const;

  HeldRows rows_;
  bool is_dict_;
  bool is_set_;
  bool has_records_ = false;
  std::vector<ColumnIndex> fields_;
};

}  // namespace chunkwise
