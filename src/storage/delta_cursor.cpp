#include "storage/delta_cursor.h"

#include <algorithm>

#include "base/error.h"
#include "base/probe.h"
#include "storage/batch_dictionary.h"
#include "storage/delta_format.h"
#include "storage/late_cursor.h"

namespace chunkwise {
namespace {

using namespace delta;

void prefetch(const void* start, size_t bytes) {
  constexpr size_t kMostBytes = 2048;
  for (size_t done = 0; done < std::min(bytes, kMostBytes); done += kLineBytes) {
    __builtin_prefetch(static_cast<const char*>(start) + done);
  }
}

template <class T>
void fill_in(std::span<const OwnRow> rows, const T* __restrict from, T* __restrict out) {
  for (const OwnRow row : rows) {
    out[row.to] = from[row.row];
  }
}

// Builds one column of each leaf.
class LeafColumn {
 public:
  LeafColumn(const Schema& schema, ColumnIndex index, DeltaColumn places, uint64_t last_id)
      : index_(index),
        column_(schema.columns[index]),
        places_(places),
        may_be_words_(column_.type == ColumnType::kDecimal &&
                      std::ranges::count(schema.key, index) == 0),
        dictionary_(last_id) {}

  ColumnIndex index() const { return index_; }

  // `segment` has the leaf's block, if it has one.
  void assemble(const LeafView& leaf, const Segment* segment, bool allows_words) {
    if (!leaf.own.empty()) leaf.check(places_);
    const bool reads_block = segment != nullptr && (!leaf.moves.empty() || is_text(column_.type));
    if (reads_block) reader_.open(*segment, leaf.leaf->block, index_, column_);
    const bool words = allows_words && may_be_words_ &&
                       (!reads_block || reader_.has_decimal_words()) && has_words(leaf);
    const bool has_codes = is_text(column_.type) && !words;
    width_ = words ? sizeof(int64_t) : value_width(column_.type);
    if (leaf.own.empty() && leaf.moves.size() == 1) {
      const uint32_t begin = leaf.leaf->begin + leaf.moves[0].from;
      whole_ =
          words ? reader_.read_decimal_words(begin, leaf.end()) : reader_.read(begin, leaf.end());
    } else if (has_codes) {
      fill_in_codes(leaf, spread<uint32_t>(leaf, reads_block, words));
    } else if (column_.type == ColumnType::kBool) {
      fill_in(leaf.own, leaf.array<uint8_t>(places_.values),
              spread<uint8_t>(leaf, reads_block, words));
    } else {
      fill_in(leaf.own, leaf.array<int64_t>(words ? places_.words : places_.values),
              spread<int64_t>(leaf, reads_block, words));
    }
    if (has_codes) dictionary_.name(whole_, column_.type);
    is_assembled = true;
  }

  ColumnView from(uint32_t place) const {
    ColumnView view = whole_;
    view.values = static_cast<const char*>(view.values) + place * width_;
    if (view.nulls != nullptr) view.nulls += place;
    return view;
  }

  void prefetch_rows(const LeafView& leaf) const {
    const size_t rows = leaf.own.size();
    prefetch(leaf.array<char>(places_.values), rows * value_width(column_.type));
    if (column_.nullable) prefetch(leaf.array<char>(places_.nulls), rows);
  }

  bool is_assembled = false;  // For the current leaf.

 private:
  bool has_words(const LeafView& leaf) const {
    const auto* words = leaf.array<int64_t>(places_.words);
    return std::ranges::all_of(leaf.own, [&](OwnRow row) { return words[row.row] != 0; });
  }

  // Decodes the block's rows straight to their places, and finishes the None flags.
  template <class T>
  T* spread(const LeafView& leaf, bool reads_block, bool words) {
    static constexpr uint32_t kNoEntries = 0;
    const uint32_t begin = leaf.leaf->begin;
    PackedArray source;
    whole_ = {.offsets = &kNoEntries, .text = "", .decimal_words = words};
    if (reads_block && reader_.has_decimal_words()) {
      const uint32_t end = std::max(leaf.end(), begin + 1);
      whole_ = words ? reader_.read_decimal_words(begin, end) : reader_.read(begin, end);
      source = {static_cast<const char*>(whole_.values), {.width = sizeof(T)}};
    } else if (reads_block) {
      if (is_text(column_.type)) whole_ = reader_.read(0, 0);
      source = reader_.parts().values.from(begin);
    }
    T* const values = values_.get<T>(leaf.leaf->records);
    whole_.values = values;
    if (!leaf.moves.empty()) source.spread(leaf.moves, values);
    if (!column_.nullable) return values;
    auto* const nulls = nulls_.get<uint8_t>(leaf.leaf->records);
    whole_.nulls = nulls;
    if (!leaf.moves.empty()) reader_.parts().nulls.from(begin).spread(leaf.moves, nulls);
    fill_in(leaf.own, leaf.array<uint8_t>(places_.nulls), nulls);
    return values;
  }

