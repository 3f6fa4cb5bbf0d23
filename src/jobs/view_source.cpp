#include "jobs/view_source.h"

#include <map>

#include "base/error.h"
#include "rows/join.h"
#include "rows/rename.h"
#include "storage/scanner.h"

namespace chunkwise::jobs {
namespace {

class JoinedViews final : public RecordSource {
 public:
  JoinedViews(std::vector<View> views, std::vector<ColumnBounds> bounds, bool is_side)
      : views_(std::move(views)), bounds_(std::move(bounds)), is_side_(is_side) {
    std::vector<KeyInterval> intervals;
    for (const View& view : views_) {
      intervals.push_back(view.keys);
    }
    held_ = KeySet(std::move(intervals));
  }

  std::unique_ptr<BatchCursor> scan(const KeySet& keys,
                                    std::span<const ColumnIndex> columns) override {
    if (!is_side_ && held_.intersect(keys) != keys) {
      throw Error(ErrorCode::kStale, "a piece asked for keys outside its replicas");
    }
    return std::make_unique<Cursor>(*this, keys, columns);
  }

 private:
  class Cursor final : public BatchCursor {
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

    Key key_at(size_t row) override { return cursor_->key_at(row); }

   private:
    bool open_next_view() {
      cursor_.reset();
      dictionary_ids_.clear();
      while (!cursor_ && next_view_ < source_.views_.size()) {
        const View& view = source_.views_[next_view_++];
        if (!keys_.overlaps(view.keys)) continue;
        scanner_ = std::make_unique<Scanner>(view, source_.bounds_);
        cursor_ = scanner_->scan(keys_.intersect(view.keys), columns_);
        if (decimal_words_) cursor_->allow_decimal_words();
      }
      return cursor_ != nullptr;
    }

    // Two scanners may use one id for different dictionaries.
    const ColumnBatch* renumber(const ColumnBatch& batch) {
      batch_.size = batch.size;
      batch_.ahead = batch.ahead;
      batch_.columns.resize(batch.columns.size());
      for (const ColumnIndex index : columns_) {
        ColumnView& column = batch_.columns[index] = batch.columns[index];
        if (column.dictionary_id == 0) continue;
        uint64_t& id = dictionary_ids_[column.dictionary_id];
        if (id == 0) id = ++last_dictionary_id_;
        column.dictionary_id = id;
      }
      return &batch_;
    }

    const JoinedViews& source_;
    KeySet keys_;
    std::vector<ColumnIndex> columns_;
    size_t next_view_ = 0;
    bool decimal_words_ = false;
    std::unique_ptr<Scanner> scanner_;
    std::unique_ptr<BatchCursor> cursor_;
    ColumnBatch batch_;
    std::map<uint64_t, uint64_t> dictionary_ids_;
    uint64_t last_dictionary_id_ = 0;
  };

  std::vector<View> views_;
  std::vector<ColumnBounds> bounds_;
  bool is_side_;  // It has only the rows that its records can join.
  KeySet held_;
};

class ViewsWithSides final : public RecordSource {
 public:
  ViewsWithSides(std::vector<View> views, std::vector<ColumnBounds> bounds,
                 std::vector<SideViews> sides, const ColumnPlaces& places) {
    Schema schema = sides.empty() ? Schema() : views.front().schema;
    sources_.push_back(std::make_unique<JoinedViews>(std::move(views), std::move(bounds), false));
    if (!places.empty()) {
      sources_.push_back(rows::rename(*sources_.back(), places));
      if (!sides.empty()) schema = rows::rename(schema, places);
    }
    for (SideViews& side : sides) {
      const Schema side_schema = side.views.front().schema;
      RecordSource& records = *sources_.back();
      sources_.push_back(
          std::make_unique<JoinedViews>(std::move(side.views), std::vector<ColumnBounds>(), true));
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
                                         std::vector<SideViews> sides, const ColumnPlaces& places) {
  return std::make_unique<ViewsWithSides>(std::move(views), std::move(bounds), std::move(sides),
                                          places);
}

}  // namespace chunkwise::jobs
