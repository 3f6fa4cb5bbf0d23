// One level of a Value's encoding: its items, if it has any, follow in turn. For code that encodes
// or decodes large values without making each part a Value. Pure.
#pragma once

#include <string_view>

#include "program/program.h"

namespace chunkwise {

struct ValueHead {
  Kind kind = Kind::kUnbound;
  int64_t number = 0;
  std::string_view text;
  uint32_t items = 0;

  void append_to(Bytes& out) const;
  // Takes it from the front of `bytes`, which `text` then points into. Throws kCorrupt.
  static ValueHead take(std::string_view& bytes);
  // Takes a whole value, with its items. Throws kCorrupt.
  static void skip(std::string_view& bytes);
};

// A large constant may come as the bytes that encode it, in place of the container of its type.
inline bool is_encoded(const Variable& constant, const Value& value) {
  const std::vector<Shape>& shapes = constant.type.shapes;
  return value.kind() == Kind::kBytes && shapes.size() == 1 && shapes[0].kind > Kind::kTuple;
}

}  // namespace chunkwise
