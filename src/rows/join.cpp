#include "rows/join.h"

#include <algorithm>

#include "base/error.h"
#include "base/leading_hash.h"
#include "base/scratch.h"
#include "base/vector_clones.h"
#include "rows/sort.h"

namespace chunkwise::rows {
namespace {

// A stretch is filled this many bytes at a time, and so past its end.
constexpr size_t kSpareBytes = 256;

struct Join {
  RecordSource& source;
  Schema schema;
  RecordSource& side;
  Schema side_schema;
  std::vector<ColumnIndex> columns;
  Schema joined = joined_schema(schema, side_schema, columns);
};

const int64_t* words_of(const ColumnView& column) {
  return static_cast<const int64_t*>(column.values);
}

std::string_view text_at(const ColumnView& column, size_t row) {
  return column.entry(static_cast<const uint32_t*>(column.values)[row]);
}

std::partial_ordering compare_fields(const Column& column, const ColumnView& left, size_t left_row,
                                     const ColumnView& right, size_t right_row) {
  if (is_word(column.type)) return words_of(left)[left_row] <=> words_of(right)[right_row];
  const Field left_field = left.field(column.type, left_row);
  const Field right_field = right.field(column.type, right_row);
  if (column.type != ColumnType::kDecimal) return left_field <=> right_field;
  Bytes left_key;
  Bytes right_key;
  append_key_field(left_key, column, left_field);
  append_key_field(right_key, column, right_field);
  return left_key <=> right_key;
}

void find_hashes(const Schema& schema, const ColumnBatch* rows, std::vector<int64_t>& hashes) {
  if (rows == nullptr || !schema.is_hashed()) return;
  const ColumnIndex leading = schema.key.front();
  hashes.resize(rows->size);
  find_leading_hashes(schema.columns[leading].type, rows->columns[leading], hashes);
}

void make_distinct(std::vector<ColumnIndex>& columns) {
  std::ranges::sort(columns);
  columns.erase(std::ranges::unique(columns).begin(), columns.end());
}

// The first of the rows [row, end) that is not `before`, in a time that follows its distance.
template <class Before>
uint32_t skip_while(uint32_t row, uint32_t end, const Before& before) {
  constexpr uint32_t kGrowth = 16;
  constexpr uint32_t kNear = 4;
  if (end - row >= kNear && !before(row + kNear - 1)) {
    return row + before(row) + before(row + 1) + before(row + 2);
  }
  uint64_t step = kGrowth;
  for (; step <= end - row && before(row + step - 1); step *= kGrowth) {
    row += step;
  }
  // It has no branch on the keys, which would be mispredicted.
  for (step /= 2; step > 0; step /= 2) {
    row += step * ((step <= end - row) & before(std::min<uint64_t>(row + step, end) - 1));
  }
  return row;
}

// Writes each of `values` as many times as its stretch has records.
template <class T>
[[gnu::always_inline]] inline void spread_as(T* to, const T* values, const uint32_t* ends,
                                             size_t stretches) {
  constexpr size_t kAtOnce = kSpareBytes / sizeof(T);
  for (size_t i = 0, row = 0; i < stretches; row = ends[i++]) {
    const T value = values[i];
    for (const size_t end = ends[i]; row < end; row += kAtOnce) {
      std::fill_n(to + row, kAtOnce, value);
    }
  }
}

CW_VECTOR_CLONES void spread_words(void* to, const void* values, size_t width, const uint32_t* ends,
                                   size_t stretches) {
  if (width == sizeof(uint64_t)) {
    spread_as(static_cast<uint64_t*>(to), static_cast<const uint64_t*>(values), ends, stretches);
  } else if (width == sizeof(uint32_t)) {
    spread_as(static_cast<uint32_t*>(to), static_cast<const uint32_t*>(values), ends, stretches);
  } else {
    spread_as(static_cast<uint8_t*>(to), static_cast<const uint8_t*>(values), ends, stretches);
  }
}

// A batch is joined in *stretches*: records in a row that have the same row of the side, or none.
class JoinCursor final : public BatchCursor {
 public:
  JoinCursor(const Join& join, const KeySet& keys, std::span<const ColumnIndex> columns)
      : join_(join), side_columns_(join.side_schema.key) {
    const size_t own = join.schema.columns.size();
    std::vector<ColumnIndex> read(join.schema.key.begin(),
                                  join.schema.key.begin() + std::ssize(side_columns_));
    for (const ColumnIndex column : columns) {
      if (column < own) {
        read.push_back(column);
      } else if (column - own < join.columns.size()) {
        added_.push_back({join.columns[column - own], {column, join.joined.columns[column].type}});
        side_columns_.push_back(added_.back().source);
      }
    }
    make_distinct(read);
    make_distinct(side_columns_);
    records_ = join.source.scan(keys, read);
  }

