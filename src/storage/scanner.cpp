#include "storage/scanner.h"

#include <algorithm>

#include "base/error.h"
#include "storage/column_splicer.h"
#include "storage/delta_cursor.h"
#include "storage/late_cursor.h"
#include "storage/stripe_walker.h"

namespace chunkwise {
namespace {

// Decoding this many unwanted rows costs about as much as starting another batch.
constexpr uint32_t kMaxGapRows = 256;

class ViewCursor final : public LateCursor, BytesAhead {
 public:
  ViewCursor(const View& view, const KeySet& keys, std::span<const ColumnIndex> columns,
             std::span<const ColumnBounds> bounds, size_t batch_records, uint64_t last_id)
      : walker_(view, keys, bounds), batch_records_(batch_records) {
    batch_.columns.resize(view.schema.columns.size());
    batch_.ahead = this;
    splicers_.reserve(columns.size());
    for (const ColumnIndex index : columns) {
      splicers_.emplace_back(index, view.schema.columns[index], last_id);
    }
  }

  const ColumnBatch* next() override {
    if (runs_.empty() && !enter_stripe()) return nullptr;
    plan_batch();
    batch_.size = plan_.records;
    read_early(batch_, splicers_);
    return &batch_;
  }

  void allow_decimal_words() override { plan_.decimal_words = true; }

  Key key_at(size_t row) override {
    CW_CHECK(row < plan_.records);
    Key key;
    for (const uint32_t depth : plan_.depths) {
      const BatchPlan::Part& part = plan_.parts[depth];
      const auto after = std::ranges::upper_bound(part.moves, row, {}, &Move::to);
      if (after == part.moves.begin()) continue;
      const Move& move = *std::prev(after);
      if (row >= move.to + move.count) continue;
      plan_.stack[depth].index->read_key(part.begin + move.from + row - move.to, key.bytes);
    }
    return key;
  }

 private:
  ColumnView read(ColumnIndex column) override {
    return std::ranges::find(splicers_, column, &ColumnSplicer::index)->assemble(plan_);
  }

  bool enter_stripe() {
    if (!walker_.next()) return false;
    plan_.stack = walker_.stack();
    runs_ = walker_.runs();
    row_ = runs_.front().begin;
    size_t records = 0;
    for (const Run& run : runs_) {
      records += run.size();
    }
    // Equal batches, rather than full ones and a sliver.
    const size_t batches = (records + batch_records_ - 1) / batch_records_;
    stripe_batch_records_ = (records + batches - 1) / batches;
    return true;
  }

  // The same share of the next block as the batch has of this one.
  std::span<const std::string_view> bytes_ahead() override {
    const BatchPlan::Part& part = plan_.parts[plan_.depths.front()];
    const BlockIndex& block = *plan_.stack[plan_.depths.front()].index;
    ahead_.clear();
    for (const ColumnSplicer& splicer : splicers_) {
      if (was_skipped(splicer.index())) continue;
      const std::string_view next = block.segment().next_bytes(block.number(), splicer.index());
      ahead_.push_back(next.substr(next.size() * part.begin / block.size(),
                                   next.size() * (part.end - part.begin) / block.size()));
    }
    return ahead_;
  }

  void plan_batch() {
    for (const uint32_t depth : plan_.depths) {
      plan_.parts[depth].moves.clear();
    }
    plan_.depths.clear();
    plan_.records = 0;
    if (plan_.parts.size() < plan_.stack.size()) plan_.parts.resize(plan_.stack.size());
    while (!runs_.empty() && plan_.records < stripe_batch_records_ && take_run()) {
    }
    const auto length = [&](uint32_t depth) {
      return plan_.parts[depth].end - plan_.parts[depth].begin;
    };
    std::iter_swap(plan_.depths.begin(), std::ranges::max_element(plan_.depths, {}, length));
    if (plan_.depths.size() > 1) list_rows();
  }

  // Short moves differ in length, so a loop over each would be mispredicted, for every column.
  void list_rows() {
    constexpr uint32_t kAtOnce = 8;
    auto* next = rows_.get<SingleMove>(plan_.records + kAtOnce);
    for (const uint32_t depth : std::span(plan_.depths).subspan(1)) {
      const SingleMove* const first = next;
      for (const Move move : plan_.parts[depth].moves) {
        for (uint32_t done = 0; done < move.count; done += kAtOnce) {
          for (uint32_t lane = 0; lane < kAtOnce; ++lane) {
            next[done + lane] = {move.from + done + lane, move.to + done + lane};
          }
        }
        next += move.count;
      }
      plan_.parts[depth].rows = {first, next};
    }
  }

  // Adds as much of the next run as fits; false if it is too far from the others.
  bool take_run() {
    const Run& next = runs_.front();
    BatchPlan::Part& part = plan_.parts[next.depth];
    if (part.moves.empty()) {
      plan_.depths.push_back(next.depth);
      part.begin = row_;
    } else if (row_ - part.end > kMaxGapRows) {
      return false;
    }
    const auto count = static_cast<uint32_t>(
        std::min<size_t>(next.end - row_, stripe_batch_records_ - plan_.records));
    part.end = row_ + count;
    part.moves.push_back({row_ - part.begin, static_cast<uint32_t>(plan_.records), count});
    plan_.records += count;
    row_ = part.end;
    if (row_ == next.end) {
      runs_ = runs_.subspan(1);
      if (!runs_.empty()) row_ = runs_.front().begin;
    }
    return true;
  }

  StripeWalker walker_;
  size_t batch_records_;
  std::vector<ColumnSplicer> splicers_;

