// Builds one column of each batch of a scan from runs of rows in several blocks. Not thread-safe.
#pragma once

#include "storage/batch_dictionary.h"
#include "storage/splice.h"

namespace chunkwise {

// Which rows make up a batch.
struct BatchPlan {
  // What one block gives.
  struct Part {
    std::vector<Move> moves;           // From `begin` on.
    std::span<const SingleMove> rows;  // The same, for all but the longest part.
    uint32_t begin = 0;
    uint32_t end = 0;
  };

  BlockStack stack;
  std::vector<Part> parts;       // By depth; there may be more.
  std::vector<uint32_t> depths;  // Of the parts that have moves, the longest first.
  size_t records = 0;
  bool decimal_words = false;  // Whether they are allowed.
};

class ColumnSplicer {
 public:
  ColumnSplicer(ColumnIndex index, const Column& column, uint64_t last_dictionary_id)
      : index_(index), column_(column), dictionary_(last_dictionary_id) {}

  ColumnIndex index() const { return index_; }

  // Valid until the next call. Throws kCorrupt.
  ColumnView assemble(const BatchPlan& plan);

 private:
  // A part's rows of the column.
  struct Source {
    ColumnView dictionary;
    PackedArray values;
    PackedArray nulls;
  };

  ColumnReader& reader_at(const BatchPlan& plan, uint32_t depth) {
    return readers_[plan.stack[depth].layer];
  }
  Source source_at(const BatchPlan& plan, uint32_t depth, bool words);
  template <class T>
  ColumnView splice_as(const BatchPlan& plan, bool words);
  void recode(const Source& source, std::span<const SingleMove> moves, const ColumnView& main,
              bool is_sorted, ColumnView& out, uint32_t* codes);

  ColumnIndex index_;
  Column column_;
  std::vector<ColumnReader> readers_;  // By layer.
  Scratch values_;
  Scratch nulls_;
  BatchDictionary dictionary_;
  std::vector<uint32_t> new_codes_;
};

}  // namespace chunkwise
