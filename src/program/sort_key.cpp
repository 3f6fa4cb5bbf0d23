#include "program/sort_key.h"

#include <algorithm>
#include <cmath>

#include "base/decimal_spelling.h"
#include "base/key.h"

namespace chunkwise {
namespace {

bool is_real(Kind kind) {
  return kind == Kind::kBool || kind == Kind::kInt || kind == Kind::kFloat;
}

bool is_sequence(Kind kind) {
  return kind == Kind::kTuple || kind == Kind::kList;
}

// An int that compares as the float does.
int64_t sort_key_of(double value) {
  const auto bits = std::bit_cast<int64_t>(value == 0 ? 0.0 : value);
  return bits < 0 ? bits ^ INT64_MAX : bits;
}

void append_int(Bytes& out, int64_t value) {
  const uint64_t big_endian = __builtin_bswap64(static_cast<uint64_t>(value ^ INT64_MIN));
  out.append(reinterpret_cast<const char*>(&big_endian), sizeof big_endian);
}

// The nearest float, and then what it leaves over: at most 512 either way.
void append_whole(Bytes& out, int64_t value) {
  const auto nearest = static_cast<double>(value);
  const auto rest = static_cast<int>(value - static_cast<__int128>(nearest)) + 0x8000;
  append_int(out, sort_key_of(nearest));
  out += {static_cast<char>(rest >> 8), static_cast<char>(rest)};
}

void append_text(Bytes& out, std::string_view text) {
  for (const char byte : text) {
    out += byte;
    if (byte == '\0') out += '\xff';
  }
  (out += '\0') += '\0';
}

// The sign, then the power of ten of the first digit, then the digits without trailing zeros.
bool append_decimal(Bytes& out, std::string_view text) {
  const std::optional<DecimalSpelling> read = read_decimal(text);
  if (!read || read->kind == DecimalSpelling::Kind::kNan) return false;
  const bool negative = read->negative;
  if (read->kind == DecimalSpelling::Kind::kInfinity) return out += negative ? '\0' : '\4', true;
  const std::string digits = read->coefficient();
  if (digits.empty()) return out += '\2', true;
  out += negative ? '\1' : '\3';
  const size_t start = out.size();
  append_int(out, read->exponent() + std::ssize(digits));
  out += digits.substr(0, digits.find_last_not_of('0') + 1) + '\0';
  for (size_t i = start; negative && i < out.size(); ++i) {
    out[i] = static_cast<char>(~out[i]);
  }
  return true;
}

// Whether values of these types, met in any pair, can be compared.
bool are_ordered(const std::vector<const Type*>& types) {
  std::vector<const Shape*> shapes;
  for (const Type* type : types) {
    for (const Shape& shape : type->shapes) {
      shapes.push_back(&shape);
    }
  }
  if (shapes.empty()) return true;
  const Kind kind = shapes.front()->kind;
  const auto is_alike = [&](const Shape* shape) {
    return is_real(kind) ? is_real(shape->kind) : shape->kind == kind;
  };
  if (!std::ranges::all_of(shapes, is_alike)) return false;
  if (!is_sequence(kind)) return is_real(kind) || (kind >= Kind::kStr && kind <= Kind::kTimedelta);
  for (size_t position = 0; position <= kMaxTuplePositions; ++position) {
    std::vector<const Type*> items;
    for (const Shape* shape : shapes) {
      const size_t part = kind == Kind::kList || shape->number == kAnyLength ? 0 : position;
      if (part < shape->parts.size()) items.push_back(&shape->parts[part]);
    }
    if (!are_ordered(items)) return false;
    if (kind == Kind::kList) break;
  }
  return true;
}

// How many bytes it has, and those bytes.
void append_short_int(Bytes& out, int64_t value) {
  const int bytes =
      (static_cast<int>(std::bit_width<uint64_t>(value < 0 ? ~value : value)) + 7) / 8;
  out += static_cast<char>(value < 0 ? 0x7f - bytes : 0x80 + bytes);
  for (int byte = bytes - 1; byte >= 0; --byte) {
    out += static_cast<char>(value >> 8 * byte);
  }
}

// Compares as append_sort_key on what unpack() gives would. It is shorter, since all rows have one
// shape, and a typed column one kind.
bool append_packed(Bytes& out, const Packing& packing, const Schema& schema,
                   const ColumnBatch& batch, size_t row) {
  if (!packing.column && !packing.whole.is_union()) {
    return std::ranges::all_of(packing.items, [&](const Packing& item) {
      return append_packed(out, item, schema, batch, row);
    });
  }
  if (packing.column && !packing.boxed && !schema.columns[*packing.column].nullable) {
    const ColumnType type = schema.columns[*packing.column].type;
    const ColumnView& view = batch.columns[*packing.column];
    if (is_word(type))
      return append_short_int(out, static_cast<const int64_t*>(view.values)[row]), true;
    if (type == ColumnType::kBool) return out += static_cast<const char*>(view.values)[row], true;
    if (type == ColumnType::kStr)
      return append_text(out, view.entry(static_cast<const uint32_t*>(view.values)[row])), true;
    if (type == ColumnType::kFloat) {
      const double real = static_cast<const double*>(view.values)[row];
      return append_int(out, sort_key_of(real)), !std::isnan(real);
    }
  }
  return append_sort_key(out, unpack(packing, schema, batch, row));
}

bool fill_from_words(const SortColumn& order, RecordBatch& rows) {
  const ColumnData& source = rows.columns.at(order.values.column.value());
  Bytes& keys = rows.columns.at(order.column).values = source.values;
  for (int64_t& key :
       std::span(reinterpret_cast<int64_t*>(keys.data()), keys.size() / sizeof(int64_t))) {
    if (source.type == ColumnType::kFloat) {
      if (std::isnan(std::bit_cast<double>(key))) return false;
      key = sort_key_of(std::bit_cast<double>(key));
    }
    if (order.descending) key = ~key;
  }
  return true;
}

}  // namespace

bool is_totally_ordered(const Type& type) {
  return are_ordered({&type});
}

bool is_plain_type(const Type& type) {
  return std::ranges::all_of(type.shapes, [](const Shape& shape) {
    if (shape.kind == Kind::kTuple) return std::ranges::all_of(shape.parts, is_plain_type);
    return shape.kind < Kind::kTuple && shape.kind != Kind::kBool && shape.kind != Kind::kFloat &&
           shape.kind != Kind::kDecimal;
  });
}

bool holds_mutables(const Type& type) {
  return std::ranges::any_of(type.shapes, [](const Shape& shape) {
    if (shape.kind == Kind::kTuple || shape.kind == Kind::kFrozenSet) {
      return std::ranges::any_of(shape.parts, holds_mutables);
    }
    return shape.kind > Kind::kTuple && shape.kind != Kind::kRecord && shape.kind < Kind::kLibrary;
  });
}

bool append_sort_key(Bytes& out, const Value& value) {
  switch (value.kind()) {
    case Kind::kBool:
    case Kind::kInt:
      append_whole(out, value.number());
      return true;
    case Kind::kFloat:
      append_int(out, sort_key_of(value.as_float()));
      out += {'\x80', '\0'};
      return !std::isnan(value.as_float());
    case Kind::kStr:
    case Kind::kBytes:
      append_text(out, value.text());
      return true;
    case Kind::kDecimal:
      return append_decimal(out, value.text());
    case Kind::kTuple:
    case Kind::kList:
      for (const Value& item : value.items()) {
        out += '\1';
        if (!append_sort_key(out, item)) return false;
      }
      out += '\0';
      return true;
    default:
      append_int(out, value.number());
      return true;
  }
}

ColumnType sort_column_type(const Packing& packing, const Schema& schema) {
  const bool is_number = packing.column && value_width(schema.columns[*packing.column].type) == 8;
  return is_number ? ColumnType::kInt : ColumnType::kBytes;
}

bool SortColumn::fill(const Schema& schema, RecordBatch& rows) const {
  ColumnData keys = rows.columns.at(column);
  const ColumnBatch batch = rows.view(schema);
  if (keys.type == ColumnType::kInt) return fill_from_words(*this, rows);
  Bytes bytes;
  for (size_t row = 0; row < rows.size; ++row) {
    bytes.clear();
    // A key escapes its zero bytes, and has a position too.
    if (!append_packed(bytes, values, schema, batch, row) || bytes.size() > kMaxKeyBytes / 3)
      return false;
    if (descending) std::ranges::transform(bytes, bytes.begin(), std::bit_not());
    keys.append(std::string_view(bytes));
  }
  rows.columns[column] = std::move(keys);
  return true;
}

}  // namespace chunkwise
