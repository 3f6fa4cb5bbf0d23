#include "rows/rename.h"

#include <algorithm>

#include "base/error.h"

namespace chunkwise::rows {
namespace {

class RenamedCursor final : public BatchCursor {
 public:
  RenamedCursor(RecordSource& source, const ColumnPlaces& places, const KeySet& keys,
                std::span<const ColumnIndex> columns)
      : columns_(columns.begin(), columns.end()) {
    for (const ColumnIndex column : columns) {
      if (column >= places.size() || !places[column]) {
        throw Error(ErrorCode::kInvalidInput, "a scan asks for a column that was left out");
      }
      places_.push_back(*places[column]);
    }
    batch_.columns.resize(places.size());
    cursor_ = source.scan(keys, places_);
  }

  const ColumnBatch* next() override {
    const ColumnBatch* batch = cursor_->next();
    if (batch == nullptr) return nullptr;
    batch_.size = batch->size;
    for (size_t i = 0; i < columns_.size(); ++i) {
      batch_.columns[columns_[i]] = batch->columns[places_[i]];
    }
    return &batch_;
  }

  void allow_decimal_words() override { cursor_->allow_decimal_words(); }
  Key key_at(size_t row) override { return cursor_->key_at(row); }

 private:
  std::vector<ColumnIndex> columns_;
  std::vector<ColumnIndex> places_;
  std::unique_ptr<BatchCursor> cursor_;
  ColumnBatch batch_;
};

class RenamedSource final : public RecordSource {
 public:
  RenamedSource(RecordSource& source, ColumnPlaces places)
      : source_(source), places_(std::move(places)) {}

  std::unique_ptr<BatchCursor> scan(const KeySet& keys,
                                    std::span<const ColumnIndex> columns) override {
    return std::make_unique<RenamedCursor>(source_, places_, keys, columns);
  }

 private:
  RecordSource& source_;
  const ColumnPlaces places_;
};

}  // namespace

Schema rename(const Schema& schema, const ColumnPlaces& places) {
  Schema renamed;
  bool fits = places.size() <= kMaxColumns;
  for (const std::optional<ColumnIndex>& place : places) {
    fits = fits && place < schema.columns.size();
    renamed.columns.push_back(fits && place ? schema.columns[*place] : Column());
  }
  for (const ColumnIndex column : schema.key) {
    renamed.key.push_back(std::ranges::find(places, column) - places.begin());
    fits = fits && renamed.key.back() < places.size();
  }
  if (!fits) throw Error(ErrorCode::kInvalidInput, "a table cannot stand in for the job's own");
  return renamed;
}

std::unique_ptr<RecordSource> rename(RecordSource& source, ColumnPlaces places) {
  return std::make_unique<RenamedSource>(source, std::move(places));
}

}  // namespace chunkwise::rows
