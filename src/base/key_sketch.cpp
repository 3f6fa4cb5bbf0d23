#include "base/key_sketch.h"

#include <algorithm>
#include <cstring>

#include "base/leading_hash.h"

namespace chunkwise {

size_t words_in_sketch(const Column& leading) {
  if (leading.is_hashed) return 1;
  // The start of a str might not be one.
  return is_word(leading.type) ? 2 : leading.type == ColumnType::kBytes ? 3 : 0;
}

void append_sketch(std::vector<uint32_t>& out, const Column& leading, const Field& field) {
  const size_t words = words_in_sketch(leading);
  out.resize(out.size() + words);
  uint32_t* const sketch = &out[out.size() - words];
  const auto* const text = std::get_if<std::string_view>(&field);
  if (leading.is_hashed) {
    *sketch =
        (text != nullptr ? leading_hash(*text) : leading_hash(std::get<int64_t>(field))) >> 32;
  } else if (text != nullptr) {
    text->copy(reinterpret_cast<char*>(sketch), words * sizeof *sketch);
  } else {
    std::memcpy(sketch, &std::get<int64_t>(field), sizeof(int64_t));
  }
}

void append_sketches(std::vector<uint32_t>& out, const Schema& schema, const RecordBatch& rows) {
  constexpr size_t kRowsPerSketch = 128;
  if (schema.key.empty()) return;
  const Column& column = schema.columns[schema.key.front()];
  if (words_in_sketch(column) == 0) return;
  const ColumnView leading = rows.columns[schema.key.front()].view();
  for (size_t first = 0; first < rows.size; first += kRowsPerSketch) {
    // Even steps could keep time with a pattern in the rows.
    const auto noise = static_cast<uint64_t>(leading_hash(int64_t(out.size() + rows.size)));
    const size_t row = first + noise % std::min(kRowsPerSketch, rows.size - first);
    append_sketch(out, column, leading.field(column.type, row));
  }
}

Key key_of_sketch(const Column& leading, std::span<const uint32_t> sketch, int64_t distance) {
  Key key;
  if (leading.is_hashed) {
    append_key_field(key.bytes, {}, static_cast<int64_t>(uint64_t{sketch[0]} << 32));
  } else if (is_word(leading.type)) {
    const uint64_t word = uint64_t{sketch[1]} << 32 | sketch[0];
    append_key_field(key.bytes, leading, static_cast<int64_t>(word + distance));
  } else {
    const std::string_view start(reinterpret_cast<const char*>(sketch.data()), sketch.size_bytes());
    append_key_field(key.bytes, leading, start.substr(0, start.find_last_not_of('\0') + 1));
  }
  return key;
}

}  // namespace chunkwise
