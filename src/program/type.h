// The shape of a variable's value at loop entry: what native code is specialised on.
#pragma once

#include <string>
#include <vector>

#include "program/value.h"

namespace chunkwise {

struct Type;

struct Shape {
  Kind kind = Kind::kUnbound;
  std::vector<Type> parts;
};

// Any one of `shapes`. With none, no value has been seen: the items of an empty list, say.
struct Type {
  std::vector<Shape> shapes;

  void save(Encoder& encoder) const;
  void load(Decoder& decoder);
};

Type type_of(const Value& value);

std::string to_string(const Type& type);

}  // namespace chunkwise
