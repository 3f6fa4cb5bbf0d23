// The `txns` table with the distributions of workload/data.py, but in key order and at any size:
// each record follows from the seed and its number, so any part can be made by itself.
//
// One thing differs. `txn_id` is unique and spread over [0, records), but does not rise with time.
// Thread-safe.
#pragma once

#include <vector>

#include "base/record_batch.h"

namespace chunkwise {

class Txns {
 public:
  Txns(uint64_t records, uint64_t seed, bool hot_account = true);

  static const Schema& schema();
  uint64_t accounts() const { return first_records_.size() - 1; }

  // Every `stride`th of the records numbered [begin, end) in key order.
  RecordBatch page(uint64_t begin, uint64_t end, std::span<const ColumnIndex> columns,
                   uint64_t stride = 1) const;

  // A batch of live traffic: new records, of which 5% instead overwrite one of the table's. No two
  // writers write the same key, so their order within an epoch does not matter.
  struct Traffic {
    uint64_t writers = 1;
    uint64_t batch_records = 1;
    bool one_account = false;  // Puts all new records in the account that is usually the hot one.
  };
  RecordBatch batch(const Traffic& traffic, uint64_t writer, uint64_t number,
                    std::span<const ColumnIndex> columns) const;

 private:
  struct RecordKey {
    int64_t account = 0;
    int64_t ts = 0;
    int64_t txn_id = 0;

    auto operator<=>(const RecordKey&) const = default;
  };
  // Neighbouring records of one account, whose keys are drawn and sorted together.
  struct Stretch {
    uint64_t first = 0;
    std::vector<RecordKey> keys;
  };
  class Builder;

  Stretch stretch_of(uint64_t record) const;

  uint64_t records_;
  uint64_t seed_;
  uint64_t id_step_;
  std::vector<uint64_t> first_records_;  // By account, and then the number of records.
};

}  // namespace chunkwise
