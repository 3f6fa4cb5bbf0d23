// A Python value as native code holds it in memory: a tag and one word.
#pragma once

#include <bit>
#include <cstdint>
#include <initializer_list>
#include <string_view>
#include <utility>

#include "program/program.h"

namespace chunkwise::codegen {

constexpr uint64_t ordinal(Kind kind) {
  return static_cast<uint64_t>(kind);
}

// Kind, and what only exists while code runs.
enum class Tag : uint64_t {
  kUnbound = ordinal(Kind::kUnbound),
  kNone = ordinal(Kind::kNone),
  kBool = ordinal(Kind::kBool),
  kInt = ordinal(Kind::kInt),
  kBigInt = ordinal(Kind::kBigInt),
  kFloat = ordinal(Kind::kFloat),
  kStr = ordinal(Kind::kStr),
  kBytes = ordinal(Kind::kBytes),
  kDecimal = ordinal(Kind::kDecimal),
  kTimestamp = ordinal(Kind::kTimestamp),
  kDatetime = ordinal(Kind::kDatetime),
  kDate = ordinal(Kind::kDate),
  kTimedelta = ordinal(Kind::kTimedelta),
  kTuple = ordinal(Kind::kTuple),
  kList = ordinal(Kind::kList),
  kSet = ordinal(Kind::kSet),
  kFrozenSet = ordinal(Kind::kFrozenSet),
  kDeque = ordinal(Kind::kDeque),
  kDict = ordinal(Kind::kDict),
  kCounter = ordinal(Kind::kCounter),
  kOrderedDict = ordinal(Kind::kOrderedDict),
  kDefaultDict = ordinal(Kind::kDefaultDict),
  kRecord = ordinal(Kind::kRecord),
  kObject = ordinal(Kind::kObject),
  kFunction = ordinal(Kind::kFunction),
  kLibrary = ordinal(Kind::kLibrary),
  kBuilt = ordinal(Kind::kBuilt),

  kNamedTuple = 40,
  kSecondRecord,  // Stored as a named tuple is, but no sequence to the job.
  kRange,         // start, stop, step
  kSlice,         // start, stop, step
  kView,          // Of a dict.
  kIterator,
  kMethod,     // A dict's `get` (number 1) or `__getitem__`, as a key function.
  kHasher,     // One of kHashers, and the bytes that it was made with.
  kMatch,      // A re.Match: the str that it is in, and more (machine/operations/matches.h).
  kException,  // An exception as a value. The word is its Failure.
  kFailed,     // Not a value: what a helper returns in place of raising. The word is the Failure.
};

// The exceptions that native code can catch.
enum class Failure : int64_t {
  kGiveUp,  // Only CPython can tell what happens.
  kKeyError,
  kIndexError,
  kValueError,
  kTypeError,
  kZeroDivisionError,
  kOverflowError,
  kAttributeError,
  kStopIteration,
};

// kGiveUp unless `name`, such as "KeyError", is one of them.
Failure failure_named(std::string_view name);

struct Cell {
  Tag tag = Tag::kUnbound;
  int64_t word = 0;  // A number, a float's bits or an Object's address. Meaningless for None.

  static Cell none() { return {Tag::kNone, 0}; }
  static Cell boolean(bool value) { return {Tag::kBool, value ? 1 : 0}; }
  static Cell integer(int64_t value) { return {Tag::kInt, value}; }
  static Cell real(double value) { return {Tag::kFloat, std::bit_cast<int64_t>(value)}; }
  static Cell failed(Failure failure) { return {Tag::kFailed, static_cast<int64_t>(failure)}; }

  bool bound() const { return tag != Tag::kUnbound; }
  double as_float() const { return std::bit_cast<double>(word); }

  bool operator==(const Cell&) const = default;
};

// Word by word. One wide load of two words that have just been stored would wait for the cache.
inline void copy_cell(const Cell& from, Cell& to) {
  to.tag = static_cast<const volatile Cell&>(from).tag;
  to.word = from.word;
}

// A set of tags.
class Tags {
 public:
  constexpr Tags() = default;
  constexpr Tags(Tag tag) : bits_(uint64_t{1} << static_cast<uint64_t>(tag)) {}  // NOLINT
  static constexpr Tags of_bits(uint64_t bits) {
    Tags tags;
    tags.bits_ = bits;
    return tags;
  }

