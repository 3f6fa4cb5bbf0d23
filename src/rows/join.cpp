#include "rows/join.h"

#include <algorithm>

#include "base/scratch.h"

namespace chunkwise::rows {
namespace {

struct Join {
  RecordSource& source;
  Schema schema;
  RecordSource& side;
  Schema side_schema;
  std::vector<ColumnIndex> columns;
  Schema joined = joined_schema(schema, side_schema, columns);
};

template <class T>
T value_at(const ColumnView& column, size_t row) {
  return static_cast<const T*>(column.values)[row];
}

std::partial_ordering compare_fields(const Column& column, const ColumnView& left, size_t left_row,
                                     const ColumnView& right, size_t right_row) {
  if (column.type == ColumnType::kInt || column.type == ColumnType::kTimestamp) {
    return value_at<int64_t>(left, left_row) <=> value_at<int64_t>(right, right_row);
  }
  const Field left_field = left.field(column.type, left_row);
  const Field right_field = right.field(column.type, right_row);
  if (column.type != ColumnType::kDecimal) return left_field <=> right_field;
  Bytes left_key;
  Bytes right_key;
  append_key_field(left_key, column, left_field);
  append_key_field(right_key, column, right_field);
  return left_key <=> right_key;
}

void make_distinct(std::vector<ColumnIndex>& columns) {
  std::ranges::sort(columns);
  columns.erase(std::ranges::unique(columns).begin(), columns.end());
}

class JoinCursor final : public BatchCursor {
 public:
  JoinCursor(const Join& join, const KeySet& keys, std::span<const ColumnIndex> columns)
      : join_(join), side_columns_(join.side_schema.key) {
    const size_t own = join.schema.columns.size();
    std::vector<ColumnIndex> read(join.schema.key.begin(),
                                  join.schema.key.begin() + std::ssize(side_columns_));
    std::vector<ColumnIndex> added;
    for (const ColumnIndex column : columns) {
      if (column < own) {
        read.push_back(column);
      } else if (column - own < join.columns.size()) {
        added.push_back(column);
        side_columns_.push_back(join.columns[column - own]);
      }
    }
    make_distinct(read);
    make_distinct(side_columns_);
    added_ = RecordBatch::with_columns(join.joined, added).columns;
    records_ = join.source.scan(keys, read);
  }

  const ColumnBatch* next() override {
    const ColumnBatch* records = records_->next();
    if (records == nullptr) return nullptr;
    for (ColumnData& column : added_) {
      column.clear();
    }
    found_.assign(records->size, 0);
    for (size_t row = 0; row < records->size;) {
      reach(*records, row);
      const size_t begin = row;
      row = match(*records, row);
      for (ColumnData& column : added_) {
        copy_matches(column, begin);
      }
    }
    batch_ = *records;
    batch_.columns.resize(join_.joined.columns.size());
    for (const ColumnData& column : added_) {
      batch_.columns[column.index] = column.view();
    }
    batch_.columns.back() = {.values = found_.data()};
    return &batch_;
  }

  Key key_at(size_t row) override { return records_->key_at(row); }

 private:
  std::partial_ordering compare(size_t side_row, const ColumnBatch& records, size_t row) const {
    const Schema& side = join_.side_schema;
    for (size_t i = 0; i < side.key.size(); ++i) {
      const auto order = compare_fields(side.columns[side.key[i]], side_->columns[side.key[i]],
                                        side_row, records.columns[join_.schema.key[i]], row);
      if (order != 0) return order;
    }
    return std::partial_ordering::equivalent;
  }

  // Moves to a batch of the side that does not end before this record, or to the side's end.
  void reach(const ColumnBatch& records, size_t row) {
    const auto is_behind = [&] {
      return side_ != nullptr && compare(side_->size - 1, records, row) < 0;
    };
    if (side_cursor_) {
      if (!is_behind()) return;
      side_row_ = 0;
      side_ = side_cursor_->next();
      if (!is_behind()) return;
    }
    Key from;
    for (size_t i = 0; i < join_.side_schema.key.size(); ++i) {
      const ColumnIndex index = join_.schema.key[i];
      const Column& column = join_.schema.columns[index];
      append_key_field(from.bytes, column, records.columns[index].field(column.type, row));
    }
    side_cursor_ = join_.side.scan(KeySet(KeyInterval{std::move(from)}), side_columns_);
    side_ = side_cursor_->next();
  }

  // Finds the side's row for each record from `row` on, for as long as its batch lasts.
  size_t match(const ColumnBatch& records, size_t row) {
    matches_.clear();
    if (side_ == nullptr) {
      matches_.resize(records.size - row);
      return records.size;
    }
    for (; row < records.size; ++row) {
      auto order = compare(side_row_, records, row);
      while (order < 0) {
        if (side_row_ + 1 == side_->size) return row;
        order = compare(++side_row_, records, row);
      }
      found_[row] = order == 0 ? 1 : 0;
      matches_.push_back(side_row_);
    }
    return row;
  }

  void copy_matches(ColumnData& column, size_t begin) const {
    if (side_ == nullptr) {
      for (size_t i = 0; i < matches_.size(); ++i) {
        column.append_blank();
      }
      return;
    }
    const ColumnView& from =
        side_->columns[join_.columns[column.index - join_.schema.columns.size()]];
    // The side's column may have no flags to copy.
    column.nullable = false;
    column.append(from, matches_);
    column.nullable = true;
    for (size_t i = 0; i < matches_.size(); ++i) {
      const bool none = from.nulls != nullptr && from.nulls[matches_[i]] != 0;
      column.nulls += none || found_[begin + i] == 0 ? '\1' : '\0';
    }
  }

  const Join& join_;
  std::vector<ColumnIndex> side_columns_;
  std::unique_ptr<BatchCursor> records_;
  std::unique_ptr<BatchCursor> side_cursor_;
  const ColumnBatch* side_ = nullptr;
  uint32_t side_row_ = 0;
  std::vector<uint32_t> matches_;
  std::vector<uint8_t> found_;
  std::vector<ColumnData> added_;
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
  return std::make_unique<JoinedSource>(
      Join{source, schema, side, side_schema, std::move(columns)});
}

}  // namespace chunkwise::rows
