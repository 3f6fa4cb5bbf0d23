// Deals a run's rows to buckets as its piece makes them, before anyone knows where their table will
// be cut. A bucket has the leading keys, or hashes, that begin with certain bits. So all writers
// have much the same cuts, and nodes pass most buckets on unread. Not thread-safe.
#pragma once

#include <optional>

#include "rows/hands.h"

namespace chunkwise::rows {

class RunDealer {
 public:
  explicit RunDealer(const Schema& schema) : schema_(schema) {}

  // False if they are too few, nearly in order, or have no such key. `rows` are as pack_evenly
  // takes them, and are used up otherwise. With `are_last`, finish() follows.
  bool add(RecordBatch& rows, bool are_last, std::vector<PackedRows>& batches);
  void finish(std::vector<PackedRows>& batches);

 private:
  bool choose_buckets(const RecordBatch& rows, bool are_last);
  bool deal(RecordBatch& rows);
  void narrow_to_one_key(PackedRows& batch);
  void take(size_t first, size_t last, std::vector<PackedRows>& batches);

  const Schema& schema_;
  std::vector<Key> cuts_;
  std::vector<int> depths_;  // By cut: how many bits the keys on its two sides share.
  packed::Unset<int64_t> hashes_;
  packed::Unset<uint32_t> buckets_;
  std::optional<Hands> hands_;
  bool has_few_keys_ = false;
};

}  // namespace chunkwise::rows
