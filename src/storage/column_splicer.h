// Builds one column of each batch of a scan from runs of rows in several blocks. Not thread-safe.
#pragma once

#include "storage/splice.h"

namespace chunkwise {

// Which rows make up a batch.
struct BatchPlan {
  BlockStack stack;
  std::vector<Run> runs;
  std::vector<Run> spans;   // By depth: the rows to decode, which hold all of that depth's runs.
  uint32_t main_depth = 0;  // Of the longest span.
  size_t records = 0;
  bool decimal_words = false;  // Whether they are allowed.
};

class ColumnSplicer {
 public:
  ColumnSplicer(ColumnIndex index, const Column& column) : index_(index), column_(column) {}

  ColumnIndex index() const { return index_; }

  // Valid until the next call. Throws kCorrupt.
  ColumnView assemble(const BatchPlan& plan);

 private:
  struct Source {
    ColumnReader reader;
    ColumnView view;  // Of its span.
    Scratch codes;
  };

  Source& source_at(const BatchPlan& plan, uint32_t depth) {
    return sources_[plan.stack[depth].layer];
  }
  template <class T, class Member>
  const T* copy_runs(const BatchPlan& plan, Member member, Scratch& scratch);
  void recode(Source& source, size_t count, const Source& main, ColumnView& out);
  uint32_t add_entry(std::string_view entry, ColumnView& out);
  void name_dictionary(ColumnView& out);

  ColumnIndex index_;
  Column column_;
  std::vector<Source> sources_;  // By layer.
  std::vector<const void*> starts_;
  Scratch values_;
  Scratch nulls_;

  // The main block's dictionary and then entries that only other blocks have, when there are any.
  std::vector<uint32_t> offsets_;
  Bytes text_;
  std::vector<uint32_t> new_codes_;

  // A copy of the last small dictionary, to tell whether the next can have the same id.
  std::vector<uint32_t> named_offsets_;
  Bytes named_text_;
  uint64_t dictionary_id_ = 0;
};

}  // namespace chunkwise
