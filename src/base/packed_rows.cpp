// A column is its None flags if it may have any, its values, and for text the number of entries,
// their lengths and their bytes. Each of those arrays is a Head and then its numbers.
#include "base/packed_rows.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <numeric>
#include <utility>

#include "base/error.h"
#include "base/vector_clones.h"

namespace chunkwise {
namespace {

constexpr size_t kRowsPerSampledRow = 1024;
constexpr size_t kRowsPerFirstSampledRow = 128;
constexpr size_t kFirstSampledRows = 32;
// Numbers are written and read a word at a time, and so past the last one's end.
constexpr size_t kSlack = sizeof(uint64_t);

// Number i is `base` + i * `step` + the `width` bytes at its place.
struct [[gnu::packed]] Head {
  uint64_t base = 0;
  uint8_t step = 0;
  uint8_t width = 0;
};

void require(bool sound) {
  if (!sound) throw Error(ErrorCode::kInvalidInput, "a run's rows do not fit its schema");
}

template <class T>
[[gnu::always_inline]] inline Head head_for(const T* values, size_t count) {
  if (count == 0) return {};
  T least = values[0];
  T greatest = least;
  uint64_t strays = 0;
  for (size_t i = 0; i < count; ++i) {
    least = std::min(least, values[i]);
    greatest = std::max(greatest, values[i]);
    strays |= static_cast<uint64_t>(values[i]) - static_cast<uint64_t>(values[0]) - i;
  }
  if (strays == 0) return {static_cast<uint64_t>(values[0]), 1};
  const uint64_t range = static_cast<uint64_t>(greatest) - static_cast<uint64_t>(least);
  return {static_cast<uint64_t>(least), 0, static_cast<uint8_t>((std::bit_width(range) + 7) / 8)};
}

CW_VECTOR_CLONES void find_head(const void* values, size_t count, size_t size, Head* head) {
  *head = size == sizeof(int64_t)    ? head_for(static_cast<const int64_t*>(values), count)
          : size == sizeof(uint32_t) ? head_for(static_cast<const uint32_t*>(values), count)
                                     : head_for(static_cast<const uint8_t*>(values), count);
}

// Calls `visit` with a number of the type that has this size.
template <class Visit>
void with_size(size_t size, const Visit& visit) {
  size == sizeof(uint64_t)   ? visit(uint64_t{})
  : size == sizeof(uint32_t) ? visit(uint32_t{})
                             : visit(uint8_t{});
}

class Packer {
 public:
  explicit Packer(size_t rows) : rows_(rows) {}

  void add(const ColumnData& column) {
    CW_CHECK(column.values.size() == rows_ * value_width(column.type));
    if (column.nullable) add_numbers(column.nulls.data(), rows_, 1);
    add_numbers(column.values.data(), rows_, value_width(column.type));
    if (!is_text(column.type)) return;
    const ColumnView view = column.view();
    std::vector<uint32_t>& lengths = arrays_.emplace_back(1 + view.dictionary_size);
    lengths.back() = view.dictionary_size;
    for (uint32_t code = 0; code < view.dictionary_size; ++code) {
      lengths[code] = view.offsets[code + 1] - view.offsets[code];
    }
    add_numbers(&lengths.back(), 1, sizeof(uint32_t));
    add_numbers(lengths.data(), view.dictionary_size, sizeof(uint32_t));
    if (view.dictionary_size == 0) return;
    const size_t length = column.offsets.back() - column.offsets.front();
    parts_.back().text = {view.text + view.offsets[0], length};
    bytes_ += length;
  }

  Bytes finish() const {
    Bytes bytes(bytes_, '\0');
    char* out = bytes.data();
    for (const Part& part : parts_) {
      std::memcpy(out, &part.head, sizeof(Head));
      out += sizeof(Head);
      with_size(part.size,
                [&]<class T>(T) { write(out, static_cast<const T*>(part.values), part); });
      out += part.count * part.head.width;
      out += part.text.copy(out, part.text.size());
    }
    return bytes;
  }

 private:
  struct Part {
    Head head;
    const void* values = nullptr;
    size_t count = 0;
    size_t size = 0;
    std::string_view text;  // It follows them.
  };

  void add_numbers(const void* values, size_t count, size_t size) {
    Head head;
    find_head(values, count, size, &head);
    parts_.push_back({head, values, count, size});
    bytes_ += sizeof(Head) + count * head.width;
  }

  template <class T>
  static void write(char* out, const T* values, const Part& part) {
    const size_t width = part.head.width;
    const uint64_t base = part.head.base;
    for (size_t i = 0, count = width == 0 ? 0 : part.count; i < count; ++i) {
      const uint64_t distance = values[i] - base;
      std::memcpy(out + i * width, &distance, sizeof distance);
    }
  }

  size_t rows_;
  size_t bytes_ = kSlack;
  std::vector<Part> parts_;
  std::vector<std::vector<uint32_t>> arrays_;
};

class Unpacker {
 public:
  // The columns may take up to `room` bytes.
  Unpacker(std::string_view bytes, uint64_t rows, uint64_t room)
      : rest_(bytes), rows_(rows), room_(room) {
    require(bytes.size() >= kSlack && rows <= UINT32_MAX);
    rest_.remove_suffix(kSlack);
  }

  RecordBatch read(const Schema& schema, std::span<const ColumnIndex> columns) {
    RecordBatch batch = RecordBatch::with_columns(schema, columns);
    batch.size = rows_;
    for (ColumnData& column : batch.columns) {
      if (column.nullable) read_into(column.nulls, 1);
      read_into(column.values, value_width(column.type));
      if (is_text(column.type)) read_entries(column);
      require(column.has_sound_buffers(rows_));
    }
    require(rest_.empty());
    return batch;
  }

