#include "base/packed_rows.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "base/optimisation.h"
#include "base/packed_columns.h"
#include "base/vector_clones.h"

namespace chunkwise {
namespace packed {
namespace {

constexpr size_t kRowsPerSampledRow = 1024;
constexpr size_t kRowsPerFirstSampledRow = 128;
constexpr size_t kFirstSampledRows = 32;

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
  if (strays == 0) return {.base = static_cast<uint64_t>(values[0]), .step = 1};
  const auto base = static_cast<uint64_t>(least);
  return {base, static_cast<uint64_t>(greatest) - base};
}

CW_VECTOR_CLONES void find_head(const void* values, size_t count, size_t size, Head* head) {
  *head = size == sizeof(int64_t)    ? head_for(static_cast<const int64_t*>(values), count)
          : size == sizeof(uint32_t) ? head_for(static_cast<const uint32_t*>(values), count)
                                     : head_for(static_cast<const uint8_t*>(values), count);
}

CW_VECTOR_CLONES bool are_within(const uint32_t* codes, size_t count, uint32_t first,
                                 uint32_t entries) {
  uint32_t beyond = 0;
  for (size_t i = 0; i < count; ++i) {
    beyond |= codes[i] - first >= entries ? 1 : 0;
  }
  return beyond == 0;
}

// False unless each has the very bits that float_of_cents() gives back.
CW_VECTOR_CLONES bool to_cents(const double* floats, size_t count, int64_t* __restrict cents) {
  // Adding this leaves the nearest integer in a float's low bits.
  constexpr double kShift = 0x1.8p52;
  uint64_t differences = 0;
  for (size_t i = 0; i < count; ++i) {
    const int64_t whole = static_cast<int32_t>(std::bit_cast<uint64_t>(floats[i] * 100 + kShift));
    differences |= float_of_cents(cents[i] = whole) ^ std::bit_cast<uint64_t>(floats[i]);
  }
  return differences == 0;
}

CW_VECTOR_CLONES void from_cents(uint64_t* numbers, size_t count) {
  for (size_t i = 0; i < count; ++i) {
    numbers[i] = float_of_cents(numbers[i]);
  }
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
  Packer(const Schema& schema, const RecordBatch& rows) {
    for (const ColumnData& column : rows.columns) {
      add(column, rows.size, std::ranges::count(schema.key, column.index) > 0);
    }
  }

  Bytes finish() const {
    Bytes bytes(bytes_, '\0');
    char* out = bytes.data();
    for (const Part& part : parts_) {
      if (part.text) put(out, TextHead{uint32_t(part.count), uint32_t(part.text->size())});
      put(out, part.head);
      with_size(part.size,
                [&]<class T>(T) { write(out, static_cast<const T*>(part.values), part); });
      out += part.count * part.head.width();
      if (part.text) out += part.text->copy(out, part.text->size());
    }
    return bytes;
  }

 private:
  struct Part {
    Head head;
    const void* values = nullptr;
    size_t count = 0;
    size_t size = 0;
    std::optional<std::string_view> text;  // If they are its entries' lengths.
  };

  void add(const ColumnData& column, size_t rows, bool in_key) {
    CW_CHECK(column.values.size() == rows * value_width(column.type));
    if (column.nullable) add_numbers(column.nulls.data(), rows, 1);
    if (column.type == ColumnType::kFloat && !in_key && add_cents(column, rows)) return;
    add_numbers(column.values.data(), rows, value_width(column.type));
    if (!is_text(column.type)) return;
    const ColumnView view = column.view();
    std::vector<uint32_t>& lengths = arrays_.emplace_back(view.dictionary_size);
    for (size_t code = 0; code < lengths.size(); ++code) {
      lengths[code] = view.offsets[code + 1] - view.offsets[code];
    }
    add_numbers(lengths.data(), lengths.size(), sizeof(uint32_t));
    std::string_view& text = parts_.back().text.emplace();
    if (!lengths.empty()) text = {view.text + view.offsets[0], view.text + column.offsets.back()};
    bytes_ += sizeof(TextHead) + text.size();
  }

  bool add_cents(const ColumnData& column, size_t rows) {
    constexpr size_t kTrialRows = 8;
    const auto* const floats = reinterpret_cast<const double*>(column.values.data());
    std::vector<int64_t>& cents = cents_.emplace_back(std::min(rows, kTrialRows));
    if (!to_cents(floats, cents.size(), cents.data())) return false;
    cents.resize(rows);
    if (!to_cents(floats, rows, cents.data()) || !CW_OPTIMISE("floats_in_cents")) return false;
    add_numbers(cents.data(), rows, sizeof(int64_t));
    parts_.back().head.in_cents = 1;
    return true;
  }

  void add_numbers(const void* values, size_t count, size_t size) {
    Head head;
    find_head(values, count, size, &head);
    parts_.push_back({head, values, count, size});
    bytes_ += sizeof(Head) + count * head.width();
  }

  template <class T>
  static void write(char* out, const T* values, const Part& part) {
    const size_t width = part.head.width();
    const uint64_t base = part.head.base;
#pragma unroll 4
    for (size_t i = 0, count = width == 0 ? 0 : part.count; i < count; ++i) {
      put_distance(out + i * width, values[i] - base);
    }
  }

  size_t bytes_ = kSlack;
  std::vector<Part> parts_;
  std::vector<std::vector<uint32_t>> arrays_;
  std::vector<std::vector<int64_t>> cents_;
};

class Parser {
 public:
  // Unpacked, the columns may take up to `room` bytes.
  Parser(std::string_view bytes, uint64_t rows, uint64_t room)
      : rest_(bytes), rows_(rows), room_(room) {
    require(bytes.size() >= kSlack && rows <= UINT32_MAX);
    rest_.remove_suffix(kSlack);
  }