  constexpr uint64_t bits() const { return bits_; }
  constexpr bool empty() const { return bits_ == 0; }
  constexpr int count() const { return std::popcount(bits_); }
  constexpr Tag first() const { return static_cast<Tag>(std::countr_zero(bits_)); }
  constexpr bool has(Tags any_of) const { return (bits_ & any_of.bits_) != 0; }
  constexpr bool within(Tags other) const { return (bits_ & ~other.bits_) == 0; }

  constexpr bool operator==(const Tags&) const = default;

 private:
  uint64_t bits_ = 0;
};

constexpr Tags operator|(Tags a, Tags b) {
  return Tags::of_bits(a.bits() | b.bits());
}
constexpr Tags operator|(Tag a, Tag b) {
  return Tags(a) | Tags(b);
}
constexpr Tags operator&(Tags a, Tags b) {
  return Tags::of_bits(a.bits() & b.bits());
}
constexpr Tags operator-(Tags a, Tags b) {
  return Tags::of_bits(a.bits() & ~b.bits());
}

inline constexpr Tags kWordless = Tag::kUnbound | Tag::kNone;
inline constexpr Tags kIntegers = Tag::kBool | Tag::kInt;
inline constexpr Tags kNumbers = kIntegers | Tag::kFloat;
inline constexpr Tags kInstants = Tag::kTimestamp | Tag::kDatetime;
inline constexpr Tags kTimes = kInstants | Tag::kDate | Tag::kTimedelta;
inline constexpr Tags kImmediates = kWordless | kNumbers | kTimes;
// Held as an Atom, but for short Decimals.
inline constexpr Tags kAtoms =
    Tag::kStr | Tag::kBytes | Tag::kBigInt | Tag::kDecimal | Tag::kLibrary | Tag::kBuilt;
inline constexpr Tags kTuples = Tag::kTuple | Tag::kNamedTuple;
// The fields of one of the program's classes, by position.
inline constexpr Tags kFixedFields = Tag::kNamedTuple | Tag::kSecondRecord;
inline constexpr Tags kIndexables = kTuples | Tag::kList | Tag::kDeque;
// Held as a Sequence.
inline constexpr Tags kSequences = kIndexables | kFixedFields | Tag::kRecord | Tag::kFunction |
                                   Tag::kRange | Tag::kSlice | Tag::kView | Tag::kIterator |
                                   Tag::kMethod | Tag::kHasher | Tag::kMatch;
inline constexpr Tags kSets = Tag::kSet | Tag::kFrozenSet;
inline constexpr Tags kDicts = Tag::kDict | Tag::kCounter | Tag::kOrderedDict | Tag::kDefaultDict;
// Held as a Table.
inline constexpr Tags kTables = kSets | kDicts | Tag::kObject;
inline constexpr Tags kCompounds = kSequences | kTables;
inline constexpr Tags kSized = kIndexables | kSets | kDicts | Tag::kStr | Tag::kBytes;
inline constexpr Tags kMutables = Tag::kList | Tag::kDeque | Tag::kSet | kDicts | Tag::kObject;
// Two of these are equal exactly when their tags and words are.
inline constexpr Tags kExactWords = Tag::kInt | Tag::kStr | Tag::kBytes | kTimes;
// Looking one of these up cannot fail.
inline constexpr Tags kPlainKeys = kExactWords | Tag::kNone | Tag::kBool;
inline constexpr Tags kAnyValue =
    (kImmediates | kAtoms | kCompounds | Tag::kException) - Tag::kUnbound;

inline Tag tag_of_instances(const Class& type) {
  if (!type.has_fixed_fields()) return Tag::kObject;
  return type.table ? Tag::kSecondRecord : Tag::kNamedTuple;
}

inline constexpr int64_t kMicrosPerSecond = 1'000'000;
inline constexpr int64_t kMicrosPerDay = 86'400 * kMicrosPerSecond;
// The days of datetime.min and datetime.max, since 1970.
inline constexpr int64_t kFirstDay = -719'162;
inline constexpr int64_t kLastDay = 2'932'896;
// A double holds every integer up to this magnitude.
inline constexpr int64_t kExactInFloat = int64_t{1} << 53;

}  // namespace chunkwise::codegen
