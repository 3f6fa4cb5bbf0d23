// A Python value as plain data: an immutable tree, cheap to copy and safe to share between threads.
// It is how values cross between the driver, the two engines and the merges.
#pragma once

#include <bit>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/column_batch.h"

namespace chunkwise {

class Encoder;
class Decoder;

enum class Kind : uint8_t {
  kUnbound,  // A variable without a value, or a record's column that was not read.
  kNone,
  kBool,
  kInt,     // Fits in 64 bits.
  kBigInt,  // Does not. text: decimal digits, perhaps after "-".
  kFloat,
  kStr,        // text: UTF-8.
  kBytes,      // text.
  kDecimal,    // text: as str() gives it.
  kTimestamp,  // A datetime in UTC. number: microseconds since 1970.
  kDatetime,   // A datetime without a zone. number: microseconds since 1970.
  kDate,       // number: days since 1970.
  kTimedelta,  // number: microseconds.
  kTuple,
  kList,
  kSet,  // items: in iteration order.
  kFrozenSet,
  kDeque,  // number: maxlen, or -1.
  kDict,   // items: key, value, key, value, ...
  kCounter,
  kOrderedDict,
  kDefaultDict,  // items: as kDict, then the factory.
  kRecord,       // items: one for each column of the table. The key's are always bound.
  kObject,       // number: a class of the program. items: attribute name, value, name, value, ...
  kFunction,     // number: a function of the program. items: its captures.
  kLibrary,      // text: a name in the standard library, such as "math.exp" or "builtins.int".
  kBuilt,        // An immutable library object: what calling the name `text` on `items` returns.
};

std::string_view name_of(Kind kind);

class Value {
 public:
  Value() = default;

  static Value none() { return {Kind::kNone, 0}; }
  static Value boolean(bool value) { return {Kind::kBool, value ? 1 : 0}; }
  static Value integer(int64_t value) { return {Kind::kInt, value}; }
  static Value wide_integer(__int128 value);
  static Value real(double value) { return {Kind::kFloat, std::bit_cast<int64_t>(value)}; }
  static Value str(std::string text) { return of_text(Kind::kStr, std::move(text)); }
  static Value tuple(std::vector<Value> items) { return of_items(Kind::kTuple, std::move(items)); }
  static Value library(std::string name) { return of_text(Kind::kLibrary, std::move(name)); }
  static Value of_number(Kind kind, int64_t number) { return {kind, number}; }
  static Value of_text(Kind kind, std::string text, std::vector<Value> items = {});
  static Value of_items(Kind kind, std::vector<Value> items, int64_t number = 0);
  static Value of_field(ColumnType type, const Field& field);

  // A number that is kept in `watch`, as are those of all its copies. Its maker learns whether any
  // of them has been looked at, and may change them all. For one thread only.
  struct Watch;
  static Value watched(Kind kind, std::shared_ptr<const Watch> watch);

  Kind kind() const { return kind_; }
  bool bound() const { return kind_ != Kind::kUnbound; }
  int64_t number() const { return is_watched_ ? read_watch() : number_; }
  double as_float() const { return std::bit_cast<double>(number()); }
  std::string_view text() const;
  std::span<const Value> items() const;

  // The inverse of of_field, valid for as long as this value.
  Field as_field() const;

  // The same types, bits and order, all the way down. For Python's ==, see program/compare.h.
  bool operator==(const Value& other) const;

  void save(Encoder& encoder) const;
  void load(Decoder& decoder);

 private:
  struct Body;
  Value(Kind kind, int64_t number) : kind_(kind), number_(number) {}
  [[gnu::cold]] int64_t read_watch() const;

  Kind kind_ = Kind::kUnbound;
  bool is_watched_ = false;  // Then its body is a Watch.
  int64_t number_ = 0;
  std::shared_ptr<const Body> body_;
};

struct Value::Body {
  std::string text;
  std::vector<Value> items;
};

struct Value::Watch : Body {
  int64_t number = 0;
  mutable bool was_read = false;
};

inline std::string_view Value::text() const {
  return body_ ? std::string_view(body_->text) : std::string_view();
}

inline std::span<const Value> Value::items() const {
  return body_ ? std::span<const Value>(body_->items) : std::span<const Value>();
}

// Close to Python's repr; for printed programs and messages.
std::string to_string(const Value& value);

}  // namespace chunkwise
