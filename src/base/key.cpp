// The encoding of each field is free of prefixes, so a tuple's is just its fields' in a row.
#include "base/key.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/error.h"
#include "base/leading_hash.h"
#include "base/text.h"

namespace chunkwise {
namespace {

constexpr uint64_t kSignBit = uint64_t{1} << 63;
constexpr std::string_view kTextEnd{"\0\1", 2};
constexpr std::string_view kEscapedZero{"\0\xff", 2};

// A decimal starts with one of these. A finite one goes on with its exponent, its digits and a
// zero byte, all inverted if it is negative.
enum DecimalClass : char { kMinusInfinity = 1, kNegative, kZero, kPositive, kPlusInfinity };

void append_word(Bytes& out, uint64_t word) {
  const uint64_t big_endian = __builtin_bswap64(word);
  out.append(reinterpret_cast<const char*>(&big_endian), sizeof big_endian);
}

void append_int(Bytes& out, int64_t value) {
  append_word(out, static_cast<uint64_t>(value) ^ kSignBit);
}

void append_float(Bytes& out, double value) {
  const auto bits = std::bit_cast<uint64_t>(value == 0 ? 0.0 : value);  // -0.0 equals 0.0.
  append_word(out, (bits & kSignBit) != 0 ? ~bits : bits | kSignBit);
}

void append_text(Bytes& out, std::string_view text) {
  for (size_t zero = text.find('\0'); zero != std::string_view::npos; zero = text.find('\0')) {
    out.append(text.substr(0, zero)).append(kEscapedZero);
    text.remove_prefix(zero + 1);
  }
  out.append(text).append(kTextEnd);
}

void invert(std::span<char> bytes) {
  for (char& byte : bytes) {
    byte = static_cast<char>(~byte);
  }
}

void append_decimal(Bytes& out, const DecimalValue& value) {
  if (value.kind == DecimalValue::Kind::kZero) {
    out += kZero;
  } else if (value.kind == DecimalValue::Kind::kInfinity) {
    out += value.negative ? kMinusInfinity : kPlusInfinity;
  } else {
    out += value.negative ? kNegative : kPositive;
    const size_t start = out.size();
    append_int(out, value.exponent);
    out.append(value.digits).push_back('\0');
    if (value.negative) invert(std::span(out).subspan(start));
  }
}

template <class T>
const T& expect(const Column& column, const Field& field) {
  if (const T* value = std::get_if<T>(&field)) return *value;
  if (std::holds_alternative<std::monostate>(field)) {
    throw Error(ErrorCode::kInvalidInput, "key column '{}' is missing or None", column.name);
  }
  throw Error(ErrorCode::kInvalidInput, "key column '{}' takes values of type {}", column.name,
              name_of(column.type));
}

[[noreturn]] void refuse_nan(const Column& column) {
  throw Error(ErrorCode::kInvalidInput, "key column '{}' is NaN, which has no place in key order",
              column.name);
}

// The length of the field that starts `bytes`, or none if it is cut short.
std::optional<size_t> field_length(ColumnType type, std::string_view bytes) {
  const auto through = [](size_t found, size_t width) -> std::optional<size_t> {
    if (found == std::string_view::npos) return std::nullopt;
    return found + width;
  };
  if (bytes.empty()) return std::nullopt;
  if (type == ColumnType::kDecimal) {
    if (bytes[0] != kNegative && bytes[0] != kPositive) return 1;
    return through(bytes.find(bytes[0] == kNegative ? '\xff' : '\0', 1 + kIntKeyBytes), 1);
  }
  if (is_text(type)) return through(bytes.find(kTextEnd), kTextEnd.size());
  if (bytes.size() < value_width(type)) return std::nullopt;
  return value_width(type);
}

size_t hash_length(const Column& column) {
  return column.is_hashed ? kIntKeyBytes : 0;
}

std::optional<size_t> field_length(const Column& column, std::string_view bytes) {
  const size_t hash = hash_length(column);
  const auto length = field_length(column.type, bytes.substr(std::min(hash, bytes.size())));
  return length ? std::optional(hash + *length) : std::nullopt;
}

std::string describe_text(std::string_view bytes) {
  const bool printable = is_utf8(bytes);
  std::string out = "'";
  for (size_t i = 0; i < bytes.size(); ++i) {
    const auto byte = static_cast<uint8_t>(bytes[i]);
    if (byte < ' ' || (byte > '~' && !printable)) {
      out += fmt::format("\\x{:02x}", byte);
    } else {
      out += bytes[i];
    }
    if (byte == 0) ++i;
  }
  return out + "'";
}

std::string describe_decimal(std::string_view bytes) {
  if (bytes[0] == kZero) return "0";
  if (bytes.size() == 1) return bytes[0] == kMinusInfinity ? "-Infinity" : "Infinity";
  Bytes rest(bytes.substr(1));
  if (bytes[0] == kNegative) invert(rest);
  rest.pop_back();
  return fmt::format("{}0.{}E{}", bytes[0] == kNegative ? "-" : "", rest.substr(kIntKeyBytes),
                     read_key_int(rest));
}

std::string describe_field(ColumnType type, std::string_view bytes) {
  switch (type) {
    case ColumnType::kInt:
    case ColumnType::kTimestamp:
    case ColumnType::kDatetime:
    case ColumnType::kDate:
    case ColumnType::kTimedelta:
      return fmt::to_string(read_key_int(bytes));
    case ColumnType::kFloat: {
      const uint64_t word = static_cast<uint64_t>(read_key_int(bytes)) ^ kSignBit;
      return fmt::to_string(
          std::bit_cast<double>((word & kSignBit) != 0 ? word ^ kSignBit : ~word));
    }
    case ColumnType::kBool:
      return bytes[0] != 0 ? "True" : "False";
    case ColumnType::kDecimal:
      return describe_decimal(bytes);
    default:
      return describe_text(bytes.substr(0, bytes.size() - kTextEnd.size()));
  }
}

}  // namespace

void append_key_field(Bytes& out, const Column& column, const Field& field) {
  if (column.is_hashed) {
    append_int(out, is_text(column.type) ? leading_hash(expect<std::string_view>(column, field))
                                         : leading_hash(expect<int64_t>(column, field)));
  }
  switch (column.type) {
    case ColumnType::kInt:
    case ColumnType::kTimestamp:
    case ColumnType::kDatetime:
    case ColumnType::kDate:
    case ColumnType::kTimedelta:
      return append_int(out, expect<int64_t>(column, field));
    case ColumnType::kFloat:
      if (std::isnan(expect<double>(column, field))) refuse_nan(column);
      return append_float(out, std::get<double>(field));
    case ColumnType::kBool:
      return out.push_back(static_cast<char>(expect<bool>(column, field)));
    case ColumnType::kStr:
    case ColumnType::kBytes:
      return append_text(out, expect<std::string_view>(column, field));
    case ColumnType::kDecimal:
      const auto value = parse_decimal(expect<std::string_view>(column, field));
      if (!value) throw Error(ErrorCode::kInvalidInput, "'{}' is not a decimal", column.name);
      if (value->kind == DecimalValue::Kind::kNan) refuse_nan(column);
      return append_decimal(out, *value);
  }
}

void append_key(Bytes& out, const Schema& schema, const ColumnBatch& batch, size_t row) {
  for (const ColumnIndex index : schema.key) {
    const Column& column = schema.columns[index];
    append_key_field(out, column, batch.columns[index].field(column.type, row));
  }
}

Key make_key(const Schema& schema, std::span<const Field> fields) {
  if (fields.size() > schema.key.size()) {
    throw Error(ErrorCode::kInvalidInput, "the key has {} columns, but {} values were given",
                schema.key.size(), fields.size());
  }
  Key key;
  for (size_t i = 0; i < fields.size(); ++i) {
    append_key_field(key.bytes, schema.columns[schema.key[i]], fields[i]);
  }
  return key;
}

std::string_view leading_prefix(const Schema& schema, std::string_view key) {
  return key.substr(0, field_length(schema.columns[schema.key[0]], key).value_or(key.size()));
}

std::string_view key_prefix(const Schema& schema, std::string_view key) {
  size_t length = 0;
  for (const ColumnIndex index : schema.key) {
    const auto field = field_length(schema.columns[index], key.substr(length));
    if (!field) return key;
    length += *field;
  }
  return key.substr(0, length);
}

bool may_straddle(const Schema& schema, const Key& cut) {
  return schema.key.size() > 1 && leading_prefix(schema, cut.bytes).size() < cut.bytes.size();
}

std::string describe(const Schema& schema, const Key& key) {
  std::vector<std::string> fields;
  std::string_view rest = key.bytes;
  for (const ColumnIndex index : schema.key) {
    const Column& column = schema.columns[index];
    const auto length = field_length(column, rest);
    if (!length) break;
    fields.push_back(
        describe_field(column.type, rest.substr(0, *length).substr(hash_length(column))));
    rest.remove_prefix(*length);
  }
  if (!rest.empty()) {
    const std::vector<uint8_t> bytes(rest.begin(), rest.end());
    fields.push_back(fmt::format("<{:02x}>", fmt::join(bytes, "")));
  }
  return fmt::format("({})", fmt::join(fields, ", "));
}

std::string describe(const Schema& schema, const KeyInterval& interval) {
  return fmt::format("[{}, {})",
                     interval.begin.bytes.empty() ? "start" : describe(schema, interval.begin),
                     interval.end ? describe(schema, *interval.end) : "end");
}

}  // namespace chunkwise