  // What is left of the stripe: `runs_`, from `row_` of the first.
  std::span<const Run> runs_;
  uint32_t row_ = 0;
  size_t stripe_batch_records_ = 0;

  Scratch rows_;
  BatchPlan plan_;
  std::vector<std::string_view> ahead_;
  ColumnBatch batch_;
};

bool is_delta(const Layer& layer) {
  return layer.segment->is_delta();
}

// Reads the keys of each delta with it, and those between them from the layers.
class StretchCursor final : public BatchCursor {
 public:
  StretchCursor(const View& view, KeySet keys, std::span<const ColumnIndex> columns,
                std::span<const ColumnBounds> bounds, size_t batch_records)
      : view_(view),
        keys_(std::move(keys)),
        columns_(columns.begin(), columns.end()),
        bounds_(bounds),
        batch_records_(batch_records),
        delta_(std::ranges::find_if(view.layers, is_delta)) {}

  const ColumnBatch* next() override {
    do {
      if (const ColumnBatch* batch = cursor_ ? cursor_->next() : nullptr) return batch;
    } while (open_next());
    return nullptr;
  }

  void allow_decimal_words() override {
    decimal_words_ = true;
    if (cursor_) cursor_->allow_decimal_words();
  }

  void allow_late(std::span<const ColumnIndex> columns) override {
    late_.assign(columns.begin(), columns.end());
    if (cursor_) cursor_->allow_late(late_);
  }

  Key key_at(size_t row) override { return cursor_->key_at(row); }

 private:
  bool open_next() {
    constexpr int kIdBits = 24;
    cursor_.reset();
    if (!position_) return false;
    const bool is_past_deltas = delta_ == view_.layers.end();
    const Layer* delta = !is_past_deltas && delta_->keys.begin <= *position_ ? &*delta_ : nullptr;
    KeyInterval stretch{std::move(*position_)};
    if (!is_past_deltas) stretch.end = delta != nullptr ? delta->keys.end : delta_->keys.begin;
    if (delta != nullptr) delta_ = std::find_if(delta_ + 1, view_.layers.end(), is_delta);
    position_ = stretch.end;
    KeySet keys = keys_.intersect(stretch);
    if (keys.empty()) return true;
    const uint64_t last_id = stretches_++ << kIdBits;
    cursor_ =
        delta != nullptr
            ? scan_delta(view_, *delta, std::move(keys), columns_, bounds_, batch_records_, last_id)
            : std::make_unique<ViewCursor>(view_, keys, columns_, bounds_, batch_records_, last_id);
    if (decimal_words_) cursor_->allow_decimal_words();
    cursor_->allow_late(late_);
    return true;
  }

  const View& view_;
  KeySet keys_;
  std::vector<ColumnIndex> columns_;
  std::span<const ColumnBounds> bounds_;
  size_t batch_records_;
  bool decimal_words_ = false;
  std::vector<ColumnIndex> late_;

  std::vector<Layer>::const_iterator delta_;  // The next one. They are in key order.
  std::optional<Key> position_ = Key();
  uint64_t stretches_ = 0;
  std::unique_ptr<BatchCursor> cursor_;
};

}  // namespace

Scanner::Scanner(View view, std::vector<ColumnBounds> bounds, size_t batch_records)
    : view_(std::move(view)), bounds_(std::move(bounds)), batch_records_(batch_records) {
  CW_CHECK(batch_records_ > 0);
}

std::unique_ptr<BatchCursor> Scanner::scan(const KeySet& keys,
                                           std::span<const ColumnIndex> columns) {
  view_.require(columns);
  const auto is_lacking = [&](ColumnIndex index) { return index >= view_.schema.columns.size(); };
  if (std::ranges::any_of(columns, is_lacking)) {
    throw Error(ErrorCode::kInvalidInput, "a scan asks for a column that the table lacks");
  }
  if (!keys.empty())
    view_.require(KeyInterval{keys.intervals().front().begin, keys.intervals().back().end});
  if (std::ranges::any_of(view_.layers, is_delta)) {
    return std::make_unique<StretchCursor>(view_, keys, columns, bounds_, batch_records_);
  }
  return std::make_unique<ViewCursor>(view_, keys, columns, bounds_, batch_records_, 0);
}

Page read_page(RecordSource& source, const Schema& schema, const PageRequest& request,
               size_t max_bytes) {
  constexpr size_t kRecordsBetweenSizeChecks = 256;
  const auto cursor = source.scan(request.keys, request.columns);
  Page page{RecordBatch::with_columns(schema, request.columns)};
  RecordBatch& records = page.records;
  const uint64_t max_records = std::max<uint64_t>(request.max_records, 1);
  while (const ColumnBatch* batch = cursor->next()) {
    size_t text_bytes = 0;
    for (const ColumnView& column : batch->columns) {
      if (column.dictionary_size > 0) text_bytes += column.offsets[column.dictionary_size];
    }
    // Among so much text, any record may be huge.
    const size_t step = text_bytes > kPageBytes ? 1 : kRecordsBetweenSizeChecks;
    for (size_t row = 0; row < batch->size;) {
      if (records.size == max_records || (records.size > 0 && records.byte_size() >= max_bytes)) {
        page.resume = cursor->key_at(row);
        return page;
      }
      // Steps start small, as the records may be huge.
      const size_t count =
          std::min({batch->size - row, max_records - records.size, records.size + 1, step});
      records.append(*batch, row, row + count);
      row += count;
    }
  }
  return page;
}

}  // namespace chunkwise
