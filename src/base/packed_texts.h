// Some entries of a text column in a PackedRows. Short texts, such as ids, differ in few of their
// bits, and become narrow rows of those. Others stay as they are. Pure.
#pragma once

#include "base/narrow_rows.h"
#include "base/record_batch.h"
#include "base/text_ref.h"

namespace chunkwise::packed {

class TextWriter {
 public:
  // There is at least one. They keep all their bits unless they are for sending. Returns their
  // size.
  uint64_t append(std::span<const TextRef> texts, bool is_for_sending, Bytes& out);

 private:
  bool append_short(std::span<const TextRef> texts, size_t longest, uint64_t bytes, Bytes& out);

  NarrowWriter rows_;
  Unset<uint32_t> lengths_;
  Unset<uint64_t> words_;
};

class TextReader {
 public:
  // Adds `count` entries to a column that has offsets. `bytes` are as for a Reader.
  void append(std::string_view bytes, size_t count, ColumnData& column);

 private:
  Unset<uint64_t> words_;
};

}  // namespace chunkwise::packed