  const ColumnBatch* next() override {
    const ColumnBatch* records = records_->next();
    if (records == nullptr) return nullptr;
    find_hashes(join_.schema, records, hashes_);
    for (Added& column : added_) {
      column.by_stretch.clear();
    }
    ends_.clear();
    found_.clear();
    for (uint32_t row = 0; row < records->size; row = ends_.back()) {
      reach(*records, row);
      match(*records, row);
      for (Added& column : added_) {
        copy_matches(column);
      }
    }
    batch_ = *records;
    batch_.columns.resize(join_.joined.columns.size());
    for (Added& column : added_) {
      const ColumnData& data = column.by_stretch;
      ColumnView& view = batch_.columns[data.index] = data.view();
      view.values = spread(data.values.data(), value_width(data.type), column.values);
      view.nulls = static_cast<const uint8_t*>(spread(data.nulls.data(), 1, column.nulls));
    }
    batch_.columns.back() = {.values = spread(found_.data(), 1, found_by_record_)};
    return &batch_;
  }

  Key key_at(size_t row) override { return records_->key_at(row); }

 private:
  struct Added {
    ColumnIndex source = 0;
    ColumnData by_stretch;
    Bytes values;
    Bytes nulls;
  };

  const void* spread(const void* by_stretch, size_t width, Bytes& by_record) const {
    if (ends_.size() == ends_.back()) return by_stretch;
    by_record.resize(std::max(by_record.size(), ends_.back() * width + kSpareBytes));
    spread_words(by_record.data(), by_stretch, width, ends_.data(), ends_.size());
    return by_record.data();
  }

  std::partial_ordering compare(size_t side_row, const ColumnBatch& records, size_t row) const {
    const Schema& side = join_.side_schema;
    if (side.is_hashed() && side_hashes_[side_row] != hashes_[row]) {
      return side_hashes_[side_row] <=> hashes_[row];
    }
    for (size_t i = 0; i < side.key.size(); ++i) {
      const auto order = compare_fields(side.columns[side.key[i]], side_->columns[side.key[i]],
                                        side_row, records.columns[join_.schema.key[i]], row);
      if (order != 0) return order;
    }
    return std::partial_ordering::equivalent;
  }

  void read_side() {
    side_ = side_cursor_->next();
    find_hashes(join_.side_schema, side_, side_hashes_);
  }

  // Moves to a batch of the side that does not end before this record, or to the side's end.
  void reach(const ColumnBatch& records, size_t row) {
    const auto is_behind = [&] {
      return side_ != nullptr && compare(side_->size - 1, records, row) < 0;
    };
    if (side_cursor_) {
      if (!is_behind()) return;
      side_row_ = 0;
      read_side();
      if (!is_behind()) return;
    }
    Key from;
    for (size_t i = 0; i < join_.side_schema.key.size(); ++i) {
      const ColumnIndex index = join_.schema.key[i];
      const Column& column = join_.schema.columns[index];
      append_key_field(from.bytes, column, records.columns[index].field(column.type, row));
    }
    side_cursor_ = join_.side.scan(KeySet(KeyInterval{std::move(from)}), side_columns_);
    read_side();
  }