  void fill_in_codes(const LeafView& leaf, uint32_t* out) {
    const auto* codes = leaf.array<uint32_t>(places_.values);
    const uint32_t shift = whole_.dictionary_size - kOwnEntry;
    uint32_t highest = 0;
    for (const OwnRow row : leaf.own) {
      const uint32_t code = codes[row.row];
      highest = std::max(highest, code);
      out[row.to] = code + (code >= kOwnEntry ? shift : 0);
    }
    for (uint32_t code = kOwnEntry; code <= highest; ++code) {
      dictionary_.add(leaf.text(leaf.array<Text>(places_.entries)[code - kOwnEntry]), whole_);
    }
  }

  ColumnIndex index_;
  const Column& column_;
  DeltaColumn places_;
  bool may_be_words_;
  ColumnReader reader_;
  Scratch values_;
  Scratch nulls_;
  BatchDictionary dictionary_;
  ColumnView whole_;
  size_t width_ = 0;
};

class DeltaCursor final : public LateCursor, BytesAhead {
 public:
  DeltaCursor(const View& view, const Layer& delta, KeySet keys,
              std::span<const ColumnIndex> columns, std::span<const ColumnBounds> bounds,
              size_t batch_records, uint64_t last_id)
      : delta_(*delta.segment),
        base_(&delta - delta_.delta_shape().base_layers),
        image_(delta_.image()->bytes()),
        keys_(std::move(keys)),
        remaining_(keys_.intervals()),
        bounds_(bounds),
        batch_records_(batch_records) {
    const DeltaShape& shape = delta_.delta_shape();
    CW_CHECK(shape.last_expiry == (view.expiries.empty() ? Epoch() : view.expiries.back().epoch));
    leaves_ = leaves_at(image_, view.snapshot, delta.through);

    batch_.columns.resize(view.schema.columns.size());
    batch_.ahead = this;
    columns_.reserve(columns.size());
    for (const ColumnIndex index : columns) {
      if (index >= shape.columns.size() || shape.columns[index].values == 0) {
        throw Error(ErrorCode::kStale, "column {} was read of a delta that lacks it", index);
      }
      columns_.emplace_back(view.schema, index, shape.columns[index], last_id);
    }
  }

  const ColumnBatch* next() override {
    place_ += batch_.size;
    batch_.size = 0;
    while (place_ == end_) {
      if (remaining_.empty()) return nullptr;
      enter_next_stretch();
    }
    batch_.size = std::min<size_t>(end_ - place_, batch_records_);
    read_early(batch_, columns_);
    return &batch_;
  }

  void allow_decimal_words() override { allows_words_ = true; }

  Key key_at(size_t row) override {
    CW_CHECK(row < batch_.size);
    Key key;
    leaf_.read_key(block_, place_ + row, key.bytes);
    return key;
  }

 private:
  ColumnView read(ColumnIndex index) override {
    LeafColumn& column = *std::ranges::find(columns_, index, &LeafColumn::index);
    if (!column.is_assembled) column.assemble(leaf_, segment_, allows_words_);
    return column.from(place_);
  }

  // Moves to what one leaf has of one interval.
  void enter_next_stretch() {
    const KeyInterval& interval = remaining_.front();
    const bool is_first = !std::exchange(is_inside_, true);
    if (is_first) {
      enter_leaf(leaf_of(interval.begin.bytes));
      last_ = interval.end ? leaf_of(interval.end->bytes) : leaves_.size() - 1;
    } else {
      enter_leaf(number_ + 1);
    }
    const bool is_last = number_ == last_;
    const bool cuts_begin = is_first && interval.begin.bytes > leaf_.first_key();
    // The last leaf ends where the delta does.
    const bool cuts_end = is_last && interval.end && interval.end != delta_.label().keys.end;
    const uint32_t begin = cuts_begin ? leaf_.rank(block_, interval.begin.bytes) : 0;
    const uint32_t end = cuts_end ? leaf_.rank(block_, interval.end->bytes) : leaf_.leaf->records;
    const bool skips_block = segment_ != nullptr && !block_.block().may_match(bounds_);
    if (skips_block) CW_PROBE("storage.block_skipped_under_delta");
    if (skips_block || end - begin < leaf_.leaf->records) cut_leaf(begin, end, skips_block);
    place_ = 0;
    end_ = leaf_.leaf->records;
    if (!is_last) return prefetch_next_leaf();
    is_inside_ = false;
    remaining_ = remaining_.subspan(1);
  }