  // Where the Head of a column's values lies.
  const char* find_values(const Schema& schema, std::span<const ColumnIndex> columns,
                          ColumnIndex wanted) {
    for (const ColumnIndex index : columns) {
      const Column& column = schema.columns[index];
      if (column.nullable) take_numbers(rows_);
      const char* const head = take_numbers(rows_).second - sizeof(Head);
      if (index == wanted) return head;
      ColumnData skipped;
      if (is_text(column.type)) read_entries(skipped);
    }
    return nullptr;
  }

 private:
  const char* take(size_t bytes) {
    require(bytes <= rest_.size());
    return std::exchange(rest_, rest_.substr(bytes)).data();
  }

  void spend(uint64_t bytes) {
    require(bytes <= room_);
    room_ -= bytes;
  }

  std::pair<Head, const char*> take_numbers(size_t count) {
    Head head;
    std::memcpy(&head, take(sizeof head), sizeof head);
    require(head.width <= sizeof(uint64_t));
    return {head, take(count * head.width)};
  }

  template <class T>
  void read_numbers(T* __restrict out, size_t count) {
    const auto [head, data] = take_numbers(count);
    const uint64_t base = head.base;
    const size_t width = head.width;
    if (width == 0) {
      for (size_t i = 0, step = head.step; i < count; ++i) {
        out[i] = static_cast<T>(base + i * step);
      }
      return;
    }
    const uint64_t mask = UINT64_MAX >> 8 * (sizeof(uint64_t) - width);
#pragma unroll 4
    for (size_t i = 0; i < count; ++i) {
      uint64_t word = 0;
      std::memcpy(&word, data + i * width, sizeof word);
      out[i] = static_cast<T>(base + (word & mask));
    }
  }

  void read_into(Bytes& out, size_t size) {
    spend(rows_ * size);
    out.resize(rows_ * size);
    with_size(size, [&]<class T>(T) { read_numbers(reinterpret_cast<T*>(out.data()), rows_); });
  }

  void read_entries(ColumnData& column) {
    uint32_t entries = 0;
    read_numbers(&entries, 1);
    spend(uint64_t{entries} * sizeof(uint32_t));
    column.offsets.resize(size_t{entries} + 1);
    read_numbers(column.offsets.data() + 1, entries);
    uint64_t length = 0;
    for (uint32_t& offset : column.offsets) {
      offset = length += offset;
    }
    require(length <= UINT32_MAX);
    column.text.assign(take(length), length);
  }

  std::string_view rest_;
  uint64_t rows_;
  uint64_t room_;
};

Bytes pack(const RecordBatch& rows) {
  Packer packer(rows.size);
  for (const ColumnData& column : rows.columns) {
    packer.add(column);
  }
  return packer.finish();
}

RecordBatch sample_of(const Schema& schema, const RecordBatch& rows) {
  const auto one_in = [&](size_t step) { return (rows.size + step - 1) / step; };
  const size_t count = std::max(one_in(kRowsPerSampledRow),
                                std::min(one_in(kRowsPerFirstSampledRow), kFirstSampledRows));
  std::vector<uint32_t> chosen;
  // Even steps could keep time with a pattern in the rows.
  for (uint64_t i = 0, noise = rows.size; i < count; ++i) {
    noise = noise * 6364136223846793005 + 1442695040888963407;
    chosen.push_back((i * rows.size + (noise >> 32) % rows.size) / count);
  }
  RecordBatch sampled = RecordBatch::with_columns(schema, schema.key);
  sampled.size = count;
  for (ColumnData& column : sampled.columns) {
    column.append(rows.columns[column.index].view(), chosen);
  }
  return sampled;
}

void add_to_base(Bytes& bytes, const char* place, uint64_t distance) {
  if (place == nullptr) return;
  Head head;
  std::memcpy(&head, place, sizeof head);
  head.base += distance;
  std::memcpy(bytes.data() + (place - bytes.data()), &head, sizeof head);
}

}  // namespace

PackedRows PackedRows::of(const Schema& schema, const RecordBatch& rows, bool with_sample) {
  CW_CHECK(std::ranges::equal(rows.columns, schema.all_columns(), {}, &ColumnData::index));
  PackedRows packed{rows.size, rows.byte_size(), pack(rows)};
  if (rows.size == 0 || schema.key.empty()) return packed;
  if (const ColumnData& last = rows.columns[schema.key.back()]; last.type == ColumnType::kInt) {
    std::memcpy(&packed.start, last.values.data(), sizeof packed.start);
  }
  if (!with_sample) return packed;
  const RecordBatch sampled = sample_of(schema, rows);
  packed.sampled = sampled.size;
  packed.sample = pack(sampled);
  return packed;
}

RecordBatch PackedRows::unpack(const Schema& schema) const {
  return Unpacker(bytes, size, plain_bytes).read(schema, schema.all_columns());
}

RecordBatch PackedRows::unpack_sample(const Schema& schema) const {
  if (sampled == 0) return RecordBatch::with_columns(schema, schema.key);
  require(sampled <= size);
  return Unpacker(sample, sampled, 2 * plain_bytes).read(schema, schema.key);
}

void PackedRows::move_positions(const Schema& schema, ColumnIndex position, int64_t distance) {
  const auto move = [&](Bytes& buffer, uint64_t rows, std::span<const ColumnIndex> columns) {
    if (buffer.empty()) return;
    add_to_base(buffer,
                Unpacker(buffer, rows, 2 * plain_bytes).find_values(schema, columns, position),
                distance);
  };
  move(bytes, size, schema.all_columns());
  move(sample, sampled, schema.key);
  if (position == schema.key.back())
    start = static_cast<int64_t>(static_cast<uint64_t>(start) + distance);
}

}  // namespace chunkwise
