// The fixed mix's table, with the distributions of workload/data.py. One thing differs: `txn_id`
// does not rise with time.
#pragma once

#include <vector>

#include "generator/generated_table.h"

namespace chunkwise {

class Txns final : public GeneratedTable {
 public:
  Txns(uint64_t records, uint64_t seed, bool hot_account = true);

  static const Schema& schema();
  uint64_t accounts() const override { return first_records_.size() - 1; }

 private:
  uint64_t first_record(uint64_t account) const override { return first_records_[account]; }
  void add_entries(PageBuilder& page) const override;
  void add_fields(PageBuilder& page, const RecordKey& key, Draws draws) const override;

  double log_merchants_;
  std::vector<uint64_t> first_records_;  // By account, and then the number of records.
};

}  // namespace chunkwise
