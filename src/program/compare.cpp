#include "program/compare.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/multiprecision/cpp_int.hpp>
#include <cmath>
#include <numeric>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/decimal_word.h"
#include "base/text.h"
#include "program/built_times.h"
#include "program/decimal.h"
#include "program/flat_keys.h"
#include "program/packages.h"

namespace chunkwise {
namespace {

using boost::multiprecision::cpp_int;
using boost::multiprecision::cpp_rational;
using Classes = std::span<const Class>;
constexpr auto kUnordered = std::partial_ordering::unordered;

bool is_fraction(const Value& value) {
  const auto is_whole = [](const Value& part) {
    return part.kind() == Kind::kInt || part.kind() == Kind::kBigInt;
  };
  return value.kind() == Kind::kBuilt && value.text() == "fractions.Fraction" &&
         value.items().size() == 2 && std::ranges::all_of(value.items(), is_whole) &&
         value.items()[1] != Value::integer(0);
}

bool is_number(const Value& value) {
  return (value.kind() >= Kind::kBool && value.kind() <= Kind::kFloat) ||
         value.kind() == Kind::kDecimal || is_fraction(value);
}

// None unless the number is finite.
std::optional<cpp_rational> exact(const Value& number) {
  if (is_small_integer(number)) return cpp_rational(number.number());
  if (number.kind() == Kind::kFloat) {
    if (!std::isfinite(number.as_float())) return std::nullopt;
    return cpp_rational(number.as_float());
  }
  if (is_fraction(number)) {
    const auto above = exact(number.items()[0]);
    const auto below = exact(number.items()[1]);
    if (!above || !below || *below == 0) return std::nullopt;
    return cpp_rational(*above / *below);
  }
  const auto parts = split_decimal(number.text());
  if (!parts) return std::nullopt;
  cpp_rational value(parts->digits.empty() ? cpp_int(0) : cpp_int(parts->digits));
  const cpp_rational scale(cpp_int(pow(cpp_int(10), std::abs(parts->exponent))));
  if (parts->exponent < 0) {
    value /= scale;
  } else {
    value *= scale;
  }
  if (parts->negative) value *= -1;
  return value;
}

// A long double holds every int64 and every double.
std::optional<long double> as_long_double(const Value& number) {
  if (is_small_integer(number)) return number.number();
  if (number.kind() == Kind::kFloat) return number.as_float();
  return std::nullopt;
}

// As a decimal word, or zero.
int64_t word_of(const Value& number) {
  if (number.kind() == Kind::kDecimal) return parse_plain_decimal(number.text());
  return is_small_integer(number) ? decimal_word(number.number(), 0) : 0;
}

std::optional<std::strong_ordering> compare_as_words(const Value& left, const Value& right) {
  constexpr int kMostPlacesApart = 20;  // A coefficient then fits in 128 bits.
  const std::array words = {word_of(left), word_of(right)};
  const int apart = exponent_of(words[0]) - exponent_of(words[1]);
  if (words[0] == 0 || words[1] == 0 || std::abs(apart) > kMostPlacesApart) return std::nullopt;
  std::array<__int128, 2> scaled = {coefficient_of(words[0]), coefficient_of(words[1])};
  for (int place = 0; place < std::abs(apart); ++place) {
    scaled[apart > 0 ? 0 : 1] *= 10;
  }
  return scaled[0] <=> scaled[1];
}

std::partial_ordering compare_numbers(const Value& left, const Value& right) {
  const auto near_left = as_long_double(left);
  const auto near_right = as_long_double(right);
  if (near_left && near_right) return *near_left <=> *near_right;
  if (const auto order = compare_as_words(left, right)) return *order;
  const auto exact_left = exact(left);
  const auto exact_right = exact(right);
  if (exact_left && exact_right) return exact_left->compare(*exact_right) <=> 0;
  if (exact_left && near_right) return 0.0L <=> *near_right;
  if (near_left && exact_right) return *near_left <=> 0.0L;
  return kUnordered;
}

// The class of an object whose comparisons are the ones that Python generates.
const Class* standard_class(const Value& value, Classes classes) {
  if (value.kind() != Kind::kObject || static_cast<size_t>(value.number()) >= classes.size()) {
    return nullptr;
  }
  const Class& type = classes[value.number()];
  for (const char* method :
       {"__eq__", "__ne__", "__hash__", "__lt__", "__le__", "__gt__", "__ge__"}) {
    if (type.methods.contains(method)) return nullptr;
  }
  return &type;
}

Value attribute(const Value& object, std::string_view name) {
  const auto items = object.items();
  for (size_t i = 0; i + 1 < items.size(); i += 2) {
    if (items[i].text() == name) return items[i + 1];
  }
  return {};
}

Value fields_of(const Value& object, const Class& type) {
  std::vector<Value> fields;
  fields.reserve(type.fields.size());
  for (const std::string& name : type.fields) {
    fields.push_back(attribute(object, name));
  }
  return Value::tuple(std::move(fields));
}

bool is_second_record(const Value& value, Classes classes) {
  const Class* type = standard_class(value, classes);
  return type != nullptr && type->table.has_value();
}

Value key_of(const Value& record, const Class& type) {
  std::vector<Value> items;
  for (const ColumnIndex column : type.table->key) {
    items.push_back(attribute(record, type.fields[column]));
  }
  return Value::tuple(std::move(items));
}

// A record hashes by its table's key, and equals one with the same fields in any order. So it is
// the same key as another exactly when these tuples are.
Value keyed_form(const Value& record, const Class& type) {
  std::vector<Value> items = {key_of(record, type)};
  std::vector<std::string> names = type.fields;
  std::ranges::sort(names);
  for (std::string& name : names) {
    items.push_back(attribute(record, name));
    items.push_back(Value::str(std::move(name)));
  }
  return Value::tuple(std::move(items));
}

// A library object that is the same key as another exactly when these are the same Value.
std::optional<Value> canonical_form(const Value& value) {
  if (value.kind() != Kind::kBuilt) return std::nullopt;
  // One in a fold or a gap equals only those of its own zone.
  if (const auto time = wall_time_of(value))
    return zoned_value({time->micros}, value.items()[1], std::nullopt);
  if (const auto time = clock_of(value)) return clock_value({time->micros});
  const bool is_canonical = value.text().starts_with("ipaddress.") || value.text() == "uuid.UUID";
  return is_canonical ? std::optional(value) : std::nullopt;
}

// Of an enum or one of its bases.
bool extends_scalar(const Class& type, Classes classes) {
  return std::ranges::any_of(type.bases, [&](const Value& base) {
    if (base.kind() != Kind::kInt)
      return !among(base.text(), {"enum.Enum", "enum.Flag", "builtins.object"});
    return extends_scalar(classes[base.number()], classes);
  });
}

// A named tuple is a tuple, an IntEnum or StrEnum member is its value, and a datetime whose offset
// is sure is its instant.
std::optional<Value> built_in_form(const Value& value, Classes classes) {
  if (value.kind() == Kind::kBuilt)
    return is_package_value(value) ? plain_form_of_number(value) : instant_of(value);
  const Class* type = standard_class(value, classes);
  if (type == nullptr) return std::nullopt;
  if (type->kind == ClassKind::kNamedTuple) return fields_of(value, *type);
  if (type->kind == ClassKind::kEnum && extends_scalar(*type, classes)) {
    return attribute(value, "value");
  }
  return std::nullopt;
}

std::partial_ordering compare_items(std::span<const Value> left, std::span<const Value> right,
                                    Classes classes) {
  for (size_t i = 0; i < std::min(left.size(), right.size()); ++i) {
    const auto order = compare(left[i], right[i], classes);
    const bool both_none = left[i].kind() == Kind::kNone && right[i].kind() == Kind::kNone;
    if (order != 0 && !both_none) return order;
  }
  return left.size() <=> right.size();
}

bool is_int(double real) {
  return real >= -0x1p63 && real < 0x1p63 &&
         real == static_cast<double>(static_cast<int64_t>(real));
}

std::optional<uint64_t> hash_real(double real) {
  if (std::isnan(real)) return std::nullopt;
  return is_int(real) ? hash_integer(static_cast<int64_t>(real))
                      : mix_hash(1, std::bit_cast<uint64_t>(real));
}

// In its lowest terms, both of which are exact as floats.
struct ShortRatio {
  int64_t above = 0;
  int64_t below = 1;