  void enter_leaf(size_t number) {
    number_ = number;
    leaf_ = LeafView::at(image_, leaves_[number]);
    for (LeafColumn& column : columns_) {
      column.is_assembled = false;
    }
    segment_ = nullptr;
    if (leaf_.leaf->layer == kNoLayer) return;
    segment_ = base_[leaf_.leaf->layer].segment.get();
    block_.open(*segment_, leaf_.leaf->block);
    segment_->prefetch_next_blocks(block_.number());
    for (const ColumnBounds& bounds : bounds_) {
      segment_->prefetch_next_column(block_.number(), bounds.column);
    }
  }

  // From the current one on. It is often that one.
  size_t leaf_of(std::string_view key) const {
    const bool is_here =
        number_ + 1 == leaves_.size() || key < first_key_at(image_, leaves_[number_ + 1]);
    return number_ + (is_here ? 0 : find_leaf(image_, leaves_.subspan(number_), key));
  }

  // Keeps only these places of the leaf.
  void cut_leaf(uint32_t begin, uint32_t end, bool skips_block) {
    cut_ = *leaf_.leaf;
    cut_moves_.clear();
    for (const Move& move : skips_block ? std::span<const Move>() : leaf_.moves) {
      const uint32_t first = std::max(move.to, begin);
      const uint32_t last = std::min(move.to + move.count, end);
      if (first >= last) continue;
      const uint32_t row = leaf_.leaf->begin + move.from + first - move.to;
      if (cut_moves_.empty()) cut_.begin = row;
      cut_moves_.push_back({row - cut_.begin, first - begin, last - first});
    }
    cut_rows_.assign(std::ranges::lower_bound(leaf_.own, begin, {}, &OwnRow::to),
                     std::ranges::lower_bound(leaf_.own, end, {}, &OwnRow::to));
    for (size_t i = 0; i < cut_rows_.size(); ++i) {
      cut_rows_[i].to = skips_block ? i : cut_rows_[i].to - begin;
    }
    cut_.records = skips_block ? cut_rows_.size() : end - begin;
    leaf_ = {image_, &cut_, cut_moves_, cut_rows_, leaf_.checksums};
  }

  // A job has pushed all of this out of the processor's caches since it was last here.
  void prefetch_next_leaf() const {
    if (number_ + 2 < leaves_.size())
      prefetch(image_.data() + leaves_[number_ + 2], 2 * kLineBytes);
    const LeafView next = LeafView::unchecked(image_, leaves_[number_ + 1]);
    prefetch(next.moves.data(), next.moves.size_bytes() + next.own.size_bytes() + kLineBytes);
    for (const LeafColumn& column : columns_) {
      if (!was_skipped(column.index())) column.prefetch_rows(next);
    }
  }

  // The same share of the next block as the leaf has of this one.
  std::span<const std::string_view> bytes_ahead() override {
    ahead_.clear();
    if (leaf_.moves.empty()) return ahead_;
    const uint32_t begin = leaf_.leaf->begin;
    for (const LeafColumn& column : columns_) {
      if (was_skipped(column.index())) continue;
      const std::string_view next = segment_->next_bytes(block_.number(), column.index());
      ahead_.push_back(next.substr(next.size() * begin / block_.size(),
                                   next.size() * (leaf_.end() - begin) / block_.size()));
    }
    return ahead_;
  }

  const Segment& delta_;
  const Layer* base_;
  std::string_view image_;
  KeySet keys_;
  std::span<const KeyInterval> remaining_;
  std::span<const ColumnBounds> bounds_;
  size_t batch_records_;
  bool allows_words_ = false;
  std::span<const Offset> leaves_;
  std::vector<LeafColumn> columns_;

  bool is_inside_ = false;  // The first remaining interval, whose last leaf is `last_`.
  size_t last_ = 0;
  size_t number_ = 0;
  LeafView leaf_;
  const Segment* segment_ = nullptr;
  BlockIndex block_;
  // The places of the leaf, from the current batch on.
  uint32_t place_ = 0;
  uint32_t end_ = 0;

  // What is wanted of the leaf, if that is not all.
  Leaf cut_;
  std::vector<Move> cut_moves_;
  std::vector<OwnRow> cut_rows_;

  std::vector<std::string_view> ahead_;
  ColumnBatch batch_;
};

}  // namespace

std::unique_ptr<BatchCursor> scan_delta(const View& view, const Layer& delta, KeySet keys,
                                        std::span<const ColumnIndex> columns,
                                        std::span<const ColumnBounds> bounds, size_t batch_records,
                                        uint64_t last_id) {
  return std::make_unique<DeltaCursor>(view, delta, std::move(keys), columns, bounds, batch_records,
                                       last_id);
}

}  // namespace chunkwise
