// Python's ordering, equality and hashing of Values, for the merges. Each says when it cannot be
// sure, and the caller then gives up the compression that needed it. Without the program's
// `classes`, nothing is sure about an object.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <span>

#include "program/program.h"
#include "program/value.h"

namespace chunkwise {

// As Python's `<` and `==`. Unordered where Python would raise, or the order is not total (NaN).
std::partial_ordering compare(const Value& left, const Value& right,
                              std::span<const Class> classes = {});

// Equal for equal keys, and the same in every process. None for a value that cannot be a dict key
// here: one that is mutable, holds a NaN, or has an equality that only CPython knows.
std::optional<uint64_t> hash_key(const Value& key, std::span<const Class> classes = {});

// Python's `==` on two values that hash_key accepts.
bool same_key(const Value& left, const Value& right, std::span<const Class> classes = {});

}  // namespace chunkwise
