// The shape of a variable's value at loop entry: what native code is specialised on. It does not
// vary with scalar values, nor with the lengths of containers other than short tuples.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "program/value.h"

namespace chunkwise {

struct Type;

// A longer tuple is described like a list.
inline constexpr size_t kMaxTuplePositions = 12;
inline constexpr int64_t kAnyLength = -1;

struct Shape {
  Kind kind = Kind::kUnbound;
  // kTuple: its length, or kAnyLength. kObject: its class. kFunction: its function.
  int64_t number = 0;
  // kObject: its attributes. kLibrary and kBuilt: the one name.
  std::vector<std::string> names;
  // A tuple's positions, an object's attributes or a function's captures; the items of a sequence
  // or set; the keys and the values of a dict, and then a defaultdict's factory.
  std::vector<Type> parts;
  // kDict and kList, in a box: the only keys or indexes at which it has containers, if they are
  // few.
  std::optional<std::vector<Value>> mutable_keys;
  // kDict and kList, only for choosing columns: if all are likely to have the same few strs as
  // keys, or the same length, what is at each. A list's have no names.
  std::vector<Type> fields;
  std::vector<std::string> field_names;

  bool operator==(const Shape&) const = default;
};

// Any one of `shapes`. With none, no value has been seen: the items of an empty list, say.
struct Type {
  std::vector<Shape> shapes;  // Sorted; no two differ only in the types of their parts.

  bool operator==(const Type&) const = default;

  void save(Encoder& encoder) const;
  void load(Decoder& decoder);
};

Type type_of(const Value& value);

// Makes `type` cover `value` too.
void widen(Type& type, const Value& value);
void widen(Type& type, const Type& other);
// The same, but it also notes Shape::mutable_keys, which tell `row["count"]` from `row["seen"]`.
void widen_box(Type& type, const Value& value);
// Its step for a dict or list that has a container at `key`.
void add_mutable_key(Shape& shape, const Value& key);

// Whether it is a list, set, deque or dict.
bool is_mutable_container(Kind kind);

// Whether `test` holds of a shape in `type`, at any depth.
bool has_shape(const Type& type, const std::function<bool(const Shape&)>& test);

// With `classes[n]` in place of each class number n.
Type renumber_classes(const Type& type, std::span<const uint32_t> classes);
Value renumber_classes(const Value& value, std::span<const uint32_t> classes);

std::string to_string(const Type& type);

}  // namespace chunkwise
