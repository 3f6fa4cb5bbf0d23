// A batch's bytes are each column's size and then its bytes (packed_columns.h), and a little slack.
#include "base/packed_rows.h"

#include <algorithm>
#include <numeric>

#include "base/decimal_word.h"
#include "base/error.h"
#include "base/optimisation.h"
#include "base/packed_columns.h"

namespace chunkwise {
namespace {

using packed::require;

// Unpacked, and without its texts.
uint64_t width_of_row(const Schema& schema) {
  uint64_t width = 0;
  for (const Column& column : schema.columns) {
    width += value_width(column.type);
  }
  return width;
}

template <class To, class From>
std::span<const To> gather(const From* values, std::span<const uint32_t> rows,
                           packed::Unset<To>& room) {
  std::ranges::transform(rows, packed::renew(room, rows.size()),
                         [values](uint32_t row) { return values[row]; });
  return room;
}

// Packs any rows of some columns.
class RowPacker {
 public:
  RowPacker(const Schema& schema, const ColumnSource& column_at, bool is_sorted, size_t rows)
      : schema_(schema), is_sorted_(is_sorted), entries_(schema.columns.size()) {
    // Sorted rows mostly stay where they are, and many unsorted ones are dealt before they leave.
    writer_.is_for_sending = !is_sorted && rows < kSortedBatchRows;
    for (ColumnIndex index = 0; index < schema.columns.size(); ++index) {
      columns_.push_back(&column_at(index));
    }
  }

  PackedRows pack(std::span<const uint32_t> rows) {
    if (rows.empty()) return {};
    uint32_t gaps = 0;
    for (uint32_t i = 0; i < rows.size(); ++i) {
      gaps |= rows[i] - rows[0] - i;
    }
    for (ColumnIndex index = 0; index < columns_.size(); ++index) {
      add(index, rows, /*are_adjacent=*/gaps == 0);
    }
    PackedRows batch = writer_.finish();
    if (!schema_.key.empty() && columns_[schema_.key.back()]->type == ColumnType::kInt) {
      const void* const values = columns_[schema_.key.back()]->values.data();
      batch.start = static_cast<const int64_t*>(values)[rows.front()];
    }
    return batch;
  }

 private:
  void add(ColumnIndex index, std::span<const uint32_t> rows, bool are_adjacent) {
    const ColumnData& column = *columns_[index];
    const ColumnView view = column.view();
    const auto nulls = gather(view.nulls, column.nullable ? rows : rows.first(0), nulls_);
    // Its maker has left Decimals as their words.
    if (column.type == ColumnType::kInt && schema_.columns[index].type == ColumnType::kDecimal) {
      return writer_.add_decimals(gather(static_cast<const uint64_t*>(view.values), rows, words_),
                                  nulls);
    }
    if (column.type == ColumnType::kDecimal && gather_decimals(view, rows)) {
      return writer_.add_decimals(words_, nulls);
    }
    if (is_text(column.type) && are_adjacent && keeps_dictionary(column, rows)) {
      return writer_.add_coded(column.type, view, rows.size());
    }
    if (column.type == ColumnType::kBool) {
      gather(static_cast<const uint8_t*>(view.values), rows, words_);
    } else if (!is_text(column.type)) {
      const auto* const words = static_cast<const uint64_t*>(view.values);
      if (are_adjacent)
        return writer_.add_words(column.type, {words + rows[0], rows.size()}, nulls);
      gather(words, rows, words_);
    } else {
      if (entries_[index].empty()) packed::refer_to_entries(view, entries_[index]);
      packed::gather_texts(view, entries_[index], rows, texts_);
      return writer_.add_texts(column.type, texts_, nulls,
                               is_sorted_ && index == schema_.key.front());
    }
    writer_.add_words(column.type, words_, nulls);
  }

  // False unless each has a word.
  bool gather_decimals(const ColumnView& view, std::span<const uint32_t> rows) {
    uint64_t* out = packed::renew(words_, rows.size());
    // A None takes its neighbour's, which packs well.
    int64_t word = decimal_word(0, 0);
    for (const uint32_t row : rows) {
      if (view.nulls == nullptr || view.nulls[row] == 0) {
        word = parse_plain_decimal(view.entry(static_cast<const uint32_t*>(view.values)[row]));
      }
      if (word == 0) return false;
      *out++ = word;
    }
    return CW_OPTIMISE("rows_with_decimal_words");
  }

  // Whoever deals the rows will find the repeats in it.
  bool keeps_dictionary(const ColumnData& column, std::span<const uint32_t> rows) const {
    return !is_sorted_ && !writer_.is_for_sending && column.offsets.size() <= rows.size() + 1 &&
           column.values.size() == rows.size() * sizeof(uint32_t);
  }