  double nearest() const { return static_cast<double>(above) / static_cast<double>(below); }
};

std::optional<ShortRatio> ratio_of_decimal(int64_t word) {
  constexpr int kMostPlaces = 15;
  ShortRatio ratio{coefficient_of(word)};
  if (word == 0 || exponent_of(word) > 0 || exponent_of(word) < -kMostPlaces ||
      std::abs(ratio.above) > int64_t{1} << 53) {
    return std::nullopt;
  }
  for (int place = exponent_of(word); place < 0; ++place) {
    ratio.above % 2 == 0 ? ratio.above /= 2 : ratio.below *= 2;
    ratio.above % 5 == 0 ? ratio.above /= 5 : ratio.below *= 5;
  }
  return ratio;
}

int64_t word_of_real(const Value& number) {
  return number.kind() == Kind::kFloat ? number.number() : word_of(number);
}

std::optional<double> as_exact_double(const cpp_rational& value) {
  const auto real = value.convert_to<double>();
  return std::isfinite(real) && cpp_rational(real) == value ? std::optional(real) : std::nullopt;
}

std::optional<uint64_t> hash_number(const Value& number) {
  if (const auto hash = hash_number_word(number.kind(), word_of_real(number))) return hash;
  const auto value = exact(number);
  if (!value) return std::nullopt;
  if (denominator(*value) == 1 && *value >= INT64_MIN && *value <= INT64_MAX) {
    return hash_integer(numerator(*value).convert_to<int64_t>());
  }
  if (const std::optional<double> real = as_exact_double(*value)) return hash_real(*real);
  // Many of the others share their nearest double.
  uint64_t hash = *value < 0 ? 1 : 0;
  for (const cpp_int& part : {numerator(*value), denominator(*value)}) {
    std::vector<uint64_t> words;
    export_bits(part, std::back_inserter(words), 64);
    hash = std::accumulate(words.begin(), words.end(), hash, mix_hash);
  }
  return hash;
}

std::optional<uint64_t> hash_object(const Value& object, Classes classes) {
  if (const auto plain = built_in_form(object, classes)) return hash_key(*plain, classes);
  const Class* type = standard_class(object, classes);
  if (type == nullptr) return std::nullopt;
  if (type->table)
    return holds_nan(object) ? std::nullopt : hash_key(key_of(object, *type), classes);
  if (type->kind == ClassKind::kEnum) return hash_key(attribute(object, "value"), classes);
  if (type->kind == ClassKind::kDataclass && type->equality && type->frozen) {
    return hash_key(fields_of(object, *type), classes);
  }
  return std::nullopt;
}

}  // namespace

std::partial_ordering compare(const Value& left, const Value& right, Classes classes) {
  if (left.kind() == Kind::kInt && right.kind() == Kind::kInt) {
    return left.number() <=> right.number();
  }
  if (left.kind() == Kind::kFloat && right.kind() == Kind::kFloat) {
    return left.as_float() <=> right.as_float();
  }
  if (is_number(left) && is_number(right)) return compare_numbers(left, right);
  if (const auto plain = built_in_form(left, classes)) return compare(*plain, right, classes);
  if (const auto plain = built_in_form(right, classes)) return compare(left, *plain, classes);
  if (left.kind() != right.kind()) return kUnordered;
  switch (left.kind()) {
    case Kind::kStr:
    case Kind::kBytes:
      return left.text() <=> right.text();
    case Kind::kTimestamp:
    case Kind::kDatetime:
    case Kind::kDate:
    case Kind::kTimedelta:
      return left.number() <=> right.number();
    case Kind::kTuple:
    case Kind::kList:
      return compare_items(left.items(), right.items(), classes);
    case Kind::kObject: {
      const Class* type = standard_class(left, classes);
      if (type == nullptr || !type->order || left.number() != right.number()) return kUnordered;
      return compare(fields_of(left, *type), fields_of(right, *type), classes);
    }
    default:
      return kUnordered;
  }
}

bool is_plain_like(const Value& key, const Value& model) {
  if (key.kind() != model.kind()) return false;
  switch (key.kind()) {
    case Kind::kFloat:
      return !std::isnan(key.as_float()) && key != Value::real(-0.0);
    case Kind::kTuple:
      return std::ranges::equal(key.items(), model.items(), is_plain_like);
    case Kind::kBool:
    case Kind::kInt:
    case Kind::kStr:
    case Kind::kBytes:
    case Kind::kTimestamp:
    case Kind::kDatetime:
    case Kind::kDate:
    case Kind::kTimedelta:
      return true;
    default:
      return false;
  }
}

bool holds_nan(const Value& value) {
  if (value.kind() == Kind::kFloat) return std::isnan(value.as_float());
  if (value.kind() == Kind::kDecimal) return value.text().find('N') != std::string_view::npos;
  return value.kind() != Kind::kRecord && std::ranges::any_of(value.items(), holds_nan);
}

std::optional<uint64_t> hash_number_word(Kind kind, int64_t word) {
  if (kind == Kind::kFloat) return hash_real(std::bit_cast<double>(word));
  const std::optional<ShortRatio> ratio = ratio_of_decimal(word);
  if (!ratio) return std::nullopt;
  if (std::has_single_bit<uint64_t>(ratio->below)) return hash_real(ratio->nearest());
  // As hash_number does.
  return mix_hash(mix_hash(ratio->above < 0 ? 1 : 0, std::abs(ratio->above)), ratio->below);
}

uint64_t hash_text(Kind kind, std::string_view text) {
  return checksum(text, static_cast<uint64_t>(kind));
}

std::optional<uint64_t> hash_key(const Value& key, Classes classes) {
  const auto kind = static_cast<uint64_t>(key.kind());
  switch (key.kind()) {
    case Kind::kBool:
    case Kind::kInt:
      return hash_integer(key.number());
    case Kind::kBigInt:
    case Kind::kFloat:
    case Kind::kDecimal:
      return hash_number(key);
    case Kind::kStr:
    case Kind::kBytes:
    case Kind::kLibrary:
      return hash_text(key.kind(), key.text());
    case Kind::kNone:
    case Kind::kTimestamp:
    case Kind::kDatetime:
    case Kind::kDate:
    case Kind::kTimedelta:
      return mix_hash(mix_hash(0, kind), key.number());
    case Kind::kTuple:
    case Kind::kFrozenSet: {
      uint64_t hash = kind;
      for (const Value& item : key.items()) {
        const auto part = hash_key(item, classes);
        if (!part) return std::nullopt;
        hash = key.kind() == Kind::kTuple ? mix_hash(hash, *part) : hash + *part;
      }
      return hash;
    }
    case Kind::kObject:
      return hash_object(key, classes);
    case Kind::kBuilt: {
      if (is_fraction(key)) return hash_number(key);
      if (const auto plain = built_in_form(key, classes)) return hash_key(*plain, classes);
      const auto canonical = canonical_form(key);
      return canonical ? std::optional(hash_text(Kind::kBuilt, encode(*canonical))) : std::nullopt;
    }
    case Kind::kFunction:
      // The analysis lets only the job's live functions be keys, and each has one number.
      if (!key.items().empty()) return std::nullopt;
      return mix_hash(mix_hash(0, kind), key.number());
    default:
      return std::nullopt;
  }
}

namespace {

void append_tagged(Bytes& out, Kind kind, uint64_t number) {
  std::array<char, kMostWordIdentityBytes> tagged{};
  out.append(tagged.data(), write_word_identity(tagged.data(), kind, number) - tagged.data());
}

// No text that is written here holds the byte that ends it.
void append_tagged(Bytes& out, Kind kind, std::string_view text) {
  out += static_cast<char>(kind);
  out += text;
  out += '\xff';
}

char* write_real_identity(char* out, double real) {
  if (std::isnan(real)) return nullptr;
  return is_int(real) ? write_word_identity(out, Kind::kInt, static_cast<int64_t>(real))
                      : write_word_identity(out, Kind::kFloat, std::bit_cast<uint64_t>(real));
}

char* write_fraction_identity(char* out, int64_t above, int64_t below) {
  return write_word_identity(write_word_identity(out, Kind::kDecimal, above), Kind::kInt, below);
}

// A number is written as an int if it is one, else as a float if it is one, else as a fraction.
bool append_number_identity(Bytes& out, const Value& number) {
  std::array<char, 2 * kMostWordIdentityBytes> room{};
  const auto append = [&](const char* end) {
    return out.append(room.data(), end - room.data()), true;
  };
  if (const char* end = write_number_identity(room.data(), number.kind(), word_of_real(number)))
    return append(end);
  const auto value = exact(number);
  if (!value) return false;
  const cpp_int above = numerator(*value);
  const cpp_int below = denominator(*value);
  const bool has_words = above >= INT64_MIN && above <= INT64_MAX && below <= INT64_MAX;
  if (has_words && below == 1)
    return append(write_word_identity(room.data(), Kind::kInt, above.convert_to<int64_t>()));
  if (const std::optional<double> real = as_exact_double(*value))
    return append(write_real_identity(room.data(), *real));
  if (!has_words) return append_tagged(out, Kind::kDecimal, value->str()), true;
  return append(write_fraction_identity(room.data(), above.convert_to<int64_t>(),
                                        below.convert_to<int64_t>()));
}

bool append_set_identity(Bytes& out, const Value& key, Classes classes) {
  std::vector<Bytes> items(key.items().size());
  for (size_t i = 0; i < items.size(); ++i) {
    if (!append_identity(items[i], key.items()[i], classes)) return false;
  }
  std::ranges::sort(items);
  out += static_cast<char>(Kind::kFrozenSet);
  for (const Bytes& item : items) {
    out += item;
  }
  out += '\xff';
  return true;
}

// Programs number their classes differently, so a class is known by its name.
bool append_class_identity(Bytes& out, const Class& type, Classes classes) {
  append_tagged(out, Kind::kObject, type.qualified_name);
  return std::ranges::count(classes, type.qualified_name, &Class::qualified_name) == 1;
}

bool append_object_identity(Bytes& out, const Value& object, Classes classes) {
  if (const auto plain = built_in_form(object, classes)) {
    return append_identity(out, *plain, classes);
  }
  if (!hash_object(object, classes)) return false;
  const Class& type = classes[object.number()];
  if (type.table) {
    append_tagged(out, Kind::kRecord, "");
    return append_identity(out, keyed_form(object, type), classes);
  }
  return append_class_identity(out, type, classes) &&
         append_identity(
             out,
             type.kind == ClassKind::kEnum ? attribute(object, "name") : fields_of(object, type),
             classes);
}

bool append_built_identity(Bytes& out, const Value& key, Classes classes) {
  if (is_fraction(key)) return append_number_identity(out, key);
  if (const auto plain = built_in_form(key, classes)) return append_identity(out, *plain, classes);
  const auto canonical = canonical_form(key);
  if (!canonical) return false;
  const Bytes bytes = encode(*canonical);
  append_tagged(out, Kind::kBuilt, bytes.size());
  out += bytes;
  return true;
}

bool append_tuple_identity(Bytes& out, std::span<const Value> items, Classes classes) {
  out += kTupleIdentityBegin;
  for (const Value& item : items) {
    if (!append_identity(out, item, classes)) return false;
  }
  out += kTupleIdentityEnd;
  return true;
}

}  // namespace

char* write_number_identity(char* out, Kind kind, int64_t word) {
  if (kind == Kind::kFloat) return write_real_identity(out, std::bit_cast<double>(word));
  const std::optional<ShortRatio> ratio = ratio_of_decimal(word);
  if (!ratio) return nullptr;
  return std::has_single_bit<uint64_t>(ratio->below)
             ? write_real_identity(out, ratio->nearest())
             : write_fraction_identity(out, ratio->above, ratio->below);
}

std::optional<Bytes> identity_before_items(const Whole& whole, Classes classes) {
  Bytes before;
  if (whole.kind == Kind::kTuple) return before;
  if (whole.kind != Kind::kObject) return std::nullopt;
  const Class* const type = standard_class(Value::of_items(whole.kind, {}, whole.number), classes);
  if (type == nullptr || type->table || type->fields != whole.names) return std::nullopt;
  const bool is_by_items = type->kind == ClassKind::kNamedTuple ||
                           (type->kind == ClassKind::kDataclass && type->equality && type->frozen &&
                            append_class_identity(before, *type, classes));
  return is_by_items ? std::optional(before) : std::nullopt;
}

std::optional<int64_t> integer_with_identity(std::string_view identity) {
  if (static_cast<uint8_t>(identity.front()) != number_tag(Kind::kInt, identity.size() - 1) ||
      identity.size() > 1 + sizeof(uint64_t)) {
    return std::nullopt;
  }
  uint64_t number = 0;
  for (const char byte : identity.substr(1)) {
    number = number << 8 | static_cast<uint8_t>(byte);
  }
  return number;
}

void append_text_identity(Bytes& out, Kind kind, std::string_view text) {
  if (kind != Kind::kBytes) return append_tagged(out, kind, text);
  append_tagged(out, kind, text.size());
  out += text;
}

bool append_identity(Bytes& out, const Value& key, Classes classes) {
  switch (key.kind()) {
    case Kind::kBool:
    case Kind::kInt:
      append_tagged(out, Kind::kInt, key.number());
      return true;
    case Kind::kBigInt:
    case Kind::kFloat:
    case Kind::kDecimal:
      return append_number_identity(out, key);
    case Kind::kStr:
    case Kind::kLibrary:
    case Kind::kBytes:
      append_text_identity(out, key.kind(), key.text());
      return true;
    case Kind::kNone:
    case Kind::kTimestamp:
    case Kind::kDatetime:
    case Kind::kDate:
    case Kind::kTimedelta:
      append_tagged(out, key.kind(), key.number());
      return true;
    case Kind::kTuple:
      return append_tuple_identity(out, key.items(), classes);
    case Kind::kFrozenSet:
      return append_set_identity(out, key, classes);
    case Kind::kObject:
      return append_object_identity(out, key, classes);
    case Kind::kBuilt:
      return append_built_identity(out, key, classes);
    default:
      return false;
  }
}

bool same_key(const Value& left, const Value& right, Classes classes) {
  if (left == right) return true;
  if (is_number(left) && is_number(right)) return compare_numbers(left, right) == 0;
  if (const auto plain = built_in_form(left, classes)) return same_key(*plain, right, classes);
  if (const auto plain = built_in_form(right, classes)) return same_key(left, *plain, classes);
  if (is_second_record(left, classes) && is_second_record(right, classes)) {
    return same_key(keyed_form(left, classes[left.number()]),
                    keyed_form(right, classes[right.number()]), classes);
  }
  if (left.kind() != right.kind() || left.number() != right.number()) return false;
  const auto same = [&](const Value& a, const Value& b) { return same_key(a, b, classes); };
  switch (left.kind()) {
    case Kind::kTuple:
      return std::ranges::equal(left.items(), right.items(), same);
    case Kind::kBuilt:
      return canonical_form(left) && canonical_form(left) == canonical_form(right);
    case Kind::kFrozenSet:
      return std::ranges::is_permutation(left.items(), right.items(), same);
    case Kind::kObject: {
      CW_CHECK(static_cast<size_t>(left.number()) < classes.size());
      const Class& type = classes[left.number()];
      return type.kind == ClassKind::kDataclass &&
             same(fields_of(left, type), fields_of(right, type));
    }
    default:
      return false;
  }
}

}  // namespace chunkwise
