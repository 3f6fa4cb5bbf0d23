#include "analysis/infer/heap.h"

#include <algorithm>

#include "analysis/infer/effort.h"
#include "base/probe.h"
#include "program/compare.h"
#include "program/packing.h"
#include "program/sort_key.h"

namespace chunkwise::analysis {
namespace {

// A larger container is described by the union of its items.
constexpr size_t kMaxParts = 48;

template <class Parts>
auto find_part(Parts& parts, const Value& key) {
  return std::ranges::find_if(parts, [&](const auto& part) { return same_key(part.key, key); });
}

// Whether the key can name a part. A negative index names a different one at each length.
bool names_part(const Object& object, const Value* key) {
  if (key == nullptr) return false;
  if (object.is(kSequences)) return key->kind() == Kind::kInt && key->number() >= 0;
  return (kinds_of(key->kind()) & (kStr | kInt | kBool | kNone)) != 0;
}

// Large ints have no sort keys, but compare as the others do.
Type with_small_ints(Type type) {
  for (Shape& shape : type.shapes) {
    if (shape.kind == Kind::kBigInt) shape.kind = Kind::kInt;
    std::ranges::transform(shape.parts, shape.parts.begin(), with_small_ints);
  }
  return type;
}

}  // namespace

bool is_callable(std::string_view name) {
  return name == "class" || name.starts_with("operator.") || name.starts_with("functools.");
}

Kinds kinds_of_column(const Column& column) {
  return kinds_of(kind_of(column.type)) | (column.nullable ? kNone : 0);
}

uint32_t Heap::add(Kind kind, uint32_t index) {
  CW_CHECK(kind != Kind::kFunction || index < program_.functions.size());
  CW_CHECK(kind != Kind::kObject || index < program_.classes.size());
  Object& object = objects_.emplace_back(Object{.kind = kind, .index = index});
  object.is_mutable = object.is(kDicts | kinds_of(Kind::kList, Kind::kSet, Kind::kDeque));
  if (kind == Kind::kObject) object.is_mutable = program_.classes[index].is_mutable();
  changed_ = true;
  return objects_.size() - 1;
}

Abstract Heap::describe(const Value& value) {
  // A plan takes hundreds of inferences, and each would go through a long list again.
  constexpr uint64_t kLargeValue = 1000;
  Effort::Descriptions* const known = Effort::descriptions();
  const Value* const items = value.items().data();
  if (known != nullptr && known->contains(items)) return add_copy(known->at(items));
  const uint32_t first = size();
  absorbed_ = 0;
  Abstract result;
  absorb(result, value);
  if (known != nullptr && absorbed_ > kLargeValue)
    (*known)[items] = {value, result, first, {objects_.begin() + first, objects_.end()}};
  return result;
}

Abstract Heap::add_copy(const Description& description) {
  CW_PROBE("a large value was described once");
  const auto renumber = [&, first = size()](Abstract& value) {
    for (const uint32_t id : std::exchange(value.objects, {})) {
      value.objects.insert(id - description.first + first);
    }
  };
  for (Object object : description.objects) {
    std::ranges::for_each(object.parts, renumber, &Object::Part::value);
    for (Abstract* const held : {&object.rest, &object.keys, &object.factory}) {
      renumber(*held);
    }
    Object& added = objects_[add(object.kind, object.index)];
    object.is_mutable = added.is_mutable;
    added = std::move(object);
  }
  Abstract whole = description.whole;
  renumber(whole);
  return whole;
}

Abstract Heap::describe(const Type& type, bool at_entry) {
  Abstract result;
  for (const Shape& shape : type.shapes) {
    if (shape.kind < Kind::kTuple || shape.kind == Kind::kRecord || shape.kind == Kind::kBuilt) {
      result.kinds |= kinds_of(shape.kind);
      continue;
    }
    const uint32_t id = add(shape.kind, shape.kind == Kind::kObject ? shape.number : 0);
    result.objects.insert(id);
    Object& object = objects_[id];
    object.at_entry = at_entry;
    if (shape.kind == Kind::kLibrary) object.name = shape.names.at(0);
    if (shape.kind == Kind::kTuple) object.length = shape.number;
    for (size_t i = 0; i < shape.parts.size(); ++i) {
      const Abstract part = describe(shape.parts[i], at_entry);
      if (shape.kind == Kind::kObject) {
        object.parts.push_back({Value::str(shape.names.at(i)), part, true});
      } else if (object.length != kAnyLength) {
        object.parts.push_back({Value::integer(static_cast<int64_t>(i)), part, true});
      } else {
        (!object.is(kDicts) || i == 1 ? object.rest : i == 0 ? object.keys : object.factory) = part;
      }
    }
    if (shape.mutable_keys && !shape.mutable_keys->empty()) {
      Type immutable = shape.parts.back();
      const auto is_mutable = [](const Shape& each) { return is_mutable_container(each.kind); };
      // Where no value is immutable, naming the keys would tell nothing.
      if (std::erase_if(immutable.shapes, is_mutable) == 0 || immutable.shapes.empty()) continue;
      const Abstract rest = describe(immutable, at_entry);
      Object& named = objects_[id];
      for (const Value& key : *shape.mutable_keys) {
        named.parts.push_back({key, named.rest, false});
      }
      named.rest = rest;
    }
  }
  return result;
}

void Heap::absorb(Abstract& into, const Value& value) {
  ++absorbed_;
  const Kind kind = value.kind();
  if (kind < Kind::kTuple || kind == Kind::kRecord ||
      (kind == Kind::kBuilt && !is_callable(value.text()))) {
    into.kinds |= kinds_of(kind);
    return;
  }
  const bool is_class = kind == Kind::kBuilt && value.text() == "class";
  const bool indexed = kind == Kind::kObject || kind == Kind::kFunction;
  const uint32_t index = indexed ? value.number() : is_class ? value.items()[0].number() : 0;
  for (const uint32_t id : into.objects) {
    Object& object = objects_[id];
    if (object.kind == kind && object.index == index && object.name == value.text()) {
      absorb_parts(object, value, false);
      return;
    }
  }
  const uint32_t id = add(kind, index);
  into.objects.insert(id);
  objects_[id].name = value.text();
  objects_[id].at_entry = true;
  absorb_parts(objects_[id], value, true);
}

void Heap::absorb_parts(Object& object, const Value& value, bool first) {
  std::span<const Value> items = value.items();
  if (object.kind == Kind::kDefaultDict) {
    absorb(object.factory, items.back());
    items = items.first(items.size() - 1);
  }
  const bool paired = object.is(kDicts) || object.kind == Kind::kObject;
  const auto count = static_cast<int64_t>(paired ? items.size() / 2 : items.size());
  object.length = first || object.length == count ? count : kAnyLength;
  object.bounded = object.kind == Kind::kDeque && value.number() >= 0;

  const bool by_part = !object.is(kSets) && (static_cast<size_t>(count) <= kMaxParts ||
                                             object.is(kinds_of(Kind::kObject, Kind::kFunction)));
  IndexSet present;
  for (int64_t i = 0; i < count; ++i) {
    const Value& item = items[paired ? 2 * i + 1 : i];
    if (object.is(kDicts)) absorb(object.keys, items[2 * i]);
    if (by_part) {
      const Value key = paired ? items[2 * i] : Value::integer(i);
      const size_t at = find_part(object.parts, key) - object.parts.begin();
      if (names_part(object, &key) && (at < object.parts.size() || first)) {
        if (first) object.parts.push_back({.key = key, .from_birth = true});
        present.insert(at);
        absorb(object.parts[at].value, item);
        continue;
      }
    }
    absorb(object.rest, item);
  }
  for (size_t at = 0; at < object.parts.size(); ++at) {
    object.parts[at].from_birth &= present.contains(at);
  }
}

Abstract Heap::item(const Object& object, const Value* key) const {
  Effort::spend(1 + object.parts.size());
  Abstract result = object.rest;
  const bool exact = names_part(object, key) && !object.shifts;
  for (const Object::Part& part : object.parts) {
    if (!exact || same_key(part.key, *key)) result.merge(part.value);
  }
  if (object.kind == Kind::kCounter) result.kinds |= kInt;
  return result;
}

Abstract Heap::item(const Abstract& container, const Value* key) const {
  Abstract result;
  if ((container.kinds & kStr) != 0) result.kinds |= kStr;
  if ((container.kinds & kBytes) != 0) result.kinds |= kInt | kBytes;
  if ((container.kinds & (kBuilt | kForeign)) != 0) result.kinds |= kScalars;
  for (const uint32_t id : container.objects) {
    // A named tuple's parts go by name, and its subscripts by position.
    const Object& object = objects_[id];
    const bool is_by_key = object.kind != Kind::kObject || program_.classes[object.index].table;
    result.merge(item(object, is_by_key ? key : nullptr));
  }
  return result;
}

Kinds Heap::operand_kinds(const Abstract& value) const {
  Kinds kinds = value.kinds;
  for (const uint32_t id : value.objects) {
    const Object& object = objects_[id];
    if (object.kind == Kind::kObject && program_.classes[object.index].kind == ClassKind::kEnum) {
      kinds |= attribute(object, "value").kinds;
    }
  }
  return kinds;
}

Abstract Heap::attribute(const Object& object, const std::string& name) const {
  const Value key = Value::str(name);
  return item(object, &key);
}

bool Heap::always_has(const Object& object, const Value& key) const {
  if (object.loses_items) return false;
  if (object.is(kSequences)) {
    return key.kind() == Kind::kInt && object.length != kAnyLength &&
           key.number() >= -object.length && key.number() < object.length;
  }
  if (!names_part(object, &key)) return false;
  const auto part = find_part(object.parts, key);
  return part != object.parts.end() && part->from_birth;
}

Abstract Heap::iterated(const Abstract& iterable) const {
  Abstract result = item(Abstract{.kinds = iterable.kinds}, nullptr);
  for (const uint32_t id : iterable.objects) {
    const Object& object = objects_[id];
    result.merge(object.is(kDicts) ? object.keys : item(object, nullptr));
    if (object.kind == Kind::kObject && program_.classes[object.index].table) result.kinds |= kStr;
  }
  return result;
}

void Heap::put(uint32_t id, const Value* key, const Abstract& value, bool from_birth) {
  Object& object = objects_[id];
  if (!names_part(object, key)) return grow(object.rest, value);
  auto part = find_part(object.parts, *key);
  if (part == object.parts.end()) {
    part = object.parts.insert(part, {.key = *key, .from_birth = from_birth});
    changed_ = true;
  }
  grow(part->value, value);
}

void Heap::add_key(uint32_t id, Abstract key) {
  for (const uint32_t object : key.objects) {
    if (objects_[object].is_mutable && objects_[object].kind != Kind::kObject)
      key.objects.erase(object);
  }
  grow(objects_[id].is(kSets) ? objects_[id].rest : objects_[id].keys, key);
}

Abstract Heap::contents(const Object& object) const {
  Abstract result = item(object, nullptr);
  result.merge(object.keys);
  return result;
}

Abstract Heap::everything_in(const Abstract& value) const {
  Abstract result = value;
  IndexSet done;
  while (done != result.objects) {
    for (const uint32_t id : result.objects) {
      if (!done.insert(id)) continue;
      const Object& object = objects_[id];
      Effort::spend(3 + object.parts.size());
      for (const Abstract* const held : {&object.rest, &object.keys, &object.factory}) {
        result.merge(*held);
      }
      for (const Object::Part& part : object.parts) {
        result.merge(part.value);
      }
      if (object.kind == Kind::kCounter) result.kinds |= kInt;
    }
  }
  return result;
}

IndexSet Heap::reach(const Abstract& value) const {
  return everything_in(value).objects;
}

IndexSet Heap::mutable_reach(const Abstract& value) const {
  IndexSet objects = reach(value);
  for (const uint32_t id : objects) {
    if (!objects_[id].is_mutable) objects.erase(id);
  }
  return objects;
}

bool Heap::is_hashable(const Abstract& value) const {
  const Abstract all = everything_in(value);
  // A signalling NaN has no hash, nor has a slice or an array.
  return (object_kinds(all.objects) & ~kinds_of(Kind::kTuple, Kind::kFrozenSet)) == 0 &&
         (all.kinds & (kDecimal | kBuilt | kForeign)) == 0;
}

bool Heap::may_hold_nan(const Abstract& value) const {
  return (everything_in(value).kinds & (kFloat | kDecimal | kBuilt)) != 0;
}

bool Heap::is_totally_ordered(const Abstract& value) const {
  return (object_kinds(reach(value)) & ~kinds_of(Kind::kTuple)) == 0 && has_type(*this, value) &&
         chunkwise::is_totally_ordered(with_small_ints(type_from(*this, value)));
}

bool Heap::holds_loose_set(const Abstract& value) const {
  return std::ranges::any_of(reach(value),
                             [&](uint32_t id) { return objects_[id].is_loose_set(); });
}

Kinds Heap::object_kinds(const IndexSet& objects) const {
  Kinds kinds = 0;
  for (const uint32_t id : objects) {
    kinds |= kinds_of(objects_[id].kind);
  }
  return kinds;
}

}  // namespace chunkwise::analysis
