// The wide set's table, as wide/TABLE.md describes it. It takes the same memory at any size.
#pragma once

#include <vector>

#include "generator/generated_table.h"

namespace chunkwise {

class Payments final : public GeneratedTable {
 public:
  Payments(uint64_t records, uint64_t seed, bool hot_account = true);

  static const Schema& schema();
  uint64_t accounts() const override { return accounts_; }

 private:
  class Payment;

  uint64_t first_record(uint64_t account) const override;
  void shape_times(std::span<RecordKey> keys, int64_t end, Draws& draws) const override;
  void add_entries(PageBuilder& page) const override;
  void add_fields(PageBuilder& page, const RecordKey& key, Draws draws) const override;

  uint64_t weight_below(uint64_t account) const;

  uint64_t accounts_;
  uint64_t merchants_;
  uint64_t hot_records_;
  std::vector<uint64_t> weights_below_;  // Running totals of account sizes, which then repeat.
};

}  // namespace chunkwise
