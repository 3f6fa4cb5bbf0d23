// All that newer layers do to one stripe of a block: where the block's live rows go in a batch, and
// the fields of the records that go between them, in the columns that have been read. With it a
// scan needs neither a splice nor the newer layers' columns. A value type.
#pragma once

#include <absl/container/inlined_vector.h>

#include "base/column_batch.h"
#include "storage/packed_array.h"

namespace chunkwise {

class Patch {
 public:
  // One column's fields, one for each place.
  struct Fields {
    const char* values = nullptr;
    const uint8_t* nulls = nullptr;
    ColumnView entries;  // That the block's dictionary lacks. Their codes follow its own.
  };

  // A column of decimals has one form as words, and another as text.
  struct Form {
    ColumnIndex column = 0;
    bool words = false;

    bool operator==(const Form&) const = default;
  };

  // `moves` are from row `begin` of the block on.
  Patch(uint32_t begin, std::span<const Move> moves, uint32_t records);

  uint32_t begin() const { return begin_; }
  uint32_t records() const { return records_; }
  std::span<const Move> moves() const { return {at<Move>(0), moves_}; }
  // The rows of the batch that no move fills.
  std::span<const uint32_t> places() const { return {at<uint32_t>(places_at_), places_}; }

  bool has(Form form) const;
  Fields fields(Form form) const;
  // Copies them out of a finished batch, whose values have `width` bytes. The first `own_entries`
  // of its dictionary are the block's.
  void add(Form form, const ColumnView& batch, size_t width, uint32_t own_entries);

  void prefetch_self() const;
  void prefetch_contents() const;

 private:
  struct Part {
    Form form;
    uint32_t entries = 0;
    uint32_t values_at = 0;
    uint32_t nulls_at = 0;
    uint32_t offsets_at = 0;  // The text follows them.
  };

  template <class T>
  const T* at(size_t word) const {
    return reinterpret_cast<const T*>(words_.data() + word);
  }
  // Returns where they are. Pointers into the patch are then invalid.
  uint32_t extend(size_t bytes);
  template <class T>
  uint32_t gather(const void* batch);

  uint32_t begin_;
  uint32_t records_;
  uint32_t moves_;
  uint32_t places_ = 0;
  uint32_t places_at_ = 0;
  std::vector<uint64_t> words_;  // Everything is in one piece, to be fetched from memory at once.
  absl::InlinedVector<Part, 8> parts_;
};

}  // namespace chunkwise
