#include "jobs/view_source.h"

#include "base/error.h"
#include "exchange/part.h"
#include "rows/join.h"
#include "storage/scanner.h"

namespace chunkwise::jobs {
namespace {

class JoinedViews final : public RecordSource {
 public:
  JoinedViews(std::vector<View> views, std::vector<ColumnBounds> bounds)
      : views_(std::move(views)), bounds_(std::move(bounds)) {
    std::vector<KeyInterval> intervals;
    for (const View& view : views_) {
      intervals.push_back(view.keys);
    }
    held_ = KeySet(std::move(intervals));
  }

  std::unique_ptr<BatchCursor> scan(const KeySet& keys,
                                    std::span<const ColumnIndex> columns) override {
    if (held_.intersect(keys) != keys) {
      throw Error(ErrorCode::kStale, "a piece asked for keys outside its replicas");
    }
    return std::make_unique<Cursor>(*this, keys, columns);
  }

 private:
  class Cursor final : public BatchCursor, LateColumns {
   public:
    Cursor(const JoinedViews& source, KeySet keys, std::span<const ColumnIndex> columns)
        : source_(source), keys_(std::move(keys)), columns_(columns.begin(), columns.end()) {}

    const ColumnBatch* next() override {
      do {
        if (const ColumnBatch* batch = cursor_ ? cursor_->next() : nullptr) return renumber(*batch);
      } while (open_next_view());
      return nullptr;
    }

    void allow_decimal_words() override { decimal_words_ = true; }

    void allow_late(std::span<const ColumnIndex> columns) override {
      late_.assign(columns.begin(), columns.end());
    }

    Key key_at(size_t row) override { return cursor_->key_at(row); }

   private:
    bool open_next_view() {
      cursor_.reset();
      while (!cursor_ && next_view_ < source_.views_.size()) {
        const View& view = source_.views_[next_view_++];
        if (!keys_.overlaps(view.keys)) continue;
        scanner_ = std::make_unique<Scanner>(view, source_.bounds_);
        cursor_ = scanner_->scan(keys_.intersect(view.keys), columns_);
        if (decimal_words_) cursor_->allow_decimal_words();
        cursor_->allow_late(late_);
      }
      return cursor_ != nullptr;
    }

    // Two scanners may use one id for different dictionaries.
    ColumnView renumber(ColumnView column) const {
      constexpr int kIdBits = 40;
      if (column.dictionary_id != 0) column.dictionary_id += uint64_t{next_view_} << kIdBits;
      return column;
    }

    const ColumnBatch* renumber(const ColumnBatch& batch) {
      batch_.size = batch.size;
      batch_.ahead = batch.ahead;
      scanners_late_ = batch.late;
      batch_.late = batch.late != nullptr ? static_cast<LateColumns*>(this) : nullptr;
      batch_.columns.resize(batch.columns.size());
      for (const ColumnIndex index : columns_)
        batch_.columns[index] = renumber(batch.columns[index]);
      return &batch_;
    }

    std::span<const ColumnIndex> late_columns() const override {
      return scanners_late_->late_columns();
    }

    ColumnView read_late(ColumnIndex column, std::span<const uint16_t> rows) override {
      return renumber(scanners_late_->read_late(column, rows));
    }

    const JoinedViews& source_;
    KeySet keys_;
    std::vector<ColumnIndex> columns_;
    size_t next_view_ = 0;
    bool decimal_words_ = false;
    std::unique_ptr<Scanner> scanner_;
    std::unique_ptr<BatchCursor> cursor_;
    ColumnBatch batch_;
    std::vector<ColumnIndex> late_;
    LateColumns* scanners_late_ = nullptr;
  };

  std::vector<View> views_;
  std::vector<ColumnBounds> bounds_;
  KeySet held_;
};

class ViewsWithSides final : public RecordSource {
 public:
  ViewsWithSides(std::vector<View> views, std::vector<ColumnBounds> bounds,
                 std::vector<SideViews> sides) {
    Schema schema = sides.empty() ? Schema() : views.front().schema;
    if (!views.empty() && exchange::is_of_part(views.front())) {
      sources_.push_back(exchange::read_parts(std::move(views)));
    } else {
      sources_.push_back(std::make_unique<JoinedViews>(std::move(views), std::move(bounds)));
    }
    for (SideViews& side : sides) {
      const Schema side_schema = side.views.front().schema;
      RecordSource& records = *sources_.back();
      sources_.push_back(exchange::read_parts(std::move(side.views)));
      sources_.push_back(rows::join(records, schema, *sources_.back(), side_schema, side.columns));
      schema = joined_schema(std::move(schema), side_schema, side.columns);
    }
  }

  std::unique_ptr<BatchCursor> scan(const KeySet& keys,
                                    std::span<const ColumnIndex> columns) override {
    return sources_.back()->scan(keys, columns);
  }

 private:
  std::vector<std::unique_ptr<RecordSource>> sources_;
};

}  // namespace

std::unique_ptr<RecordSource> open_views(std::vector<View> views, std::vector<ColumnBounds> bounds,
                                         std::vector<SideViews> sides) {
  return std::make_unique<ViewsWithSides>(std::move(views), std::move(bounds), std::move(sides));
}

}  // namespace chunkwise::jobs
