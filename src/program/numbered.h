// How a program names one of the job's objects without having a copy of it: as the only member of
// an enum of its own. Such a member goes by identity in every engine, key and row, as the object
// does. The driver has the object itself in that class's place (frontend/lower/numbering.cpp).
#pragma once

#include "program/program.h"

namespace chunkwise {

inline constexpr const char* kNumberedMember = "<it>";

inline Class numbered_class(const std::string& name, uint32_t index) {
  return {.name = name,
          .qualified_name = name,
          .kind = ClassKind::kEnum,
          .bases = {Value::library("enum.Enum")},
          .constants = {{kNumberedMember, Value::integer(index)}}};
}

inline Value numbered_value(uint32_t index) {
  return Value::of_items(
      Kind::kObject,
      {Value::str("name"), Value::str(kNumberedMember), Value::str("value"), Value::integer(index)},
      index);
}

inline bool is_numbered(const Class& type) {
  return type.kind == ClassKind::kEnum && type.constants.contains(kNumberedMember);
}

inline bool is_numbered(const Value& value, const Program& program) {
  return value.kind() == Kind::kObject && is_numbered(program.classes[value.number()]);
}

}  // namespace chunkwise