  Column next(const chunkwise::Column& kind) {
    Column column;
    if (kind.nullable) column.nulls = take_numbers(rows_, 1);
    column.values = take_numbers(rows_, value_width(kind.type));
    if (!is_text(kind.type)) return column;
    const auto text = take_head<TextHead>();
    column.lengths = take_numbers(text.entries, sizeof(uint32_t));
    column.text = {take(text.bytes), text.bytes};
    return column;
  }

  void finish() const { require(rest_.empty()); }

 private:
  const char* take(size_t bytes) {
    require(bytes <= rest_.size());
    return std::exchange(rest_, rest_.substr(bytes)).data();
  }

  template <class T>
  T take_head() {
    T head;
    std::memcpy(&head, take(sizeof head), sizeof head);
    return head;
  }

  Numbers take_numbers(size_t count, size_t size) {
    const auto head = take_head<Head>();
    require(count * size <= room_ && (head.step == 0 || head.span == 0));
    room_ -= count * size;
    return {head, take(count * head.width()), count};
  }

  std::string_view rest_;
  uint64_t rows_;
  uint64_t room_;
};

std::vector<Column> sampled_columns(const Schema& schema, const PackedRows& rows) {
  require(rows.sampled <= rows.size);
  Parser parser(rows.sample, rows.sampled, 2 * rows.plain_bytes);
  std::vector<Column> columns(schema.columns.size());
  for (const ColumnIndex index : schema.key) {
    columns[index] = parser.next(schema.columns[index]);
  }
  parser.finish();
  return columns;
}

void join_texts(ColumnData& column, std::span<const std::vector<Column>> batches) {
  uint64_t entries = 0;
  column.text.clear();
  for (const std::vector<Column>& batch : batches) {
    entries += batch[column.index].lengths.count;
    column.text += batch[column.index].text;
  }
  require(entries < UINT32_MAX && column.text.size() <= UINT32_MAX);
  column.offsets.resize(entries + 1);
  column.offsets[0] = 0;
  auto* codes = reinterpret_cast<uint32_t*>(column.values.data());
  for (uint32_t first = 0; const std::vector<Column>& batch : batches) {
    const Column& from = batch[column.index];
    from.read_codes(std::exchange(codes, codes + from.values.count), first);
    from.read_offsets(column.offsets.data() + first + 1, column.offsets[first]);
    first += from.lengths.count;
  }
}

void join_columns(RecordBatch& rows, std::span<const std::vector<Column>> batches) {
  require(rows.size <= UINT32_MAX);
  for (ColumnData& column : rows.columns) {
    const auto join = [&]<class T>(T, Bytes& bytes, Numbers Column::* array) {
      for (T* out = reinterpret_cast<T*>(bytes.data()); const auto& batch : batches) {
        const Numbers& numbers = batch[column.index].*array;
        numbers.read(out);
        if constexpr (std::is_same_v<T, uint64_t>) {
          if (numbers.head.in_cents != 0) from_cents(out, numbers.count);
        }
        out += numbers.count;
      }
    };
    column.values.resize(rows.size * value_width(column.type));
    column.nulls.resize(column.nullable ? rows.size : 0);
    join(uint8_t{}, column.nulls, &Column::nulls);
    if (is_text(column.type)) {
      join_texts(column, batches);
    } else {
      with_size(value_width(column.type), [&](auto t) { join(t, column.values, &Column::values); });
    }
    const bool has_flags = column.nullable || column.type == ColumnType::kBool;
    require(!has_flags || column.has_sound_buffers(rows.size));
  }
}

std::vector<uint32_t> rows_to_sample(size_t rows) {
  const auto one_in = [&](size_t step) { return (rows + step - 1) / step; };
  const size_t count = std::max(one_in(kRowsPerSampledRow),
                                std::min(one_in(kRowsPerFirstSampledRow), kFirstSampledRows));
  std::vector<uint32_t> chosen;
  // Even steps could keep time with a pattern in the rows.
  for (uint64_t i = 0, noise = rows; i < count; ++i) {
    noise = noise * 6364136223846793005 + 1442695040888963407;
    chosen.push_back((i * rows + (noise >> 32) % rows) / count);
  }
  return chosen;
}

// Of a key's column, which has no Nones.
void pick(ColumnData& column, const Column& from, std::span<const uint32_t> rows) {
  std::vector<uint32_t> offsets(from.lengths.count + 1);
  from.read_offsets(offsets.data() + 1);
  for (const uint32_t row : rows) {
    const uint64_t number = from.values.at(row);
    if (is_text(column.type)) {
      require(number < from.lengths.count);
      column.append(from.text.substr(offsets[number], offsets[number + 1] - offsets[number]));
    } else {
      column.values.append(reinterpret_cast<const char*>(&number), value_width(column.type));
    }
  }
}

void add_to_base(Bytes& bytes, const Numbers& numbers, uint64_t distance) {
  if (numbers.data == nullptr) return;
  Head head = numbers.head;
  head.base += distance;
  std::memcpy(bytes.data() + (numbers.data - bytes.data()) - sizeof head, &head, sizeof head);
}

}  // namespace

void Column::read_codes(uint32_t* codes, uint32_t first_code) const {
  values.read(codes, first_code);
  require(are_within(codes, values.count, first_code, lengths.count));
}

void Column::read_offsets(uint32_t* ends, uint32_t start) const {
  uint64_t end = start;
  lengths.for_each(0, [&](size_t i, uint64_t length) { ends[i] = end += uint32_t(length); });
  require(end - start == text.size());
}

void prefetch(const PackedRows& rows) {
  constexpr size_t kLineBytes = 64;
  constexpr size_t kMostBytes = 64 << 10;
  for (size_t i = 0; rows.bytes.size() <= kMostBytes && i < rows.bytes.size(); i += kLineBytes) {
    __builtin_prefetch(rows.bytes.data() + i, 0, 2);
  }
}

std::vector<Column> columns_of(const Schema& schema, const PackedRows& rows) {
  Parser parser(rows.bytes, rows.size, rows.plain_bytes);
  std::vector<Column> columns;
  columns.reserve(schema.columns.size());
  for (const chunkwise::Column& column : schema.columns) {
    columns.push_back(parser.next(column));
  }
  parser.finish();
  return columns;
}

void describe(const Schema& schema, PackedRows& rows, bool with_sample) {
  if (rows.size == 0 || schema.key.empty()) return;
  const std::vector<Column> columns = columns_of(schema, rows);
  if (schema.columns[schema.key.back()].type == ColumnType::kInt) {
    rows.start = static_cast<int64_t>(columns[schema.key.back()].values.at(0));
  }
  if (!with_sample) return;
  const std::vector<uint32_t> chosen = rows_to_sample(rows.size);
  RecordBatch sample = RecordBatch::with_columns(schema, schema.key);
  rows.sampled = sample.size = chosen.size();
  for (ColumnData& column : sample.columns) {
    pick(column, columns[column.index], chosen);
  }
  rows.sample = Packer(schema, sample).finish();
}

}  // namespace packed

