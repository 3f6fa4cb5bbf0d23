// Runs a plan that picks records (plan/write/picking.h).
#pragma once

#include "pass/ordered_stream.h"

namespace chunkwise {

class Picks {
 public:
  // `columns` are the plan's, and have the key's among them. `variables` are the job's objects, and
  // are only read. Null if the pass fails. Throws the link's errors.
  static std::unique_ptr<Picks> open(const Plan& plan, std::vector<ColumnIndex> columns,
                                     const KeySet& keys, TableLink& table, Definitions& definitions,
                                     std::vector<py::object> variables,
                                     const std::function<PassReceipt&()>& receipt);

  Picks(const Rounds& rounds, std::vector<ColumnIndex> columns,
        std::function<PassReceipt&()> receipt);

  bool is_empty() const { return stream_.is_spent(); }
  // Picking is given up once it has picked a larger share of the records.
  void limit_share(double share) { most_share_ = share; }

  // In key order, and perhaps empty. None at the end. Throws the link's errors.
  std::optional<RecordBatch> next_page();

  // After the end: the picks were those before this key. Unless picking was given up there, it is
  // that of a record which the driver must run too.
  const std::optional<Key>& end() const { return end_; }
  bool was_given_up() const { return was_given_up_; }

 private:
  OrderedStream stream_;
  std::vector<ColumnIndex> columns_;
  Output output_;
  std::function<PassReceipt&()> receipt_;
  uint64_t least_records_;
  double most_share_ = 1;
  std::optional<Key> end_ = Key();
  bool has_stopped_ = false;
  bool was_given_up_ = false;
};

// These columns of exactly the records at `keys`, which are sorted and distinct.
RecordBatch fetch_records(TableLink& table, std::span<const Key> keys,
                          std::span<const ColumnIndex> columns);

// The same, for all the records in `keys`, by one page after another.
RecordBatch read_records(TableLink& table, KeySet keys, std::span<const ColumnIndex> columns,
                         bool scattered);

}  // namespace chunkwise
