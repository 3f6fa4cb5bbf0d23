// The dictionaries of one text column's batches in a scan: a block's own, and after it the entries
// that only newer records have. Not thread-safe.
#pragma once

#include <optional>

#include "base/column_batch.h"
#include "base/fields.h"

namespace chunkwise {

class BatchDictionary {
 public:
  explicit BatchDictionary(uint64_t last_id) : id_(last_id) {}

  // Gives `out` one more entry, and returns its code. It is valid until another view is given one.
  uint32_t add(std::string_view entry, ColumnView& out);
  // Gives it the last one's id if it is of the same block, or small and equal; else a new one.
  void name(ColumnView& out, ColumnType type);

 private:
  std::vector<uint32_t> offsets_;
  Bytes text_;

  std::vector<uint32_t> named_offsets_;
  Bytes named_text_;
  const uint32_t* stored_offsets_ = nullptr;  // Of the last, if it lies in a segment.
  uint64_t id_;
};

// Small enough that comparing it costs little beside a batch.
inline constexpr size_t kSmallDictionaryBytes = 16 << 10;

bool have_one_small_dictionary(const ColumnView& a, const ColumnView& b);
std::optional<uint32_t> find_in_sorted(const ColumnView& view, std::string_view entry);

}  // namespace chunkwise