  const Schema& schema_;
  const bool is_sorted_;
  std::vector<const ColumnData*> columns_;
  std::vector<packed::Unset<packed::TextRef>> entries_;  // By column.
  packed::BatchWriter writer_;
  packed::Unset<uint8_t> nulls_;
  packed::Unset<uint64_t> words_;
  packed::Unset<packed::TextRef> texts_;
};

}  // namespace

std::vector<PackedRows> pack_evenly(const Schema& schema, const ColumnSource& column_at,
                                    std::span<const uint32_t> order, size_t count,
                                    const ColumnBatch* sorted) {
  RowPacker packer(schema, column_at, sorted != nullptr, order.size());
  std::vector<PackedRows> batches;
  for (size_t i = 1, begin = 0; i <= count; begin = order.size() * i++ / count) {
    const auto rows = order.subspan(begin, order.size() * i / count - begin);
    PackedRows& batch = batches.emplace_back(packer.pack(rows));
    if (sorted == nullptr || rows.empty()) continue;
    Key last;
    append_key(batch.within.begin.bytes, schema, *sorted, rows.front());
    append_key(last.bytes, schema, *sorted, rows.back());
    batch.within.end = last.successor();
    batch.is_sorted = true;
  }
  return batches;
}

std::vector<PackedRows> pack_evenly(const Schema& schema, const RecordBatch& rows, size_t count,
                                    bool is_sorted) {
  CW_CHECK(std::ranges::equal(rows.columns, schema.all_columns(), {}, &ColumnData::index));
  std::vector<uint32_t> all(rows.size);
  std::iota(all.begin(), all.end(), 0);
  const auto column_at = [&](ColumnIndex index) -> const ColumnData& {
    const ColumnData& column = rows.columns[index];
    CW_CHECK(column.values.size() == rows.size * value_width(column.type));
    return column;
  };
  const ColumnBatch view = rows.view(schema);
  return pack_evenly(schema, column_at, all, count, is_sorted ? &view : nullptr);
}

uint32_t count_rows(const Schema& schema, std::span<const PackedView> batches) {
  const uint64_t width = width_of_row(schema);
  uint64_t rows = 0;
  for (const PackedView& batch : batches) {
    require(batch.size < UINT32_MAX - rows && batch.size * width <= batch.plain_bytes);
    rows += batch.size;
  }
  return rows;
}

void unpack_column(ColumnData& column, const Schema& schema, ColumnIndex index,
                   std::span<const PackedView> batches) {
  column.clear();
  column.index = index;
  column.type = schema.columns[index].type;
  column.nullable = schema.columns[index].nullable;
  column.values.reserve(count_rows(schema, batches) * value_width(column.type));
  if (is_text(column.type) && batches.size() > 1) {
    uint64_t most_text_bytes = 0;
    for (const PackedView& batch : batches) {
      most_text_bytes += batch.plain_bytes - batch.size * width_of_row(schema);
    }
    const auto has_text = [](const Column& each) { return is_text(each.type); };
    column.text.reserve(most_text_bytes / std::ranges::count_if(schema.columns, has_text));
  }
  for (const PackedView& batch : batches) {
    if (batch.size == 0) continue;
    const size_t first = column.values.size();
    packed::append_column(column, packed::bytes_of_column(batch, index), batch.size,
                          batch.plain_bytes);
    if (batch.moved_by == 0 || batch.moved_column != index) continue;
    require(column.type == ColumnType::kInt);
    const std::span numbers(reinterpret_cast<uint64_t*>(column.values.data() + first), batch.size);
    for (const uint64_t distance = batch.moved_by; uint64_t& number : numbers) {
      number += distance;
    }
  }
}

Key with_moved_end(Key key, int64_t distance, size_t spare) {
  if (key.bytes.size() < kIntKeyBytes + spare) return key;
  const size_t stem = key.bytes.size() - kIntKeyBytes - spare;
  const uint64_t last = read_key_int(std::string_view(key.bytes).substr(stem));
  Bytes moved;
  append_key_field(moved, {}, static_cast<int64_t>(last + distance));
  key.bytes.replace(stem, kIntKeyBytes, moved);
  return key;
}

PackedRows PackedRows::of(const Schema& schema, const RecordBatch& rows) {
  return std::move(pack_evenly(schema, rows, 1, /*is_sorted=*/false).front());
}

RecordBatch PackedRows::unpack(const Schema& schema) const {
  const std::array batches = {view()};
  RecordBatch rows{size, std::vector<ColumnData>(schema.columns.size())};
  for (ColumnIndex index = 0; index < rows.columns.size(); ++index) {
    unpack_column(rows.columns[index], schema, index, batches);
  }
  return rows;
}

void PackedRows::move_positions(const Schema& schema, ColumnIndex position, int64_t distance) {
  moved_column = position;
  moved_by = distance;
  if (distance == 0 || std::ranges::count(schema.key, position) == 0) return;
  const bool is_last = position == schema.key.back();
  if (is_last) start = static_cast<int64_t>(static_cast<uint64_t>(start) + distance);
  // A bucket's ends are values of the leading key alone, unless it has just one.
  const bool has_positions = is_sorted || may_straddle(schema, within.begin);
  if (!has_positions && position != schema.key.front()) return;
  const bool moves = has_positions && is_last && within.end;
  is_sorted = is_sorted && moves;
  within = moves ? KeyInterval{with_moved_end(std::move(within.begin), distance),
                               with_moved_end(std::move(*within.end), distance, 1)}
                 : KeyInterval();
}

}  // namespace chunkwise
