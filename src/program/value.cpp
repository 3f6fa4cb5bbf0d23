#include "program/value.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/codec.h"
#include "program/value_head.h"

namespace chunkwise {
namespace {

bool has_text(Kind kind) {
  return kind == Kind::kBigInt || kind == Kind::kStr || kind == Kind::kBytes ||
         kind == Kind::kDecimal || kind == Kind::kLibrary || kind == Kind::kBuilt;
}

bool has_items(Kind kind) {
  return kind >= Kind::kTuple && kind != Kind::kLibrary;
}

bool has_number(Kind kind) {
  return kind == Kind::kBool || kind == Kind::kInt || kind == Kind::kFloat ||
         (kind >= Kind::kTimestamp && kind <= Kind::kTimedelta) || kind == Kind::kDeque ||
         kind == Kind::kObject || kind == Kind::kFunction;
}

bool is_integer_text(std::string_view text) {
  if (text.starts_with('-')) text.remove_prefix(1);
  return !text.empty() && text.front() != '0' &&
         text.find_first_not_of("0123456789") == std::string_view::npos;
}

bool well_formed(const Value& value) {
  switch (value.kind()) {
    case Kind::kBool:
      return value.number() == 0 || value.number() == 1;
    case Kind::kBigInt:
      return is_integer_text(value.text());
    case Kind::kDict:
    case Kind::kCounter:
    case Kind::kOrderedDict:
    case Kind::kObject:
      return value.items().size() % 2 == 0;
    case Kind::kDefaultDict:
      return value.items().size() % 2 == 1;
    default:
      return true;
  }
}

template <class Number>
void append_number(Bytes& out, Number number) {
  out.append(reinterpret_cast<const char*>(&number), sizeof number);
}

std::string_view take_bytes(std::string_view& bytes, size_t count) {
  if (count > bytes.size()) throw Error(ErrorCode::kCorrupt, "a value ends too early");
  return std::exchange(bytes, bytes.substr(count)).substr(0, count);
}

template <class Number>
Number take_number(std::string_view& bytes) {
  Number number{};
  std::memcpy(&number, take_bytes(bytes, sizeof number).data(), sizeof number);
  return number;
}

std::string join(std::span<const Value> items) {
  std::string text;
  for (const Value& item : items) {
    text += (text.empty() ? "" : ", ") + to_string(item);
  }
  return text;
}

}  // namespace

std::string_view name_of(Kind kind) {
  static constexpr std::string_view kNames[] = {
      "unbound",     "None",    "bool",      "int",      "bigint",  "float",     "str",
      "bytes",       "Decimal", "timestamp", "datetime", "date",    "timedelta", "tuple",
      "list",        "set",     "frozenset", "deque",    "dict",    "Counter",   "OrderedDict",
      "defaultdict", "record",  "object",    "function", "library", "built"};
  static_assert(std::size(kNames) == static_cast<size_t>(Kind::kBuilt) + 1);
  return kNames[static_cast<size_t>(kind)];
}

Value Value::wide_integer(__int128 value) {
  if (value == static_cast<int64_t>(value)) return integer(static_cast<int64_t>(value));
  return of_text(Kind::kBigInt, fmt::format("{}", value));
}

Value Value::of_text(Kind kind, std::string text, std::vector<Value> items) {
  Value value(kind, 0);
  value.body_ = std::make_shared<Body>(std::move(text), std::move(items));
  return value;
}

Value Value::of_items(Kind kind, std::vector<Value> items, int64_t number) {
  Value value = of_text(kind, {}, std::move(items));
  value.number_ = number;
  return value;
}

Value Value::watched(Kind kind, std::shared_ptr<const Watch> watch) {
  Value value(kind, 0);
  value.is_watched_ = true;
  value.body_ = std::move(watch);
  return value;
}

int64_t Value::read_watch() const {
  const auto& watch = static_cast<const Watch&>(*body_);
  watch.was_read = true;
  return watch.number;
}

Value Value::of_field(ColumnType type, const Field& field) {
  if (std::holds_alternative<std::monostate>(field)) return none();
  switch (type) {
    case ColumnType::kInt:
      return integer(std::get<int64_t>(field));
    case ColumnType::kTimestamp:
      return of_number(Kind::kTimestamp, std::get<int64_t>(field));
    case ColumnType::kDatetime:
      return of_number(Kind::kDatetime, std::get<int64_t>(field));
    case ColumnType::kDate:
      return of_number(Kind::kDate, std::get<int64_t>(field));
    case ColumnType::kTimedelta:
      return of_number(Kind::kTimedelta, std::get<int64_t>(field));
    case ColumnType::kFloat:
      return real(std::get<double>(field));
    case ColumnType::kBool:
      return boolean(std::get<bool>(field));
    case ColumnType::kStr:
      return str(std::string(std::get<std::string_view>(field)));
    case ColumnType::kBytes:
      return of_text(Kind::kBytes, std::string(std::get<std::string_view>(field)));
    case ColumnType::kDecimal:
      break;
  }
  return of_text(Kind::kDecimal, std::string(std::get<std::string_view>(field)));
}

Field Value::as_field() const {
  switch (kind_) {
    case Kind::kNone:
      return {};
    case Kind::kBool:
      return number_ != 0;
    case Kind::kFloat:
      return as_float();
    default:
      return has_text(kind_) ? Field(text()) : Field(number());
  }
}

bool Value::operator==(const Value& other) const {
  return kind_ == other.kind_ && number() == other.number() &&
         (body_ == other.body_ ||
          (text() == other.text() && std::ranges::equal(items(), other.items())));
}

void ValueHead::append_to(Bytes& out) const {
  std::array<char, 1 + sizeof number> start{static_cast<char>(kind)};
  std::memcpy(&start[1], &number, sizeof number);
  out.append(start.data(), has_number(kind) ? start.size() : 1);
  if (has_text(kind)) append_number(out, static_cast<uint32_t>(text.size())), out += text;
  if (has_items(kind)) append_number(out, items);
}

ValueHead ValueHead::take(std::string_view& bytes) {
  ValueHead head{take_number<Kind>(bytes)};
  if (has_number(head.kind)) head.number = take_number<int64_t>(bytes);
  if (has_text(head.kind)) head.text = take_bytes(bytes, take_number<uint32_t>(bytes));
  if (has_items(head.kind)) head.items = take_number<uint32_t>(bytes);
  if (head.kind > Kind::kBuilt || head.items > bytes.size() ||
      (head.kind == Kind::kBool && (head.number & ~1) != 0)) {
    throw Error(ErrorCode::kCorrupt, "a value is malformed");
  }
  return head;
}

void ValueHead::skip(std::string_view& bytes) {
  constexpr size_t kIntBytes = 1 + sizeof(int64_t);
  for (uint64_t left = 1; left > 0; --left) {
    if (bytes.size() >= kIntBytes && static_cast<Kind>(bytes[0]) == Kind::kInt) {
      bytes.remove_prefix(kIntBytes);
    } else {
      left += take(bytes).items;
    }
  }
}

void Value::save(Encoder& encoder) const {
  static const Body kEmpty;
  const Body& body = body_ ? *body_ : kEmpty;
  encoder(kind_);
  if (has_number(kind_)) encoder(number());
  if (has_text(kind_)) encoder(body.text);
  if (has_items(kind_)) encoder(body.items);
}

void Value::load(Decoder& decoder) {
  const Decoder::Nesting nesting(decoder);
  *this = {};
  decoder(kind_);
  if (kind_ > Kind::kBuilt) throw Error(ErrorCode::kCorrupt, "a value is of no known kind");
  if (has_number(kind_)) decoder(number_);
  if (has_text(kind_) || has_items(kind_)) {
    auto body = std::make_shared<Body>();
    if (has_text(kind_)) decoder(body->text);
    if (has_items(kind_)) decoder(body->items);
    body_ = std::move(body);
  }
  if (!well_formed(*this)) throw Error(ErrorCode::kCorrupt, "a {} is malformed", name_of(kind_));
}

std::string to_string(const Value& value) {
  switch (value.kind()) {
    case Kind::kUnbound:
    case Kind::kNone:
      return std::string(name_of(value.kind()));
    case Kind::kBool:
      return value.number() != 0 ? "True" : "False";
    case Kind::kInt:
      return std::to_string(value.number());
    case Kind::kFloat:
      return fmt::format("{:#}", value.as_float());
    case Kind::kBigInt:
    case Kind::kLibrary:
      return std::string(value.text());
    case Kind::kStr:
      return fmt::format("{:?}", value.text());
    case Kind::kBytes:
    case Kind::kDecimal:
      return fmt::format("{}({:?})", name_of(value.kind()), value.text());
    case Kind::kTuple:
      return fmt::format("({})", join(value.items()));
    case Kind::kBuilt:
      return fmt::format("{}({})", value.text(), join(value.items()));
    default:
      return fmt::format("{}{}({})", name_of(value.kind()),
                         has_number(value.kind()) ? fmt::format("#{}", value.number()) : "",
                         join(value.items()));
  }
}

}  // namespace chunkwise