PackedRows PackedRows::of(const Schema& schema, const RecordBatch& rows, bool with_sample) {
  CW_CHECK(std::ranges::equal(rows.columns, schema.all_columns(), {}, &ColumnData::index));
  PackedRows made{rows.size, rows.byte_size(), packed::Packer(schema, rows).finish()};
  packed::describe(schema, made, with_sample);
  return made;
}

void packed::unpack_into(RecordBatch& rows, const Schema& schema,
                         std::span<const PackedRows> batches) {
  std::vector<std::vector<packed::Column>> parsed;
  parsed.reserve(batches.size());
  rows.size = 0;
  for (const PackedRows& batch : batches) {
    packed::prefetch(batch);
    parsed.push_back(packed::columns_of(schema, batch));
    rows.size += batch.size;
  }
  packed::join_columns(rows, parsed);
}

RecordBatch PackedRows::unpack(const Schema& schema) const {
  RecordBatch rows = RecordBatch::with_all_columns(schema);
  packed::unpack_into(rows, schema, {this, 1});
  return rows;
}

RecordBatch PackedRows::unpack_sample(const Schema& schema) const {
  RecordBatch rows = RecordBatch::with_columns(schema, schema.key);
  if (sampled == 0) return rows;
  rows.size = sampled;
  const std::vector<packed::Column> columns = packed::sampled_columns(schema, *this);
  packed::join_columns(rows, {&columns, 1});
  return rows;
}

void PackedRows::move_positions(const Schema& schema, ColumnIndex position, int64_t distance) {
  using namespace packed;  // NOLINT(google-build-using-namespace)
  if (!bytes.empty()) add_to_base(bytes, columns_of(schema, *this)[position].values, distance);
  if (sampled > 0) add_to_base(sample, sampled_columns(schema, *this)[position].values, distance);
  if (position == schema.key.back())
    start = static_cast<int64_t>(static_cast<uint64_t>(start) + distance);
}

}  // namespace chunkwise
