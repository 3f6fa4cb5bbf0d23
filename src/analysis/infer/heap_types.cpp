// The types that abstract values have.
#include <algorithm>

#include "analysis/infer/heap.h"
#include "program/packages.h"
#include "program/packing.h"

namespace chunkwise::analysis {
namespace {

constexpr int kMaxDepth = 5;  // Of the containers in a type.

// If it is a dict or list that keeps the keys or the length that it is made with.
void add_fields(const Heap& heap, const Object& object, int depth, Shape& shape) {
  const auto is_field = [](const Object::Part& part) {
    return part.from_birth && part.key.kind() == Kind::kStr;
  };
  if (object.loses_items || object.shifts || object.parts.size() > kMostItemsInColumns || depth > 2)
    return;
  if (object.kind == Kind::kDict && object.rest.kinds == 0 && object.rest.objects.empty() &&
      std::ranges::all_of(object.parts, is_field)) {
    for (const Object::Part& part : object.parts) {
      shape.field_names.emplace_back(part.key.text());
      shape.fields.push_back(type_from(heap, part.value, depth + 1));
    }
  } else if (object.kind == Kind::kList &&
             std::cmp_less_equal(object.length, kMostItemsInColumns)) {
    for (int64_t i = 0; i < object.length; ++i) {
      const Value position = Value::integer(i);
      shape.fields.push_back(type_from(heap, heap.item(object, &position), depth + 1));
    }
  }
}

Shape shape_from(const Heap& heap, const Object& object, int depth) {
  Shape shape{.kind = object.kind == kRange ? Kind::kBuilt : object.kind};
  const auto add = [&](const Abstract& part) {
    shape.parts.push_back(type_from(heap, part, depth + 1));
  };
  if (object.kind == Kind::kObject) {
    shape.number = object.index;
    for (const Object::Part& part : object.parts) {
      shape.names.emplace_back(part.key.text());
      add(part.value);
    }
  } else if (object.kind == Kind::kTuple && object.length != kAnyLength &&
             std::cmp_less_equal(object.length, kMaxTuplePositions)) {
    for (shape.number = 0; shape.number < object.length; ++shape.number) {
      const Value position = Value::integer(shape.number);
      add(heap.item(object, &position));
    }
  } else if (object.is(kSequences | kSets | kDicts)) {
    if (object.kind == Kind::kTuple) shape.number = kAnyLength;
    if (object.is(kDicts)) add(object.keys);
    add(heap.item(object, nullptr));
    if (object.kind == Kind::kDefaultDict) add(object.factory);
    add_fields(heap, object, depth, shape);
  } else if (object.kind != Kind::kFunction) {
    shape.names.push_back(object.name);
  }
  return shape;
}

}  // namespace

bool has_type(const Heap& heap, const Abstract& value) {
  Abstract level = value;
  for (int depth = 0; depth < kMaxDepth; ++depth) {
    for (const uint32_t id : std::exchange(level, {}).objects) {
      if (heap[id].kind == kIterator) return false;
      level.merge(heap.contents(heap[id]));
    }
  }
  return level.objects.empty();
}

Type type_from(const Heap& heap, const Abstract& value, int depth) {
  Type type;
  for (int bit = 1; bit <= static_cast<int>(Kind::kBuilt); ++bit) {
    const auto kind = static_cast<Kind>(bit);
    if ((value.kinds & kinds_of(kind)) == 0) continue;
    Shape shape{.kind = kind};
    if (kind == Kind::kBuilt) shape.names.emplace_back(packages_are_loaded ? kAnyPackageValue : "");
    widen(type, Type{{std::move(shape)}});
  }
  for (const uint32_t id : value.objects) {
    if (depth == kMaxDepth || heap[id].kind == kIterator) continue;
    widen(type, Type{{shape_from(heap, heap[id], depth)}});
  }
  return type;
}

}  // namespace chunkwise::analysis
