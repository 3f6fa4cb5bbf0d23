// One atomic write: puts and deletes, or else updates, checked against a schema. Nobody can see a
// batch half applied, so only the last operation on each key is kept, and they are held in key
// order. That makes the slice for a key interval two binary searches. A value type.
#pragma once

#include <string_view>
#include <vector>

#include "base/key.h"
#include "base/record_batch.h"

namespace chunkwise {

inline constexpr size_t kMaxWriteRecords = 1'000'000;
inline constexpr size_t kMaxWriteBytes = size_t{128} << 20;  // With dictionaries written out.
// Of WriteBatch::expanded_size(), which also counts the encoded keys and what locates each field.
// Fields of 64 MiB never reach it.
inline constexpr size_t kMaxExpandedWriteBytes = size_t{224} << 20;
inline constexpr size_t kMaxFieldBytes = size_t{16} << 20;

// In one batch of puts or deletes for such a table, however many columns it leaves out.
size_t most_records(const Schema& schema);

enum class WriteKind : uint8_t {
  kPut,
  kDelete,
  kUpdate,
  kRestore,  // Puts of what a table has held, so a load takes a lone record of any size.
};

class WriteBatch {
 public:
  WriteBatch() = default;

  // Operations in the client's order. `deletes` has a byte for each record, 1 where it is a delete
  // (whose other columns are ignored), or is empty if all are puts. Columns may come in any order.
  // One may be left out if it allows None, or if it is not in the key and nothing is put.
  // Throws kInvalidInput, naming the column and record, or the limit that is passed.
  static WriteBatch make(const Schema& schema, RecordBatch records, std::string_view deletes = {});
  static WriteBatch make_deletes(const Schema& schema, RecordBatch keys);
  // Updates set the columns that are given, of records that exist when they apply. There must be
  // one besides the key's.
  static WriteBatch make_updates(const Schema& schema, RecordBatch records);
  static WriteBatch make(const Schema& schema, RecordBatch records, WriteKind kind);
  // The same for a page of a load, in which the columns that are left out count for nothing.
  static WriteBatch make_page(const Schema& schema, RecordBatch records, WriteKind kind);
  // All of these as one, with a later batch's operation on a key in place of an earlier one's. They
  // must have the same columns, and there must be at least one.
  static WriteBatch merge(std::span<const WriteBatch* const> batches);

  size_t size() const { return records_.size; }
  bool empty() const { return size() == 0; }
  size_t byte_size() const;
  // Its size if no two fields shared a dictionary entry. No slice of it is larger, and it adds no
  // more than this to a merge. It reads every text field's length.
  size_t expanded_size() const;
  // Whether `merge` takes them together.
  bool is_like(const WriteBatch& other) const;

  // The encoded key of an operation. They ascend strictly.
  std::string_view key(size_t row) const;
  bool is_update() const { return deletes_.size() < size(); }
  bool has_deletes() const { return deletes_.find_first_not_of('\0') != Bytes::npos; }
  bool is_delete(size_t row) const { return !deletes_.empty() && deletes_[row] != 0; }
  // Those that it was given.
  ColumnSet columns() const;
  // The columns that it was given, in the schema's order. The others are blank.
  const RecordBatch& records() const { return records_; }

  // The first row whose key is at least `key`.
  size_t lower_bound(const Key& key) const;
  bool overlaps(const KeyInterval& keys) const;
  WriteBatch slice(const KeySet& keys) const;

  CW_FIELDS(records_, deletes_, keys_, key_ends_)

 private:
  static WriteBatch make(const Schema& schema, RecordBatch records, std::string_view deletes,
                         bool counts_blanks);
  static WriteBatch sort(const Schema& schema, RecordBatch records, Bytes deletes);
  void encode_keys(const Schema& schema);
  WriteBatch select(std::span<const uint32_t> rows) const;

  RecordBatch records_;
  Bytes deletes_;  // Empty for updates.
  Bytes keys_;
  std::vector<uint32_t> key_ends_;
};

// Updates can grow a record past any batch. This gives a put, and then updates, that each fit in
// one and together make the record. Anything but such a lone record comes back as it is. Throws
// kInvalidInput.
std::vector<RecordBatch> split_large_record(const Schema& schema, RecordBatch records);

}  // namespace chunkwise
