// Python's truth, equality and order of cells. Each gives up where only CPython knows.
#pragma once

#include <absl/container/inlined_vector.h>

#include <compare>

#include "machine/machine.h"

namespace chunkwise::codegen {

enum class Relation : uint8_t { kLess, kLessEqual, kGreater, kGreaterEqual };

bool truth(const Machine& machine, Cell cell);

// `==`.
bool equal(const Machine& machine, Cell left, Cell right, int depth = 0);
// As containers compare their items: identity first, which matters only for a NaN.
bool same_item_in_general(const Machine& machine, Cell left, Cell right, int depth);
inline bool same_item(const Machine& machine, Cell left, Cell right, int depth = 0) {
  if (left.tag == right.tag && is(left, kExactWords)) return left.word == right.word;
  return same_item_in_general(machine, left, right, depth);
}

// Unordered only because of a NaN. Raises TypeError where Python does.
std::partial_ordering order(const Machine& machine, Cell left, Cell right, int depth = 0);
bool holds(const Machine& machine, Cell left, Relation relation, Cell right);

// The order of two scalars of one kind. Unordered for any other pair, and for a NaN.
[[gnu::always_inline]] inline std::partial_ordering plain_order(Cell left, Cell right) {
  if (left.tag != right.tag) return std::partial_ordering::unordered;
  if (left.tag == Tag::kFloat) return left.as_float() <=> right.as_float();
  if (is(left, kIntegers | kTimes)) return left.word <=> right.word;
  if (!is(left, Tag::kStr | Tag::kBytes)) return std::partial_ordering::unordered;
  if (left.word == right.word) return std::partial_ordering::equivalent;
  const Atom& one = atom_of(left);
  const Atom& other = atom_of(right);
  if (one.number != other.number && !one.is_loose && !other.is_loose)
    return one.number <=> other.number;
  return one.text <=> other.text;  // UTF-8 sorts by code point.
}

std::partial_ordering compare_numbers(Cell left, Cell right) noexcept;

// What an enum's members are compared and hashed by.
enum class MemberEquality : uint8_t { kIdentity, kValue, kUnknown };
MemberEquality equality_of_members(const Class& type);

// The value of a member of an IntEnum or the like; any other cell as it is.
Cell compared_form_of_member(const Machine& machine, Cell member);
inline Cell compared_form(const Machine& machine, Cell cell) {
  const bool is_member =
      cell.tag == Tag::kObject && machine.class_of(cell).kind == ClassKind::kEnum;
  return is_member ? compared_form_of_member(machine, cell) : cell;
}
// The same, but it never gives up: a member whose equality is unknown stays as it is.
inline Cell plain_form(const Machine& machine, Cell cell) {
  const bool is_unknown = cell.tag == Tag::kObject &&
                          equality_of_members(machine.class_of(cell)) == MemberEquality::kUnknown;
  return is_unknown ? cell : compared_form(machine, cell);
}

// A dataclass instance's fields.
absl::InlinedVector<Cell, 8> compared_fields(const Machine& machine, Cell object);

}  // namespace chunkwise::codegen
