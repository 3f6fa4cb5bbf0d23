// What an engine remembers about the entries of the current batch's text columns: their atoms, and
// the results of operations on them. All of it is filled in when first asked for.
#pragma once

#include <utility>
#include <vector>

#include "machine/dense_rows.h"
#include "machine/machine.h"

namespace chunkwise::codegen {

class Dictionaries {
 public:
  Dictionaries(Machine& machine, const Manifest& manifest, Frame& frame);

  void begin_cursor();
  // Only rows [begin, end) will be read. This and the next two are false if a field cannot be held.
  bool begin_batch(const ColumnBatch& batch, size_t begin, size_t end);
  // Takes the batch's late columns that are still unread, for these rows of the block or else all.
  bool read_late(std::span<const uint16_t> rows);
  // Takes those that are among `columns`.
  bool read_late_whole(std::span<const ColumnIndex> columns);
  // Until the next batch, compiled code sees only these rows of it, and numbers them from zero.
  void keep_only(std::span<const uint16_t> rows);
  // The body is about to run on these rows, which count from `base`.
  void intern_for(size_t base, std::span<const uint16_t> rows);
  size_t origin(size_t row) const { return dense_.is_chosen() ? dense_.origin(row) : row; }
  void prepare_sweep();

  // Rises whenever the column's codes come to mean other text.
  uint64_t changes(ColumnIndex column) const { return dictionaries_[column].changes; }
  Tag tag_of_column(ColumnIndex column) const { return dictionaries_[column].tag; }
  bool is_unread(ColumnIndex column) const { return dictionaries_[column].is_unread; }

  Cell read(ColumnIndex column, uint32_t code);
  // The same, but loose if the entries are too many to be likely to repeat.
  Cell view(ColumnIndex column, uint32_t code);
  // It lasts until the kernel returns.
  std::string_view padded_entry(ColumnIndex column, uint32_t code);
  // Reads every entry, unless that would cost much beside a batch.
  void intern_if_few(ColumnIndex column);
  // What an entry table should hold for this result. Unbound if interning it would be wasted.
  Cell lasting(ColumnIndex column, Cell result);

 private:
  struct Dictionary {
    Tag tag = Tag::kUnbound;
    bool repeats = false;  // Each entry is likely to be used by several rows.
    size_t reads = 0;      // Of entries that had no atom.
    size_t body_rows = 0;
    bool is_mostly_read = false;
    bool is_read_by_rows = false;  // Many of the body's rows need an atom that is not there yet.
    bool is_unread = false;        // It is late, so all else here is of an earlier batch.
    uint64_t id = 0;
    uint64_t changes = 0;
    std::vector<int64_t> words;
    std::vector<int64_t> row_words;  // Of Decimals that come as text.
  };

  bool take(ColumnIndex column, const ColumnView& view);
  void take_entries(ColumnIndex column);
  void make_dense(ColumnIndex column);
  void read_all(ColumnIndex column);
  uint32_t count_padded(ColumnIndex column) const;
  void intern(ColumnIndex column, std::span<const uint32_t> codes);
  void reset(ColumnIndex column, size_t entries);
  void read_decimals(ColumnIndex column, size_t begin, size_t end);
  bool is_padded(ColumnIndex column, uint32_t code) const;
  std::string_view entry(ColumnIndex column, uint32_t code) const;

  Machine& machine_;
  const Manifest& manifest_;
  Frame& frame_;
  const std::vector<ColumnIndex> columns_;
  std::vector<ColumnIndex> text_columns_;
  DenseRows dense_;
  LateColumns* late_ = nullptr;
  size_t batch_size_ = 0;
  size_t begin_ = 0;
  size_t end_ = 0;
  std::vector<ColumnView> views_;               // By column.
  std::vector<Dictionary> dictionaries_;        // Likewise.
  std::vector<int64_t*> word_arrays_;           // Likewise.
  std::vector<const int64_t*> decimal_arrays_;  // Likewise.
  std::vector<std::vector<Cell>> tables_;
  std::vector<uint32_t> codes_;
};

}  // namespace chunkwise::codegen
