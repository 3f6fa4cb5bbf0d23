#include "rows/ordered_rows.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "rows/group_order.h"
#include "rows/sort.h"

namespace chunkwise::rows {
namespace {

template <class T>
const T* gather(const void* array, std::span<const uint32_t> rows, packed::Unset<uint64_t>& room) {
  T* __restrict const out =
      reinterpret_cast<T*>(packed::renew(room, rows.size() * sizeof(T) / sizeof(uint64_t) + 1));
  for (size_t i = 0; i < rows.size(); ++i) {
    out[i] = static_cast<const T*>(array)[rows[i]];
  }
  return out;
}

}  // namespace

OrderedRows::OrderedRows(Schema schema)
    : schema_(std::move(schema)),
      columns_(schema_.columns.size()),
      decimals_(columns_.size()),
      entries_(columns_.size()),
      ranked_(columns_.size()) {}

void OrderedRows::open(std::vector<PackedView> batches, bool sorted) {
  thread_local uint64_t last_id = 0;
  id_ = ++last_id;
  batches_ = std::move(batches);
  size_ = count_rows(schema_, batches_);
  is_unpacked_.assign(columns_.size(), false);
  std::ranges::for_each(entries_, [](auto& entries) { entries.clear(); });
  std::ranges::for_each(decimals_, &ColumnData::clear);
  keys_.columns.clear();
  order_.clear();
  if (sorted) return;
  const ColumnIndex index = schema_.key.front();
  if (is_text(schema_.columns[index].type)) merge_entries(index);
  order_ = (are_grouped_best(schema_, keys()) ? group_order : key_order)(schema_, keys());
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
  dictionary_.copy_texts(spare_text_.data());
  column.text.assign(spare_text_, 0, dictionary_.text_bytes);
  entries_[index].clear();
}

const ColumnData& OrderedRows::column(ColumnIndex index) {
  ColumnData& column = columns_[index];
  if (is_unpacked_[index]) return column;
  unpack_column(column, schema_, index, batches_);
  is_unpacked_[index] = true;
  return column;
}

const ColumnData* OrderedRows::decimal_words(ColumnIndex index) {
  ColumnData& words = decimals_[index];
  if (!words.values.empty()) return &words;
  if (!packed::has_decimal_words(schema_, index, batches_)) return nullptr;
  packed::unpack_decimals(words, schema_, index, batches_);
  return &words;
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
std::optional<ColumnView> OrderedRows::ranked(ColumnIndex index, bool as_words) {
  Ranked& own = ranked_[index][as_words ? 1 : 0];
  if (own.id == id_) return own.view;
  const bool has_texts = !as_words && is_text(schema_.columns[index].type);
  const bool stays = order_.empty() || has_texts || is_unpacked_[index];
  if (!as_words && !stays) unpack_column(spare_, schema_, index, batches_);
  const ColumnData& from = as_words ? *decimal_words(index) : stays ? column(index) : spare_;
  const bool is_too_many = has_texts && !order_.empty() && !has_few_texts(index);
  own.id = id_;
  if (is_too_many) return own.view = std::nullopt;
  ColumnView view = from.view();
  view.dictionary_id = has_texts ? id_ : 0;
  view.decimal_words = as_words;
  if (order_.empty()) return own.view = view;
  if (from.nullable) view.nulls = gather<uint8_t>(view.nulls, order_, own.nulls);
  if (from.type == ColumnType::kBool) {
    view.values = gather<uint8_t>(view.values, order_, own.values);
  } else if (has_texts) {
    view.values = gather<uint32_t>(view.values, order_, own.values);
  } else {
    view.values = gather<uint64_t>(view.values, order_, own.values);
  }
  return own.view = view;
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
  if (order_.empty()) {
    order_.resize(size_);
    std::iota(order_.begin(), order_.end(), 0);
  }
  const auto column_at = [this](ColumnIndex index) -> const ColumnData& {
    const bool is_key = std::ranges::count(schema_.key, index) > 0;
    const ColumnData* const words = is_key ? nullptr : decimal_words(index);
    return words != nullptr ? *words : column(index);
  };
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
    const bool may_have_words =
        allows_decimal_words_ && std::ranges::count(rows.schema().key, shown.index) == 0;
    const bool as_words = may_have_words && rows.decimal_words(shown.index) != nullptr;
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
  dictionary_.copy_texts(
      packed::renew(shown.text, dictionary_.text_bytes + sizeof(packed::TextRef)));
  std::swap(shown.codes, dictionary_.codes);
  return {shown.codes.data(),
          from.nulls != nullptr ? gather<uint8_t>(from.nulls, order, shown.nulls) : nullptr,
          shown.offsets.data(), shown.text.data(), static_cast<uint32_t>(lengths.size())};
}

}  // namespace chunkwise::rows
