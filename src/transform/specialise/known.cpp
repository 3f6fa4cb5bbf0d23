#include "transform/specialise/known.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <map>

#include "base/text.h"
#include "program/compare.h"
#include "program/numbered.h"
#include "program/operations.h"

namespace chunkwise::analysis {
namespace {

using Form = Known::Form;
using Origin = Known::Origin;

// A larger container is neither searched nor gone through.
constexpr size_t kMostItems = 4096;
constexpr Kinds kPlainKeys = kNone | kBool | kInt | kStr;
constexpr Kinds kBuiltInData = (kScalars & ~kBuilt) | kSequences | kSets | kDicts;

size_t length_of(const Value& container) {
  return container.items().size() / ((kinds_of(container.kind()) & kDicts) != 0 ? 2 : 1);
}

bool is_class(Fact value) {
  return value->is_fixed(kBuilt) && value->value.text() == "class";
}

bool is_ascii(std::string_view text) {
  return std::ranges::all_of(text, [](char c) { return static_cast<unsigned char>(c) < 0x80; });
}

std::optional<size_t> position_in(size_t size, std::optional<int64_t> index) {
  const auto count = static_cast<int64_t>(size);
  if (!index || *index < -count || *index >= count) return std::nullopt;
  return *index < 0 ? *index + count : *index;
}

// The first position that a slice without a step picks, and how many.
std::optional<std::pair<size_t, size_t>> span_of(const Folder& folder, size_t size, Fact slice) {
  if (!slice->is(Form::kSlice) || !slice->items[2]->is_fixed(kNone)) return std::nullopt;
  const auto count = static_cast<int64_t>(size);
  std::array<int64_t, 2> ends = {0, count};
  for (size_t i = 0; i < ends.size(); ++i) {
    if (slice->items[i]->is_fixed(kNone)) continue;
    const std::optional<int64_t> given = folder.as_int(slice->items[i]);
    if (!given) return std::nullopt;
    ends[i] = std::clamp<int64_t>(*given < 0 ? *given + count : *given, 0, count);
  }
  return std::pair<size_t, size_t>(ends[0], std::max<int64_t>(0, ends[1] - ends[0]));
}

std::optional<int64_t> of_ints(const Name& symbol, int64_t a, int64_t b) {
  int64_t result = 0;
  bool fails = true;
  if (symbol == Operation::kPlus) fails = __builtin_add_overflow(a, b, &result);
  if (symbol == Operation::kMinus) fails = __builtin_sub_overflow(a, b, &result);
  if (symbol == Operation::kTimes) fails = __builtin_mul_overflow(a, b, &result);
  if (among(symbol, {Operation::kFloorDivide, Operation::kModulo}) && a >= 0 && b > 0)
    return symbol == Operation::kModulo ? a % b : a / b;
  return fails ? std::nullopt : std::optional(result);
}

bool are_numbered(Fact left, Fact right, const Program& program) {
  return left->is(Known::Form::kFixed) && right->is(Known::Form::kFixed) &&
         is_numbered(left->value, program) && is_numbered(right->value, program);
}

}  // namespace

bool is_plain(const Value& value) {
  return value.kind() < Kind::kTuple ||
         (value.kind() == Kind::kTuple && std::ranges::all_of(value.items(), is_plain));
}

std::optional<bool> equal_keys(const Value& left, const Value& right) {
  const Kinds kinds = kinds_of(left.kind(), right.kind());
  if (kinds == kStr) return left.text() == right.text();
  if ((kinds & ~kPlainKeys) == 0) return same_key(left, right);
  const bool differ = (kinds & (kStr | kNone)) != 0 && (kinds & ~kBuiltInData) == 0;
  return differ ? std::optional(false) : std::nullopt;
}

Fact Folder::fixed(Value value, Origin origin, VariableIndex variable) {
  const Kinds kinds = kinds_of(value.kind());
  return keep({.form = Form::kFixed,
               .kinds = kinds,
               .value = std::move(value),
               .origin = origin,
               .index = variable});
}

Fact Folder::count(size_t number) {
  return fixed(Value::integer(static_cast<int64_t>(number)), Origin::kShape);
}

Fact Folder::field(ColumnIndex column) {
  fields_.resize(program_.schema.columns.size());
  if (fields_[column] == nullptr) {
    fields_[column] =
        keep({.kinds = kinds_of_column(program_.schema.columns[column]), .column = column});
  }
  return fields_[column];
}

// An unbound key says that no subscript leads to it.
Fact Folder::part(Fact container, const Value& item, Value key) {
  const bool is_literal = container->origin == Origin::kLiteral || item.kind() == Kind::kLibrary;
  return keep({.form = Form::kFixed,
               .kinds = kinds_of(item.kind()),
               .value = item,
               .origin = is_literal ? Origin::kLiteral : Origin::kPart,
               .address = &item,
               .parent = key.bound() ? container : nullptr,
               .key = std::move(key),
               .index = container->index});
}

Fact Folder::derived(Value value, std::span<const Fact> sources) {
  const Fact most = *std::ranges::max_element(sources, {}, &Known::origin);
  return fixed(std::move(value), most->origin == Origin::kVariable ? Origin::kPart : most->origin,
               most->index);
}

bool Folder::is_structural(Fact number) const {
  return number->is_fixed(kInt | kBool) && (number->origin <= Origin::kShape || in_tree);
}

const Value* Folder::as_key(Fact value) const {
  const bool is_free = value->is_fixed(kStr | kNone) || is_structural(value) ||
                       (value->is_fixed(kInt | kBool) && value->origin == Origin::kPart);
  return is_free ? &value->value : nullptr;
}

std::optional<int64_t> Folder::as_int(Fact value) const {
  if (!value->is_fixed(kInt) || as_key(value) == nullptr) return std::nullopt;
  return value->value.number();
}

std::optional<bool> Folder::truth(Fact value) const {
  if (value->is(Form::kTuple)) return !value->items.empty();
  if (value->is_fixed(kNone)) return false;
  if (value->is_fixed(kStr)) return !value->value.text().empty();
  if (value->is_fixed(kSequences | kSets | kDicts)) return length_of(value->value) > 0;
  const bool is_flag = value->is_fixed(kBool) && value->origin == Origin::kPart;
  if (is_flag || is_structural(value)) return value->value.number() != 0;
  return std::nullopt;
}

std::optional<Facts> Folder::items_of(Fact container, std::string_view view) {
  if (container->is(Form::kTuple)) return container->items;
  const Value& value = container->value;
  if (!container->is_fixed(kSequences | kDicts) || length_of(value) > kMostItems) {
    return std::nullopt;
  }
  const std::span<const Value> items = value.items();
  Facts found;
  for (size_t i = 0; i < length_of(value); ++i) {
    if (container->is_fixed(kSequences)) {
      found.push_back(part(container, items[i], Value::integer(static_cast<int64_t>(i))));
      continue;
    }
    if (!hash_key(items[2 * i])) return std::nullopt;
    const Fact key = part(container, items[2 * i], {});
    const Fact entry = part(container, items[2 * i + 1], items[2 * i]);
    found.push_back(view == Operation::kKeys     ? key
                    : view == Operation::kValues ? entry
                                                 : tuple({key, entry}));
  }
  return found;
}

Fact Folder::subscript(const Facts& items, Fact key) {
  if (const auto position = position_in(items.size(), as_int(key))) return items[*position];
  const auto picked = span_of(*this, items.size(), key);
  if (!picked) return nullptr;
  const std::span<const Fact> some = std::span(items).subspan(picked->first, picked->second);
  return tuple({some.begin(), some.end()});
}

std::optional<size_t> Folder::find(Fact dict, Fact key) const {
  const std::span<const Value> items = dict->value.items();
  if (!dict->is_fixed(kDicts) || items.size() > 2 * kMostItems) return std::nullopt;
  const Value* const wanted = as_key(key);
  if (wanted == nullptr) return std::nullopt;
  for (size_t i = 0; i + 1 < items.size(); i += 2) {
    const std::optional<bool> same = equal_keys(items[i], *wanted);
    if (!same) return std::nullopt;
    if (*same) return i;
  }
  return items.size();
}

Fact Folder::get_item(Fact container, Fact key) {
  if (container->is(Form::kTuple)) return subscript(container->items, key);
  const std::span<const Value> items = container->value.items();
  if (container->is_fixed(kSequences)) {
    const auto position = position_in(items.size(), as_int(key));
    return position ? part(container, items[*position], key->value) : nullptr;
  }
  if (const std::string_view text = container->value.text();
      container->is_fixed(kStr) && is_ascii(text)) {
    const auto picked = span_of(*this, text.size(), key);
    if (!picked) return nullptr;
    return derived(Value::str(std::string(text.substr(picked->first, picked->second))),
                   {{container}});
  }
  const std::optional<size_t> place = find(container, key);
  return place && *place < items.size() ? part(container, items[*place + 1], items[*place])
                                        : nullptr;
}

Fact Folder::get_attribute(Fact owner, const std::string& name) {
  if (owner->is(Form::kRecord)) {
    const std::optional<ColumnIndex> column = program_.schema.find(name);
    return column ? field(*column) : nullptr;
  }
  if (!owner->is_fixed(kinds_of(Kind::kObject)) ||
      program_.classes[owner->value.number()].properties.contains(name)) {
    return nullptr;
  }
  const std::span<const Value> items = owner->value.items();
  for (size_t i = 0; i + 1 < items.size(); i += 2) {
    if (items[i].text() == name) return part(owner, items[i + 1], items[i]);
  }
  return nullptr;
}

std::optional<bool> Folder::identical(Fact left, Fact right) const {
  if (left->is_fixed(kNone)) std::swap(left, right);
  if (is_class(left) && is_class(right)) return left->value == right->value;
  if (are_numbered(left, right, program_)) return left->value.number() == right->value.number();
  if (!right->is_fixed(kNone)) return std::nullopt;
  if (left->is(Form::kFixed)) return left->is_fixed(kNone);
  const bool is_something = left->is(Form::kTuple) || left->is(Form::kRecord) ||
                            left->is(Form::kLocal) || left->is(Form::kFunction) ||
                            (left->column && (left->kinds & kNone) == 0);
  return is_something ? std::optional(false) : std::nullopt;
}

std::optional<bool> Folder::contains(Fact container, Fact key) const {
  const std::span<const Value> items = container->value.items();
  if (const auto place = find(container, key)) return *place < items.size();
  if (!container->is_fixed(kSequences | kSets) || !key->is_fixed(kStr) ||
      items.size() > kMostItems) {
    return std::nullopt;
  }
  for (const Value& item : items) {
    const std::optional<bool> same = equal_keys(item, key->value);
    if (same != false) return same;
  }
  return false;
}

Fact Folder::compare(const Name& relation, Fact left, Fact right) {
  std::optional<bool> holds;
  if (relation.has(kIdentifies) ||
      (relation == Operation::kEqual && are_numbered(left, right, program_))) {
    holds = identical(left, right);
  } else if (relation.has(kSearches)) {
    holds = contains(right, left);
  } else if (is_structural(left) && is_structural(right)) {
    const int64_t a = left->value.number();
    const int64_t b = right->value.number();
    const char order = a < b ? '<' : a > b ? '>' : '=';
    holds =
        relation == Operation::kNotEqual ? a == b : std::ranges::count(relation.text(), order) > 0;
  } else if (relation.has(kEquates) && left->is(Form::kFixed) && right->is(Form::kFixed) &&
             ((left->kinds | right->kinds) & (kStr | kNone)) != 0) {
    holds = equal_keys(left->value, right->value);
  }
  if (!holds) return nullptr;
  return literal(Value::boolean(
      *holds != among(relation, {Operation::kIsNot, Operation::kNotIn, Operation::kNotEqual})));
}

Fact Folder::arithmetic(const Name& symbol, Fact left, Fact right) {
  if (left->is_fixed(kInt) && right->is_fixed(kInt)) {
    if (!is_structural(left) || !is_structural(right)) return nullptr;
    const auto result = of_ints(symbol, left->value.number(), right->value.number());
    return result ? derived(Value::integer(*result), {{left, right}}) : nullptr;
  }
  if (!in_tree || !left->is_fixed(kInt | kFloat) || !right->is_fixed(kInt | kFloat)) return nullptr;
  const auto as_double = [](Fact number) {
    return number->is_fixed(kFloat) ? number->value.as_float()
                                    : static_cast<double>(number->value.number());
  };
  const double a = as_double(left);
  const double b = as_double(right);
  double result = NAN;
  if (symbol == Operation::kPlus) result = a + b;
  if (symbol == Operation::kMinus) result = a - b;
  if (symbol == Operation::kTimes) result = a * b;
  if (symbol == Operation::kDivide && b != 0) result = a / b;
  return std::isnan(result) ? nullptr : derived(Value::real(result), {{left, right}});
}

std::optional<bool> Folder::is_instance(Fact value, Fact type) const {
  static const std::map<std::string_view, Kinds> kInstances = {
      {"builtins.bool", kBool},
      {"builtins.int", kWhole},
      {"builtins.float", kFloat},
      {"builtins.str", kStr},
      {"builtins.dict", kDicts},
      {"builtins.list", kinds_of(Kind::kList)},
      {"builtins.tuple", kinds_of(Kind::kTuple)},
      {"builtins.set", kinds_of(Kind::kSet)},
      {"collections.Counter", kinds_of(Kind::kCounter)},
      {"collections.defaultdict", kinds_of(Kind::kDefaultDict)},
      {"decimal.Decimal", kDecimal}};
  if (type->is(Form::kTuple)) {
    for (const Fact each : type->items) {
      const std::optional<bool> holds = is_instance(value, each);
      if (holds != false) return holds;
    }
    return false;
  }
  const auto found = type->is_fixed(kinds_of(Kind::kLibrary)) ? kInstances.find(type->value.text())
                                                              : kInstances.end();
  if (found == kInstances.end() && !is_class(type)) return std::nullopt;
  if (value->is_fixed(kBuiltInData)) return !is_class(type) && value->is_fixed(found->second);
  if (!value->is_fixed(kinds_of(Kind::kObject))) return std::nullopt;
  if (is_class(type) && type->value.items()[0].number() == value->value.number()) return true;
  const Class& own = program_.classes[value->value.number()];
  const bool stands_alone =
      own.bases.empty() && (own.kind == ClassKind::kPlain || own.kind == ClassKind::kDataclass);
  return stands_alone ? std::optional(false) : std::nullopt;
}

Fact Folder::call(const std::string& name, std::span<const Fact> arguments) {
  if (name == Operation::kIsInstance && arguments.size() == 2) {
    const std::optional<bool> holds = is_instance(arguments[0], arguments[1]);
    return holds ? literal(Value::boolean(*holds)) : nullptr;
  }
  if (arguments.size() != 1) return nullptr;
  const Fact only = arguments[0];
  if (name == Operation::kLen && only->is(Form::kTuple)) return count(only->items.size());
  if (name == Operation::kLen && only->is_fixed(kSequences | kSets | kDicts)) {
    return count(length_of(only->value));
  }
  if (name == Operation::kType && only->is_fixed(kinds_of(Kind::kObject))) {
    return literal(Value::of_text(Kind::kBuilt, "class", {Value::integer(only->value.number())}));
  }
  if (name != Operation::kInt || !only->is_fixed(kStr)) return nullptr;
  const std::string_view digits = only->value.text();
  int64_t number = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number);
  const bool is_short = digits.size() < 20;
  return error == std::errc() && end == digits.end() && is_short
             ? derived(Value::integer(number), arguments)
             : nullptr;
}

