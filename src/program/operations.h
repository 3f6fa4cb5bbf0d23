// The standard library's pure functions, and the methods and attributes of its immutable values:
// what each gives, and what may be done with it. The splitter lets a piece use only these and the
// operations on containers that it models itself. Native code takes its result types from here.
#pragma once

#include <cstdint>
#include <string_view>

#include "program/ir.h"

namespace chunkwise {

enum class Yield : uint8_t {
  kUnknown,  // It depends on the containers that it is given.
  kBool,
  kInt,
  kAnyInt,   // Of any size, but almost always of 64 bits.
  kWideInt,  // Of any size, and often beyond 64 bits.
  kFloat,
  kStr,
  kText,  // A str, or bytes if an argument is.
  kBytes,
  kDecimal,
  kNumber,   // Like the arguments.
  kOwnKind,  // Like the receiver.
  kScalar,
  kDate,
  kMoment,  // A datetime or a date.
  kTimedelta,
  kZone,     // A kBuilt, or UTC.
  kBuilt,    // A Fraction, a time, a pattern, an address and the like.
  kForeign,  // A library object that is not plain data.
  kHash,     // One whose text shows its address.
  kMatch,    // Or None.
  kStrings,  // A list of them.
  kScalars,  // A tuple of them.
  kGroup,    // A match's group or groups.
  kGroups,   // A list of those.
  kJson,
};

enum OperationFlag : uint8_t {
  // Given constants, it may be done ahead, whether or not a record asks for it.
  kQuick = 1,
  // It leaves the containers that it is given unchanged, so copies will do.
  kOnlyReads = 2,
  // A container that it returns is always a new one.
  kReturnsFresh = 4,
  // The splitter follows what it does to containers itself, whatever it yields.
  kFollowed = 8,
};

struct OperationTraits {
  Yield yields = Yield::kUnknown;
  uint8_t flags = 0;

  bool has(OperationFlag flag) const { return (flags & flag) != 0; }
};

// `op` is kCallLibrary, kCallMethod or kGetAttribute. Null if it is not listed.
const OperationTraits* find_operation(Op op, std::string_view name);

bool has_flag(const Instruction& operation, OperationFlag flag);

}  // namespace chunkwise
