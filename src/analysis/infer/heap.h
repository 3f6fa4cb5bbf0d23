// What values may be: scalar kinds, and abstract objects. An abstract object stands for all the
// objects that one instruction makes, or that lie along one path of a variable at loop entry.
// Facts about the heap hold throughout the loop, and only grow. Not thread-safe.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "analysis/index_set.h"
#include "base/schema.h"
#include "program/program.h"

namespace chunkwise::analysis {

using Kinds = uint32_t;

template <class... More>
constexpr Kinds kinds_of(More... kinds) {
  return ((Kinds{1} << static_cast<int>(kinds)) | ...);
}

constexpr Kinds kNone = kinds_of(Kind::kNone);
constexpr Kinds kBool = kinds_of(Kind::kBool);
constexpr Kinds kInt = kinds_of(Kind::kInt);
constexpr Kinds kHuge = kinds_of(Kind::kBigInt);  // An int that may be too large for a float.
constexpr Kinds kFloat = kinds_of(Kind::kFloat);
constexpr Kinds kStr = kinds_of(Kind::kStr);
constexpr Kinds kBytes = kinds_of(Kind::kBytes);
constexpr Kinds kDecimal = kinds_of(Kind::kDecimal);
constexpr Kinds kTimedelta = kinds_of(Kind::kTimedelta);
constexpr Kinds kRecord = kinds_of(Kind::kRecord);
constexpr Kinds kUnbound = kinds_of(Kind::kUnbound);
constexpr Kinds kBuilt = kinds_of(Kind::kBuilt);  // A Fraction, a zone, a pattern and the like.
constexpr Kinds kForeign = Kinds{1} << 31;        // Never changed, but not plain data: a match.
constexpr Kinds kUnprintable = Kinds{1} << 30;    // With kForeign: its text shows its address.

constexpr Kinds kInts = kInt | kHuge;
constexpr Kinds kWhole = kInts | kBool;
constexpr Kinds kNumbers = kWhole | kFloat;
constexpr Kinds kMoments = kinds_of(Kind::kTimestamp, Kind::kDatetime, Kind::kDate);
constexpr Kinds kScalars =
    kNone | kNumbers | kStr | kBytes | kDecimal | kMoments | kTimedelta | kBuilt;

constexpr Kinds kDicts =
    kinds_of(Kind::kDict, Kind::kCounter, Kind::kOrderedDict, Kind::kDefaultDict);
constexpr Kinds kSets = kinds_of(Kind::kSet, Kind::kFrozenSet);
constexpr Kinds kSequences = kinds_of(Kind::kList, Kind::kTuple, Kind::kDeque);
// Of objects only: an iterator or a view, and a range.
constexpr Kind kIterator = Kind::kUnbound;
constexpr Kind kRange = Kind::kInt;

Kinds kinds_of_column(const Column& column);
// Of a kBuilt with this name.
bool is_callable(std::string_view name);

struct Abstract {
  Kinds kinds = 0;
  IndexSet objects;

  bool merge(const Abstract& other) {
    const Kinds added = other.kinds & ~kinds;
    kinds |= added;
    return objects.merge(other.objects) || added != 0;
  }
  bool empty() const { return kinds == 0 && objects.empty(); }
  // Whether it is surely a scalar of one of these kinds.
  bool only(Kinds allowed) const { return objects.empty() && (kinds & ~allowed) == 0; }
};

struct Object {
  // What is under one constant key, index or attribute name.
  struct Part {
    Value key;
    Abstract value;
    bool from_birth = false;
  };

  bool is(Kinds kinds) const { return (kinds_of(kind) & kinds) != 0; }
  // Whether it is a set that a copy might go through in another order.
  bool is_loose_set() const { return is(kSets) && (!born_in_order || scrambled); }

  Kind kind = kIterator;
  uint32_t index = 0;  // Of its class or function.
  std::string name;    // kLibrary and kBuilt.
  bool is_mutable = false;
  bool at_entry = false;