Fact Folder::fold(const Instruction& instruction, std::span<const Fact> arguments) {
  const Name& name = instruction.name;
  if (!instruction.keywords.empty()) return nullptr;
  switch (instruction.op) {
    case Op::kConstant:
      return literal(instruction.constant);
    case Op::kMove:
      return arguments[0];
    case Op::kRecord:
      return keep({.form = Form::kRecord});
    case Op::kField:
      return field(instruction.index);
    case Op::kFieldByName: {
      const bool is_current = arguments.size() == 1 || arguments[1]->is(Form::kRecord);
      const auto column = is_current && arguments[0]->is_fixed(kStr)
                              ? program_.schema.find(arguments[0]->value.text())
                              : std::nullopt;
      return column ? field(*column) : nullptr;
    }
    case Op::kUnary: {
      const auto holds = name.has(kTestsTruth) ? truth(arguments[0]) : std::nullopt;
      return holds ? literal(Value::boolean(*holds == (name == Operation::kTruth))) : nullptr;
    }
    case Op::kBinary:
    case Op::kInPlace:
      return arithmetic(name, arguments[0], arguments[1]);
    case Op::kCompare:
      return compare(name, arguments[0], arguments[1]);
    case Op::kGetItem:
      return get_item(arguments[0], arguments[1]);
    case Op::kGetAttribute:
      return get_attribute(arguments[0], name);
    case Op::kUnpack: {
      std::optional<Facts> items = items_of(arguments[0]);
      return items && items->size() == instruction.index ? tuple(std::move(*items)) : nullptr;
    }
    case Op::kMakeTuple:
      return tuple({arguments.begin(), arguments.end()});
    case Op::kMakeSlice:
      return keep({.form = Form::kSlice, .items = {arguments.begin(), arguments.end()}});
    case Op::kMakeFunction:
      return keep({.form = Form::kFunction,
                   .index = instruction.index,
                   .items = {arguments.begin(), arguments.end()}});
    case Op::kCallMethod: {
      const bool gets = name == Operation::kGet && (arguments.size() == 2 || arguments.size() == 3);
      const auto place = gets ? find(arguments[0], arguments[1]) : std::nullopt;
      if (!place) return nullptr;
      if (*place < arguments[0]->value.items().size()) return get_item(arguments[0], arguments[1]);
      return arguments.size() == 3 ? arguments[2] : literal(Value::none());
    }
    case Op::kCallLibrary:
      if (name == Operation::kGetattr && arguments.size() == 2 && arguments[1]->is_fixed(kStr)) {
        return get_attribute(arguments[0], std::string(arguments[1]->value.text()));
      }
      return call(name, arguments);
    default:
      return nullptr;
  }
}

}  // namespace chunkwise::analysis
