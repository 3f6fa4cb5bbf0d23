// Deals a run's rows to buckets as its piece makes them, before anyone knows where their table will
// be cut. A bucket has the leading keys, or hashes, that begin with certain bits. So all writers
// have much the same cuts, and nodes pass most buckets on unread. Not thread-safe.
#pragma once

#include <optional>

#include "base/row_packer.h"

namespace chunkwise::rows {

class RunDealer {
 public:
  explicit RunDealer(const Schema& schema) : schema_(schema) {}

  // `rows` are as pack_in_order takes them. They stay undealt if they are very few, very long,
  // nearly in order, or have no such key.
  void add(RecordBatch rows, bool are_last);
  void finish(std::vector<PackedRows>& batches);

 private:
  void wait(RecordBatch rows);
  void deal(bool are_last);
  void take_full_buckets();
  bool choose_buckets(const RecordBatch& rows, bool are_last);
  void find_buckets(const ColumnBatch& rows);
  void narrow_to_one_key(PackedRows& batch);
  void take(size_t first, size_t last);

  const Schema& schema_;
  RecordBatch waiting_;  // Until it is clear how many buckets they are worth.
  std::vector<Key> cuts_;
  std::vector<int> depths_;  // By cut: how many bits the keys on its two sides share.
  packed::Unset<int64_t> hashes_;
  packed::Unset<uint32_t> buckets_;
  std::optional<packed::DealingPacker> packer_;
  bool has_few_keys_ = false;
  std::vector<PackedRows> batches_;
};

}  // namespace chunkwise::rows
