#include "memory_table.h"

#include <algorithm>
#include <cmath>
#include <deque>

#include "base/error.h"

namespace chunkwise {
namespace {

class Cursor : public BatchCursor, LateColumns {
 public:
  Cursor(MemoryTable& table, std::vector<size_t> rows, std::span<const ColumnIndex> columns)
      : table_(table), rows_(std::move(rows)), columns_(columns.begin(), columns.end()) {}

  const ColumnBatch* next() override {
    first_ += view_.size;
    view_.size =
        std::min<size_t>(rows_.size() - first_, 1 + table_.random() % (2U << table_.random() % 11));
    if (view_.size == 0) return nullptr;
    batch_ = table_.copy(std::span(rows_).subspan(first_, view_.size), columns_);
    view_ = batch_.view(table_.schema());
    late_batches_.clear();
    for (const ColumnIndex column : late_)
      view_.columns[column] = {};
    view_.late = late_.empty() ? nullptr : static_cast<LateColumns*>(this);
    return &view_;
  }

  void allow_late(std::span<const ColumnIndex> columns) override {
    late_.assign(columns.begin(), columns.end());
  }

  Key key_at(size_t row) override {
    return table_.key_at(rows_[first_ + row], table_.schema().key.size());
  }

 private:
  std::span<const ColumnIndex> late_columns() const override { return late_; }

  // A row that is not asked for has another record's field.
  ColumnView read_late(ColumnIndex column, std::span<const uint16_t> rows) override {
    std::vector<size_t> given(view_.size);
    for (size_t row = 0; row < given.size(); ++row) {
      if (rows.empty() || std::ranges::binary_search(rows, row)) given[row] = rows_[first_ + row];
    }
    late_batches_.push_back(table_.copy(given, std::span(&column, 1)));
    return late_batches_.back().view(table_.schema()).columns[column];
  }

  MemoryTable& table_;
  std::vector<size_t> rows_;
  std::vector<ColumnIndex> columns_;
  size_t first_ = 0;
  RecordBatch batch_;
  ColumnBatch view_;
  std::vector<ColumnIndex> late_;
  std::deque<RecordBatch> late_batches_;
};

}  // namespace

MemoryTable::MemoryTable(Schema schema, RecordBatch records)
    : schema_(std::move(schema)), records_(std::move(records)), view_(records_.view(schema_)) {
  for (size_t row = 0; row < records_.size; ++row) {
    keys_.push_back(key_at(row, schema_.key.size()));
  }
  CW_CHECK(std::ranges::is_sorted(keys_));
  skip_outside({});
}

Key MemoryTable::key_at(size_t row, size_t key_columns) const {
  std::vector<Field> fields;
  for (const ColumnIndex column : std::span(schema_.key).first(key_columns)) {
    fields.push_back(view_.columns[column].field(schema_.columns[column].type, row));
  }
  return make_key(schema_, fields);
}

std::vector<size_t> MemoryTable::rows_in(const KeySet& keys) const {
  std::vector<size_t> rows;
  for (const KeyInterval& interval : keys.intervals()) {
    for (size_t row = std::ranges::lower_bound(keys_, interval.begin) - keys_.begin();
         row < size() && interval.contains(keys_[row]); ++row) {
      if (!skipped_[row]) rows.push_back(row);
    }
  }
  return rows;
}

RecordBatch MemoryTable::copy(std::span<const size_t> rows,
                              std::span<const ColumnIndex> columns) const {
  RecordBatch batch = RecordBatch::with_columns(schema_, columns);
  for (const size_t row : rows) {
    batch.append(view_, row, row + 1);
  }
  return batch;
}

void MemoryTable::skip_outside(std::span<const ColumnBounds> all_bounds) {
  skipped_.assign(size(), false);
  for (const ColumnBounds& bounds : all_bounds) {
    const ColumnType type = schema_.columns[bounds.column].type;
    const Schema alone{.columns = {{"", type}}, .key = {0}};
    for (size_t row = 0; row < size(); ++row) {
      const Field field = view_.columns[bounds.column].field(type, row);
      if (field.index() == 0 ||
          (type == ColumnType::kFloat && std::isnan(std::get<double>(field)))) {
        skipped_[row] = true;
        continue;
      }
      const Key key = make_key(alone, std::span(&field, 1));
      if (key < bounds.low.value_or(key) || key > bounds.high.value_or(key)) skipped_[row] = true;
    }
  }
}

std::unique_ptr<BatchCursor> MemoryTable::scan(const KeySet& keys,
                                               std::span<const ColumnIndex> columns) {
  return std::make_unique<Cursor>(*this, rows_in(keys), columns);
}

}  // namespace chunkwise