  // Adds the stretches from `row` on, for as long as the side's batch lasts.
  void match(const ColumnBatch& records, uint32_t row) {
    matches_.clear();
    const Schema& side = join_.side_schema;
    if (side_ == nullptr) return add_stretch(records.size, false);
    const ColumnType type = side.columns[side.key[0]].type;
    if (side.key.size() == 1 && is_text(type) && type != ColumnType::kDecimal) {
      const ColumnView& side_texts = side_->columns[side.key[0]];
      const ColumnView& texts = records.columns[join_.schema.key[0]];
      return match_by(row, records.size, [&](size_t side_row, size_t record) {
        if (!hashes_.empty() && side_hashes_[side_row] != hashes_[record]) {
          return side_hashes_[side_row] <=> hashes_[record];
        }
        return text_at(side_texts, side_row) <=> text_at(texts, record);
      });
    }
    if (side.key.size() > 1 || !is_word(type)) {
      return match_by(row, records.size, [&](size_t side_row, size_t record) {
        return compare(side_row, records, record);
      });
    }
    const int64_t* const side_keys =
        side.is_hashed() ? side_hashes_.data() : words_of(side_->columns[side.key[0]]);
    const int64_t* const keys =
        side.is_hashed() ? hashes_.data() : words_of(records.columns[join_.schema.key[0]]);
    match_by(row, records.size,
             [=](size_t side_row, size_t record) { return side_keys[side_row] <=> keys[record]; });
  }

  template <class Compare>
  void match_by(uint32_t row, uint32_t end, const Compare& compare) {
    const uint32_t side_end = side_->size;
    while (row < end) {
      const uint32_t side_row =
          skip_while(side_row_, side_end, [&](uint32_t next) { return compare(next, row) < 0; });
      if (side_row == side_end) return;
      side_row_ = side_row;
      const bool found = compare(side_row, row) == 0;
      row = found ? skip_while(row + 1, end, [&](uint32_t i) { return compare(side_row, i) == 0; })
                  : skip_while(row + 1, end, [&](uint32_t i) { return compare(side_row, i) > 0; });
      add_stretch(row, found);
    }
  }

  void add_stretch(uint32_t end, bool found) {
    ends_.push_back(end);
    found_.push_back(found ? 1 : 0);
    matches_.push_back(side_row_);
  }

  void copy_matches(Added& added) const {
    ColumnData& column = added.by_stretch;
    const ColumnView from = side_ != nullptr ? side_->columns[added.source] : ColumnView();
    // The side's column may have no flags to copy.
    column.nullable = false;
    side_ != nullptr ? column.append(from, matches_) : column.append_blank();
    column.nullable = true;
    const size_t first = column.nulls.size();
    column.nulls.resize(ends_.size());
    for (size_t i = 0; i < matches_.size(); ++i) {
      const bool none = from.nulls != nullptr && from.nulls[matches_[i]] != 0;
      column.nulls[first + i] = none || found_[first + i] == 0 ? '\1' : '\0';
    }
  }

  const Join& join_;
  std::vector<ColumnIndex> side_columns_;
  std::unique_ptr<BatchCursor> records_;
  std::unique_ptr<BatchCursor> side_cursor_;
  const ColumnBatch* side_ = nullptr;
  uint32_t side_row_ = 0;
  std::vector<int64_t> hashes_;  // Of the current batches' leading keys, if those are hashed.
  std::vector<int64_t> side_hashes_;
  // By stretch:
  std::vector<uint32_t> ends_;
  std::vector<uint8_t> found_;
  std::vector<uint32_t> matches_;  // Of those in the side's current batch.
  std::vector<Added> added_;
  Bytes found_by_record_;
  ColumnBatch batch_;
};

class JoinedSource final : public RecordSource {
 public:
  explicit JoinedSource(Join join) : join_(std::move(join)) {}

  std::unique_ptr<BatchCursor> scan(const KeySet& keys,
                                    std::span<const ColumnIndex> columns) override {
    return std::make_unique<JoinCursor>(join_, keys, columns);
  }

 private:
  Join join_;
};

}  // namespace

std::unique_ptr<RecordSource> join(RecordSource& source, const Schema& schema, RecordSource& side,
                                   const Schema& side_schema, std::vector<ColumnIndex> columns) {
  CW_CHECK(schema.is_hashed() == side_schema.is_hashed());
  return std::make_unique<JoinedSource>(
      Join{source, schema, side, side_schema, std::move(columns)});
}

}  // namespace chunkwise::rows
