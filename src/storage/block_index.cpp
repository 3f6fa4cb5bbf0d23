#include "storage/block_index.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace chunkwise {

void BlockIndex::open(const Segment& segment, size_t block) {
  if (segment_ == &segment && number_ == block) return;
  segment_ = &segment;
  number_ = block;
  key_columns_.clear();
}

void BlockIndex::load_columns() {
  const Schema& schema = segment_->label().schema;
  const auto parts = [&](size_t column) {
    return ColumnParts(segment_->column_bytes(number_, column).data(), block().columns[column],
                       size());
  };
  epochs_ = parts(schema.columns.size()).values;
  marks_ = parts(schema.columns.size() + 1).values;
  std::vector<KeyColumn> columns = std::exchange(key_columns_, {});  // A failure leaves none.
  for (const ColumnIndex index : schema.key) {
    columns.push_back({&schema.columns[index], parts(index)});
  }
  key_columns_ = std::move(columns);
}

Field BlockIndex::KeyColumn::field(size_t row) const {
  const int64_t value = parts.values[row];
  if (is_text(column->type)) {
    return std::string_view(parts.text + parts.offsets[value],
                            parts.text + parts.offsets[value + 1]);
  }
  if (column->type == ColumnType::kFloat) return std::bit_cast<double>(value);
  if (column->type == ColumnType::kBool) return value != 0;
  return value;
}

int BlockIndex::compare(size_t row, std::string_view key) {
  load();
  for (const KeyColumn& part : key_columns_) {
    const ColumnType type = part.column->type;
    if ((type == ColumnType::kInt || type == ColumnType::kTimestamp) &&
        key.size() >= kIntKeyBytes) {
      const int64_t mine = part.parts.values[row];
      const int64_t theirs = read_key_int(key);
      if (mine != theirs) return mine < theirs ? -1 : 1;
      key.remove_prefix(kIntKeyBytes);
      continue;
    }
    buffer_.clear();
    append_key_field(buffer_, *part.column, part.field(row));
    if (const int order = buffer_.compare(key.substr(0, buffer_.size()))) return order;
    key.remove_prefix(buffer_.size());
  }
  return key.empty() ? 0 : -1;
}

uint32_t BlockIndex::lower_bound(uint32_t begin, uint32_t end, std::string_view key) {
  while (begin < end) {
    const uint32_t middle = begin + (end - begin) / 2;
    if (compare(middle, key) < 0) {
      begin = middle + 1;
    } else {
      end = middle;
    }
  }
  return begin;
}

uint32_t BlockIndex::gallop(uint32_t begin, uint32_t end, std::string_view key) {
  uint32_t step = 1;
  while (step <= end - begin && compare(begin + step - 1, key) < 0) {
    begin += step;
    step *= 4;
  }
  return lower_bound(begin, std::min(end, begin + step - 1), key);
}

void BlockIndex::read_key(size_t row, Bytes& key) {
  load();
  key.clear();
  for (const KeyColumn& part : key_columns_) {
    append_key_field(key, *part.column, part.field(row));
  }
}

}  // namespace chunkwise
