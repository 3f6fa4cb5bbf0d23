#include "plan/route/likely_types.h"

#include <algorithm>

namespace chunkwise::analysis {
namespace {

// A part that can change often keeps its first 0 or None in a few entries, so it gets a union.
Type likely_part(Type type, bool can_change) {
  const bool has_float = has_kind(type, Kind::kFloat) || has_kind(type, Kind::kDecimal);
  const bool has_int = has_kind(type, Kind::kInt);
  std::erase_if(type.shapes, [&](const Shape& shape) {
    const bool is_outgrown =
        (shape.kind == Kind::kInt && has_float) || (shape.kind == Kind::kBool && has_int);
    return shape.kind == Kind::kBigInt || (is_outgrown && !can_change);
  });
  for (Shape& shape : type.shapes) {
    for (Type& field : shape.fields) {
      field = likely_part(field, true);
    }
    if (shape.kind != Kind::kTuple && shape.kind != Kind::kObject) continue;
    for (Type& part : shape.parts) {
      part = likely_part(part, can_change || shape.kind == Kind::kObject);
    }
  }
  return type;
}

void widen_part(Type& seen, const Type& possible) {
  constexpr size_t kMostKinds = 3;
  Type wide = likely_part(possible, true);
  widen(wide, seen);
  const bool is_scalar = wide.shapes.empty() || wide.shapes.back().kind < Kind::kTuple;
  // What may be many things, or either a scalar or a container, is boxed.
  const bool keeps_seen = is_scalar ? wide.shapes.size() > kMostKinds : wide.shapes.size() == 1;
  seen = keeps_seen ? likely(possible, seen) : wide;
}

}  // namespace

Type likely(Type possible) {
  return likely_part(std::move(possible), false);
}

Type likely(const Type& possible, Type seen) {
  for (Shape& shape : seen.shapes) {
    const auto found = std::ranges::find_if(possible.shapes, [&](const Shape& other) {
      return other.kind == shape.kind && other.number == shape.number;
    });
    const Shape twin = found != possible.shapes.end() ? *found : Shape();
    // The first few lists may have one length by chance.
    if (twin.fields.size() != shape.fields.size()) {
      shape.fields.clear();
      shape.field_names.clear();
    }
    for (size_t i = 0; i < shape.fields.size(); ++i) {
      widen_part(shape.fields[i], twin.fields[i]);
    }
    for (size_t i = 0; i < shape.parts.size(); ++i) {
      const bool is_object = shape.kind == Kind::kObject;
      const size_t place =
          is_object ? std::ranges::find(twin.names, shape.names.at(i)) - twin.names.begin() : i;
      const Type part = place < twin.parts.size() ? twin.parts[place] : Type();
      is_object ? widen_part(shape.parts[i], part)
                : void(shape.parts[i] = likely(part, shape.parts[i]));
    }
  }
  return seen;
}

}  // namespace chunkwise::analysis
