#include "rows/ordered_rows.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "base/optimisation.h"
#include "rows/group_order.h"
#include "rows/sort.h"
#include "rows/text_index.h"

namespace chunkwise::rows {
namespace {

template <class T>
const T* gather(const void* array, std::span<const uint32_t> rows, packed::Unset<uint64_t>& room) {
  room.resize(rows.size());
  T* __restrict const out = reinterpret_cast<T*>(room.data());
  for (size_t i = 0; i < rows.size(); ++i) {
    out[i] = static_cast<const T*>(array)[rows[i]];
  }
  return out;
}

}  // namespace

OrderedRows::OrderedRows(Schema schema)
    : schema_(std::move(schema)), columns_(schema_.columns.size()) {}

void OrderedRows::open(std::vector<PackedView> batches, bool sorted) {
  thread_local uint64_t last_id = 0;
  id_ = ++last_id;
  batches_ = std::move(batches);
  size_ = count_rows(schema_, batches_);
  is_unpacked_.assign(columns_.size(), false);
  keys_.columns.clear();
  order_.clear();
  if (sorted) return;
  ColumnData& leading = columns_[schema_.key.front()];
  const ColumnBatch& rows = keys();
  order_ = has_hashed_groups(schema_) && CW_OPTIMISE("buckets_grouped")
               ? group_order(schema_, rows, reinterpret_cast<uint32_t*>(leading.values.data()))
               : key_order(schema_, rows);
}

const ColumnData& OrderedRows::column(ColumnIndex index) {
  ColumnData& column = columns_[index];
  if (is_unpacked_[index]) return column;
  unpack_column(column, schema_, index, batches_);
  const bool is_grouped = index == schema_.key.front() && has_hashed_groups(schema_);
  if (is_text(column.type) && batches_.size() > 1 && !is_grouped) merge_repeats(column);
  is_unpacked_[index] = true;
  return column;
}

const ColumnBatch& OrderedRows::keys() {
  if (!keys_.columns.empty()) return keys_;
  ColumnBatch keys{size_, std::vector<ColumnView>(columns_.size())};
  for (const ColumnIndex index : schema_.key) {
    keys.columns[index] = column(index).view();
  }
  return keys_ = std::move(keys);
}

Key OrderedRows::key_at(uint32_t rank) {
  Key key;
  append_key(key.bytes, schema_, keys(), order_.empty() ? rank : order_[rank]);
  return key;
}

uint32_t OrderedRows::rank_of(const Key& key) {
  const auto ranks = std::views::iota(uint32_t{0}, size_);
  return std::ranges::partition_point(ranks, [&](uint32_t rank) { return key_at(rank) < key; }) -
         ranks.begin();
}

std::vector<PackedRows> OrderedRows::pack(uint32_t most) {
  if (order_.empty()) {
    order_.resize(size_);
    std::iota(order_.begin(), order_.end(), 0);
  }
  const auto column_at = [this](ColumnIndex index) -> auto& { return column(index); };
  return pack_evenly(schema_, column_at, order_, (size_ + uint64_t{most} - 1) / most, &keys());
}

RowWindow::RowWindow(std::span<const ColumnIndex> columns) {
  for (const ColumnIndex index : columns) {
    shown_.push_back({index});
  }
}

const ColumnBatch& RowWindow::show(OrderedRows& rows, uint32_t rank, uint32_t count) {
  batch_.size = count;
  batch_.columns.resize(rows.schema().columns.size());
  for (Shown& shown : shown_) {
    const ColumnData& column = rows.column(shown.index);
    ColumnView& view = batch_.columns[shown.index];
    if (!rows.order().empty()) {
      view = shown.copy(column, rows.order().subspan(rank, count));
      continue;
    }
    view = column.view();
    view.values = column.values.data() + rank * value_width(column.type);
    if (column.nullable) view.nulls += rank;
    view.dictionary_id = is_text(column.type) ? rows.id() : 0;
  }
  return batch_;
}

// A bucket's dictionary is too large for an engine to go through, so each batch gets its own.
ColumnView RowWindow::Shown::copy(const ColumnData& column, std::span<const uint32_t> rows) {
  const ColumnView from = column.view();
  ColumnView view;
  if (column.nullable) view.nulls = gather<uint8_t>(from.nulls, rows, nulls);
  if (column.type == ColumnType::kBool) {
    view.values = gather<uint8_t>(from.values, rows, values);
  } else if (!is_text(column.type)) {
    view.values = gather<uint64_t>(from.values, rows, values);
  } else {
    picker.pick(from, rows);
    offsets.resize(picker.lengths.size() + 1);
    offsets[0] = 0;
    std::inclusive_scan(picker.lengths.begin(), picker.lengths.end(), offsets.begin() + 1);
    text.clear();
    text.resize(picker.text_bytes + packed::kShortTextBytes);
    picker.copy_texts(from, text.data());
    view = {picker.codes.data(), view.nulls, offsets.data(), text.data(),
            static_cast<uint32_t>(picker.lengths.size())};
  }
  return view;
}

}  // namespace chunkwise::rows