  std::vector<Part> parts;
  Abstract rest;  // Under any key.
  Abstract keys;
  Abstract factory;             // A defaultdict's; or what an iterator or a bound method draws on.
  int64_t length = kAnyLength;  // Of a sequence, at birth.
  bool changes = false;
  bool loses_items = false;
  bool shifts = false;   // A sequence whose length or order changes.
  bool is_heap = false;  // A list that heapq or bisect may change.
  bool bounded = false;  // A deque with a maxlen.
  // A set whose layout follows from the order of its members' arrival, until it is scrambled.
  bool born_in_order = false;
  bool scrambled = false;
  // A set that a piece makes from others just as CPython does, until its layout is lost: it takes
  // members from one whose order is not known, or a copy of it may stand for it.
  bool derived = false;
  bool layout_lost = false;
  bool walked = false;   // Its order shows, or that of a set which is made from it.
  bool is_copy = false;  // Of an element of a held collection. Each read makes another.
};

class Heap {
 public:
  // What describe() made of a value. The objects' ids begin at `first`.
  struct Description {
    Value value;
    Abstract whole;
    uint32_t first = 0;
    std::vector<Object> objects;
  };

  explicit Heap(const Program& program) : program_(program) {}

  const Program& program() const { return program_; }
  Object& operator[](uint32_t id) { return objects_[id]; }
  const Object& operator[](uint32_t id) const { return objects_[id]; }
  uint32_t size() const { return objects_.size(); }

  uint32_t add(Kind kind, uint32_t index = 0);
  Abstract describe(const Value& value);
  // Any value of this type, in new objects.
  Abstract describe(const Type& type, bool at_entry);

  // `key` is null where it is not a constant.
  Abstract item(const Object& object, const Value* key) const;
  Abstract item(const Abstract& container, const Value* key) const;
  Abstract attribute(const Object& object, const std::string& name) const;
  bool always_has(const Object& object, const Value& key) const;
  Abstract iterated(const Abstract& iterable) const;

  void put(uint32_t id, const Value* key, const Abstract& value, bool from_birth = false);
  void grow(Abstract& into, const Abstract& value) { changed_ |= into.merge(value); }
  // Leaves out what cannot be hashed.
  void add_key(uint32_t id, Abstract key);
  void mark(bool& flag) { changed_ |= !std::exchange(flag, true); }
  void mark(Kinds& kinds, Kinds more) {
    changed_ |= (more & ~std::exchange(kinds, kinds | more)) != 0;
  }
  bool take_changed() { return std::exchange(changed_, false); }

  Abstract contents(const Object& object) const;
  // The value's objects, and all those inside them.
  IndexSet reach(const Abstract& value) const;
  IndexSet mutable_reach(const Abstract& value) const;
  // Its scalar kinds, and those that the members of an IntEnum or the like act as.
  Kinds operand_kinds(const Abstract& value) const;
  Abstract everything_in(const Abstract& value) const;
  // Whether it surely has a hash, and no code of the job's gives it.
  bool is_hashable(const Abstract& value) const;
  bool may_hold_nan(const Abstract& value) const;
  // Whether any two such values can be compared, so that it does not matter which of them meet.
  bool is_totally_ordered(const Abstract& value) const;
  bool holds_loose_set(const Abstract& value) const;
  // The kinds of the value's objects.
  Kinds object_kinds(const IndexSet& objects) const;

 private:
  Abstract add_copy(const Description& description);
  void absorb(Abstract& into, const Value& value);
  void absorb_parts(Object& object, const Value& value, bool first);

  const Program& program_;
  std::deque<Object> objects_;
  uint64_t absorbed_ = 0;  // Values.
  bool changed_ = false;
};

// It only steers plans and guesses, so it may leave out what lies very deep.
Type type_from(const Heap& heap, const Abstract& value, int depth = 0);
// Whether that type leaves out no object of the value.
bool has_type(const Heap& heap, const Abstract& value);

}  // namespace chunkwise::analysis
