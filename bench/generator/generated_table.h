// A benchmark's table, whose first columns are its key: an account, a time and a unique id. Each
// record follows from the seed and its number in key order, so any part can be made by itself.
// Thread-safe.
#pragma once

#include <vector>

#include "generator/draws.h"
#include "generator/page_builder.h"

namespace chunkwise {

class GeneratedTable {
 public:
  virtual ~GeneratedTable() = default;

  virtual uint64_t accounts() const = 0;
  static uint64_t hot_account_of(uint64_t accounts) { return accounts / 3; }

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

 protected:
  struct RecordKey {
    int64_t account = 0;
    int64_t ts = 0;
    int64_t txn_id = 0;
    bool in_burst = false;

    auto operator<=>(const RecordKey&) const = default;
  };
  struct Period {
    int64_t start = 0;
    uint64_t length = 0;
  };

  GeneratedTable(const Schema& schema, uint64_t records, uint64_t seed, Period period);

  uint64_t records() const { return records_; }
  uint64_t seed() const { return seed_; }

 private:
  // Neighbouring records of one account, whose keys are drawn and sorted together.
  struct Stretch {
    uint64_t first = 0;
    std::vector<RecordKey> keys;
  };

  // Of `accounts()` itself, it is the number of records.
  virtual uint64_t first_record(uint64_t account) const = 0;
  // May move the evenly spread times of a stretch, as long as stretches stay in order.
  virtual void shape_times(std::span<RecordKey> /*keys*/, int64_t /*end*/, Draws& /*draws*/) const {
  }
  // Adds the dictionary entries that every page has.
  virtual void add_entries(PageBuilder& page) const = 0;
  // Sets all columns but the key.
  virtual void add_fields(PageBuilder& page, const RecordKey& key, Draws draws) const = 0;

  uint64_t account_of(uint64_t record) const;
  int64_t time_at(uint64_t part, uint64_t whole) const;
  Stretch stretch_of(uint64_t record) const;
  void add_record(PageBuilder& page, const RecordKey& key, Draws draws) const;

  const Schema& schema_;
  uint64_t records_;
  uint64_t seed_;
  Period period_;
  uint64_t id_step_;
};

}  // namespace chunkwise
