#include "rows/ordered_rows.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "base/row_packer.h"
#include "rows/group_order.h"
#include "rows/sort.h"

namespace chunkwise::rows {
namespace {

template <class T>
T* room_for(packed::Unset<uint64_t>& room, size_t count) {
  return reinterpret_cast<T*>(packed::renew(room, count * sizeof(T) / sizeof(uint64_t) + 1));
}

template <class T>
const T* gather(const void* array, std::span<const uint32_t> rows, packed::Unset<uint64_t>& room) {
  T* __restrict const out = room_for<T>(room, rows.size());
#pragma unroll 4
  for (size_t i = 0; i < rows.size(); ++i) {
    out[i] = static_cast<const T*>(array)[rows[i]];
  }
  return out;
}

}  // namespace

OrderedRows::OrderedRows(Schema schema)
    : schema_(std::move(schema)),
      columns_(schema_.columns.size()),
      entries_(columns_.size()),
      ranked_(columns_.size()) {}

void OrderedRows::open(std::span<const PackedView> batches, bool sorted) {
  thread_local uint64_t last_id = 0;
  id_ = ++last_id;
  reader_.open(batches);
  size_ = reader_.size();
  is_unpacked_.assign(columns_.size(), false);
  std::ranges::for_each(entries_, [](auto& entries) { entries.clear(); });
  has_words_.assign(columns_.size(), std::nullopt);
  keys_.columns.clear();
  order_.clear();
  if (sorted) return;
  const ColumnIndex index = schema_.key.front();
  if (is_text(schema_.columns[index].type)) merge_entries(index);
  if (are_grouped_best(schema_)) return group_order(schema_, keys(), order_);
  std::ranges::copy(key_order(schema_, keys()), packed::renew(order_, size_));
}

// Leaves a text column with one entry for each text.
void OrderedRows::merge_entries(ColumnIndex index) {
  dictionary_.build(entries(index));
  if (dictionary_.entries.size() == dictionary_.codes.size()) return;
  ColumnData& column = columns_[index];
  const uint32_t* const numbers = dictionary_.codes.data();
  for (uint32_t& code : std::span(reinterpret_cast<uint32_t*>(column.values.data()), size_)) {
    code = numbers[code];
  }
  column.offsets.resize(dictionary_.lengths.size() + 1);
  std::inclusive_scan(dictionary_.lengths.begin(), dictionary_.lengths.end(),
                      column.offsets.begin() + 1);
  spare_text_.resize(dictionary_.text_bytes + sizeof(packed::TextRef));
  packed::copy_texts(dictionary_.entries, spare_text_.data());
  column.text.assign(spare_text_, 0, dictionary_.text_bytes);
  entries_[index].clear();
}

const ColumnData& OrderedRows::column(ColumnIndex index) {
  ColumnData& column = columns_[index];
  if (is_unpacked_[index]) return column;
  reader_.read(index, column);
  is_unpacked_[index] = true;
  return column;
}

bool OrderedRows::has_decimal_words(ColumnIndex index) {
  std::optional<bool>& known = has_words_[index];
  if (!known)
    known = std::ranges::count(schema_.key, index) == 0 && reader_.has_decimal_words(index);
  return *known;
}

bool OrderedRows::has_few_texts(ColumnIndex index) {
  constexpr uint32_t kRowsPerEntry = 4;
  constexpr uint32_t kMostTexts = 1024;
  const auto count = [&] { return column(index).view().dictionary_size; };
  if (count() > size_ / kRowsPerEntry) return false;
  // The keys' views must stay as they are.
  if (std::ranges::count(schema_.key, index) == 0) merge_entries(index);
  return count() <= kMostTexts;
}

// A whole column is gathered at once, while it is in the cache.
ColumnView OrderedRows::in_key_order(ColumnIndex index, bool as_words) {
  Ranked& own = ranked_[index][as_words ? 1 : 0];
  const Column& field = schema_.columns[index];
  const bool has_texts = !as_words && is_text(field.type);
  const auto place = [&]<class T>(const T* unpacked, packed::Unset<uint64_t>& room, auto read) {
    if (unpacked == nullptr) {
      T* const fresh = room_for<T>(order_.empty() ? room : spare_, size_);
      (reader_.*read)(index, fresh);
      unpacked = fresh;
    }
    return order_.empty() ? unpacked : gather<T>(unpacked, order_, room);
  };
  ColumnView view{.decimal_words = as_words};
  if (has_texts || (is_unpacked_[index] && !as_words)) view = column(index).view();
  if (field.nullable) view.nulls = place(view.nulls, own.nulls, &packed::RowReader::read_nulls);
  if (has_texts) {
    view.dictionary_id = id_;
    if (!order_.empty()) view.values = gather<uint32_t>(view.values, order_, own.values);
  } else if (field.type == ColumnType::kBool) {
    view.values =
        place(static_cast<const uint8_t*>(view.values), own.values, &packed::RowReader::read_bools);
  } else {
    view.values = place(static_cast<const uint64_t*>(view.values), own.values,
                        &packed::RowReader::read_words);
  }
  return view;
}

std::optional<ColumnView> OrderedRows::ranked(ColumnIndex index, bool as_words) {
  Ranked& own = ranked_[index][as_words ? 1 : 0];
  if (own.id == id_) return own.view;
  const bool has_texts = !as_words && is_text(schema_.columns[index].type);
  const bool is_too_many = has_texts && !order_.empty() && !has_few_texts(index);
  own.view = is_too_many ? std::nullopt : std::optional(in_key_order(index, as_words));
  own.id = id_;
  return own.view;
}

std::span<const packed::TextRef> OrderedRows::entries(ColumnIndex index) {
  if (entries_[index].empty()) packed::refer_to_entries(column(index).view(), entries_[index]);
  return entries_[index];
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
  ColumnBatch all{size_};
  for (const ColumnIndex index : schema_.all_columns()) {
    all.columns.push_back(in_key_order(index, has_decimal_words(index)));
  }
  return pack_evenly(schema_, all, (size_ + uint64_t{most} - 1) / most, /*is_sorted=*/true);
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
    const bool as_words = allows_decimal_words_ && rows.has_decimal_words(shown.index);
    ColumnView& view = batch_.columns[shown.index];
    const std::optional<ColumnView> all = rows.ranked(shown.index, as_words);
    if (!all) {
      view = copy_texts(rows, rows.order().subspan(rank, count), shown);
      continue;
    }
    const ColumnType type = as_words ? ColumnType::kInt : rows.schema().columns[shown.index].type;
    view = *all;
    view.values = static_cast<const char*>(view.values) + rank * value_width(type);
    if (view.nulls != nullptr) view.nulls += rank;
  }
  return batch_;
}

// Each batch gets a dictionary of its own.
ColumnView RowWindow::copy_texts(OrderedRows& rows, std::span<const uint32_t> order, Shown& shown) {
  const ColumnView from = rows.column(shown.index).view();
  packed::gather_texts(from, rows.entries(shown.index), order, texts_);
  dictionary_.build(texts_, /*grouped=*/shown.index == rows.schema().key.front());
  const auto& lengths = dictionary_.lengths;
  *packed::renew(shown.offsets, lengths.size() + 1) = 0;
  std::inclusive_scan(lengths.begin(), lengths.end(), shown.offsets.begin() + 1);
  packed::copy_texts(dictionary_.entries,
                     packed::renew(shown.text, dictionary_.text_bytes + sizeof(packed::TextRef)));
  std::swap(shown.codes, dictionary_.codes);
  return {shown.codes.data(),
          from.nulls != nullptr ? gather<uint8_t>(from.nulls, order, shown.nulls) : nullptr,
          shown.offsets.data(), shown.text.data(), static_cast<uint32_t>(lengths.size())};
}

}  // namespace chunkwise::rows
