#include "program/type.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

#include "base/codec.h"

namespace chunkwise {
namespace {

size_t part_count(const Value& value) {
  switch (value.kind()) {
    case Kind::kTuple:
      return value.items().size() > kMaxTuplePositions ? 1 : value.items().size();
    case Kind::kList:
    case Kind::kSet:
    case Kind::kFrozenSet:
    case Kind::kDeque:
      return 1;
    case Kind::kDict:
    case Kind::kCounter:
    case Kind::kOrderedDict:
      return 2;
    case Kind::kDefaultDict:
      return 3;
    case Kind::kObject:
      return value.items().size() / 2;
    case Kind::kFunction:
      return value.items().size();
    default:
      return 0;
  }
}

// The shape of `value`, with nothing yet seen in its parts.
Shape outline(const Value& value) {
  Shape shape{.kind = value.kind()};
  const auto items = value.items();
  if (shape.kind == Kind::kTuple) {
    shape.number = items.size() > kMaxTuplePositions ? kAnyLength : std::ssize(items);
  } else if (shape.kind == Kind::kObject || shape.kind == Kind::kFunction) {
    shape.number = value.number();
  } else if (shape.kind == Kind::kLibrary || shape.kind == Kind::kBuilt) {
    shape.names.emplace_back(value.text());
  }
  if (shape.kind == Kind::kObject) {
    for (size_t i = 0; i + 1 < items.size(); i += 2)
      shape.names.emplace_back(items[i].text());
  }
  shape.parts.resize(part_count(value));
  return shape;
}

bool outline_less(const Shape& left, const Shape& right) {
  const auto rank = [](const Shape& shape) {
    return std::tuple<Kind, int64_t, const std::vector<std::string>&, size_t>(
        shape.kind, shape.number, shape.names, shape.parts.size());
  };
  return rank(left) < rank(right);
}

// Whether `shape` is the outline of `value`, without making that.
bool is_outline(const Shape& shape, const Value& value) {
  if (shape.kind != value.kind() || shape.parts.size() != part_count(value)) return false;
  const auto items = value.items();
  switch (shape.kind) {
    case Kind::kTuple:
      return (shape.number == kAnyLength) == (items.size() > kMaxTuplePositions);
    case Kind::kLibrary:
    case Kind::kBuilt:
      return shape.names[0] == value.text();
    case Kind::kObject:
      for (size_t i = 0; i < shape.names.size(); ++i) {
        if (shape.names[i] != items[2 * i].text()) return false;
      }
      [[fallthrough]];
    case Kind::kFunction:
      return shape.number == value.number();
    default:
      return true;
  }
}

// Calls `visit` on each item of `value` with the part of `shape` that describes it.
template <class ShapeType, class Visitor>
void for_each_part(ShapeType& shape, const Value& value, Visitor visit) {
  auto items = value.items();
  if (shape.parts.empty() || items.empty()) return;
  if (shape.kind == Kind::kObject) {
    for (size_t i = 0; i < shape.parts.size(); ++i)
      visit(shape.parts[i], items[2 * i + 1]);
    return;
  }
  size_t period = shape.parts.size();
  if (shape.kind == Kind::kDefaultDict) {
    visit(shape.parts[--period], items.back());
    items = items.first(items.size() - 1);
  }
  for (size_t i = 0; i < items.size(); ++i)
    visit(shape.parts[i % period], items[i]);
}

// The shape in `type` that has this outline, which is added if it is new.
Shape& place_of(Type& type, const Shape& shape) {
  auto place = std::ranges::lower_bound(type.shapes, shape, outline_less);
  if (place == type.shapes.end() || outline_less(shape, *place)) {
    place = type.shapes.insert(place, shape);
  }
  return *place;
}

uint32_t new_number(int64_t number, std::span<const uint32_t> classes) {
  if (static_cast<uint64_t>(number) >= classes.size()) {
    throw Error(ErrorCode::kCorrupt, "a held object is of no known class");
  }
  return classes[number];
}

std::string describe(const Shape& shape) {
  if (shape.kind == Kind::kLibrary && !shape.names.empty()) return shape.names[0];
  std::string text(name_of(shape.kind));
  if (shape.kind == Kind::kObject || shape.kind == Kind::kFunction) {
    text += fmt::format("#{}", shape.number);
  }
  for (size_t i = 0; i < shape.parts.size(); ++i) {
    text += i == 0 ? "[" : ", ";
    if (i < shape.names.size()) text += shape.names[i] + ": ";
    text += to_string(shape.parts[i]);
  }
  if (shape.kind == Kind::kTuple && shape.number == kAnyLength) text += ", ...";
  return shape.parts.empty() ? text : text + "]";
}

void forget_fields(Shape& shape) {
  shape.fields.clear();
  shape.field_names.clear();
}

void note_mutable_keys(Shape& shape, const Value& value) {
  const size_t stride = shape.kind == Kind::kDict ? 2 : 1;
  const auto items = value.items();
  for (size_t i = 0; shape.mutable_keys && i < items.size(); i += stride) {
    if (!is_mutable_container(items[i + stride - 1].kind())) continue;
    add_mutable_key(shape, stride == 2 ? items[i] : Value::integer(static_cast<int64_t>(i)));
  }
}

void widen(Type& type, const Value& value, bool notes_keys) {
  const auto known = std::ranges::find_if(
      type.shapes, [&](const Shape& shape) { return is_outline(shape, value); });
  const bool is_new = known == type.shapes.end();
  Shape& shape = is_new ? place_of(type, outline(value)) : *known;
  if (shape.kind == Kind::kDict || shape.kind == Kind::kList) {
    if (is_new) shape.mutable_keys.emplace();
    forget_fields(shape);
    notes_keys ? note_mutable_keys(shape, value) : shape.mutable_keys.reset();
  }
  for_each_part(shape, value,
                [=](Type& part, const Value& item) { widen(part, item, notes_keys); });
}

}  // namespace

void Type::save(Encoder& encoder) const {
  encoder(static_cast<uint32_t>(shapes.size()));
  for (const Shape& shape : shapes)
    encoder(shape.kind, shape.number, shape.names, shape.parts, shape.mutable_keys, shape.fields,
            shape.field_names);
}

void Type::load(Decoder& decoder) {
  const Decoder::Nesting nesting(decoder);
  uint32_t count = 0;
  decoder(count);
  shapes.clear();
  for (uint32_t i = 0; i < count; ++i) {
    Shape& shape = shapes.emplace_back();
    decoder(shape.kind, shape.number, shape.names, shape.parts, shape.mutable_keys, shape.fields,
            shape.field_names);
    if (shape.kind > Kind::kBuilt) throw Error(ErrorCode::kCorrupt, "a type has an unknown kind");
  }
}

void widen(Type& type, const Value& value) {
  widen(type, value, false);
}

bool is_mutable_container(Kind kind) {
  return kind > Kind::kTuple && kind < Kind::kRecord && kind != Kind::kFrozenSet;
}

void add_mutable_key(Shape& shape, const Value& key) {
  constexpr size_t kMostKeys = 8;
  std::optional<std::vector<Value>>& keys = shape.mutable_keys;
  if (!keys || std::ranges::count(*keys, key) != 0) return;
  const bool is_name = key.kind() == (shape.kind == Kind::kDict ? Kind::kStr : Kind::kInt);
  is_name && keys->size() < kMostKeys ? keys->push_back(key) : keys.reset();
}

void widen_box(Type& type, const Value& value) {
  widen(type, value, true);
}

void widen(Type& type, const Type& other) {
  for (const Shape& shape : other.shapes) {
    Shape& place = place_of(type, shape);
    if (place.fields.size() != shape.fields.size() || place.field_names != shape.field_names)
      forget_fields(place);
    for (size_t i = 0; i < place.fields.size(); ++i)
      widen(place.fields[i], shape.fields[i]);
    if (!shape.mutable_keys) place.mutable_keys.reset();
    for (const Value& key : shape.mutable_keys.value_or(std::vector<Value>()))
      add_mutable_key(place, key);
    for (size_t i = 0; i < shape.parts.size(); ++i)
      widen(place.parts[i], shape.parts[i]);
  }
}

bool has_shape(const Type& type, const std::function<bool(const Shape&)>& test) {
  return std::ranges::any_of(type.shapes, [&](const Shape& shape) {
    return test(shape) || std::ranges::any_of(
                              shape.parts, [&](const Type& part) { return has_shape(part, test); });
  });
}

Type renumber_classes(const Type& type, std::span<const uint32_t> classes) {
  Type result;
  for (Shape shape : type.shapes) {
    if (shape.kind == Kind::kObject) shape.number = new_number(shape.number, classes);
    for (Type& part : shape.parts)
      part = renumber_classes(part, classes);
    for (Type& field : shape.fields)
      field = renumber_classes(field, classes);
    widen(result, Type{{std::move(shape)}});
  }
  return result;
}

Value renumber_classes(const Value& value, std::span<const uint32_t> classes) {
  if (value.items().empty() && value.kind() != Kind::kObject) return value;
  std::vector<Value> items;
  for (const Value& item : value.items())
    items.push_back(renumber_classes(item, classes));
  if (value.kind() == Kind::kBuilt) {
    return Value::of_text(Kind::kBuilt, std::string(value.text()), std::move(items));
  }
  return Value::of_items(
      value.kind(), std::move(items),
      value.kind() == Kind::kObject ? new_number(value.number(), classes) : value.number());
}

Type type_of(const Value& value) {
  Type type;
  widen(type, value);
  return type;
}

std::string to_string(const Type& type) {
  if (type.shapes.empty()) return "?";
  std::string text;
  for (const Shape& shape : type.shapes)
    text += (text.empty() ? "" : " | ") + describe(shape);
  return text;
}

}  // namespace chunkwise
