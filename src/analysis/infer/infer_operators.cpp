// The types and effects of Python's operators, subscripts and attributes.
#include <fmt/format.h>

#include <algorithm>

#include "analysis/infer/inferrer.h"

namespace chunkwise::analysis {
namespace {

Kinds arithmetic_result(const Name& symbol, Kinds left, Kinds right) {
  Kinds result = 0;
  if ((left & kWhole) != 0 && (right & kWhole) != 0) {
    result |= symbol == Operation::kDivide ? kFloat : kInt;
    if (symbol == Operation::kPower) result |= kFloat;
    if (among(symbol, {Operation::kTimes, Operation::kPower, Operation::kShiftLeft}) ||
        (symbol != Operation::kDivide && ((left | right) & kHuge) != 0)) {
      result |= kHuge;
    }
    if (symbol.has(kBitwise) && (left & right & kBool) != 0) {
      result = ((left | right) & kInts) != 0 ? result | kBool : kBool;
    }
  }
  if ((left & kNumbers) != 0 && (right & kNumbers) != 0) result |= (left | right) & kFloat;
  return result;
}

Kinds scalar_result(const Name& symbol, Kinds left, Kinds right) {
  const Kinds either = left | right;
  if (left == 0 || right == 0) return 0;
  if ((either & (kBuilt | kForeign)) != 0) return kScalars & ~kNone;
  Kinds result = arithmetic_result(symbol, left, right) | (either & (kStr | kBytes | kDecimal));
  if ((either & kTimedelta) != 0) {
    result |= kTimedelta | (either & kMoments);
    if ((left & right & kTimedelta) != 0 &&
        among(symbol, {Operation::kDivide, Operation::kFloorDivide}))
      result |= kInt | kFloat;
  }
  if ((left & kMoments) != 0 && (right & kMoments) != 0) result |= kTimedelta;
  return result;
}

bool is_nonzero(const Value* value) {
  return value != nullptr && ((value->kind() == Kind::kInt && value->number() != 0) ||
                              (value->kind() == Kind::kFloat && value->as_float() != 0));
}

bool are_ordered(const Abstract& left, const Abstract& right) {
  for (const Kinds family : {kNumbers, kStr, kBytes, kTimedelta, kinds_of(Kind::kTimestamp),
                             kinds_of(Kind::kDatetime), kinds_of(Kind::kDate)}) {
    if (left.only(family) && right.only(family)) return true;
  }
  return false;
}

// False if an int, a float, a str and bytes all lack the attribute.
bool scalars_may_have(const std::string& name) {
  return name.starts_with('_') || is_among(name, "from_bytes fromhex maketrans") ||
         yield_of(Op::kGetAttribute, name) || yield_of(Op::kCallMethod, name);
}

// Whether an instance may have the attribute from a base that is none of the job's classes.
bool may_inherit_from_library(const Class& type, const std::string& name) {
  switch (type.kind) {
    case ClassKind::kNamedTuple:
      return std::ranges::count(type.fields, name) == 0 &&
             (name.starts_with('_') || among(name, {Operation::kCount, Operation::kIndex}));
    case ClassKind::kSecondRecord:
      return std::ranges::count(type.fields, name) == 0;
    case ClassKind::kEnum:
      return scalars_may_have(name);
    case ClassKind::kException:
      return true;
    default:
      return name.starts_with("__");
  }
}

// Whether the right operand has a say in the class of what `left | right` and the like give, in a
// way that `reflected` does not follow.
bool is_reflected_otherwise(const std::string& symbol, Kinds left, Kinds right, bool in_place) {
  if (!among(symbol,
             {Operation::kMinus, Operation::kBitAnd, Operation::kBitOr, Operation::kBitXor}) ||
      (in_place && (left & ~kDicts) == 0))
    return false;
  return ((right & kinds_of(kIterator)) != 0 &&
          (left & ~(kNone | kSets | kinds_of(kIterator))) != 0) ||
         ((left & kinds_of(Kind::kCounter)) != 0 &&
          (right & kDicts & ~kinds_of(Kind::kCounter)) != 0);
}

// A signalling NaN raises if it meets a number, and so may a value of a library's.
bool can_be_equated(const Heap& heap, const Abstract& left, const Abstract& right) {
  const auto may_object = [&](const Abstract& value, const Abstract& other) {
    return (heap.everything_in(value).kinds & (kDecimal | kBuilt | kForeign)) != 0 &&
           !other.only(kNone | kStr | kBytes);
  };
  return !may_object(left, right) && !may_object(right, left);
}

}  // namespace

bool Inferrer::is_slice(const Abstract& key) const {
  return (key.kinds & kBuilt) != 0 || (heap_.object_kinds(key.objects) & kBuilt) != 0;
}

Abstract Inferrer::unary(const Name& symbol, const Abstract& operand) {
  if (symbol.has(kTestsTruth)) {
    for (const uint32_t id : operand.objects) {
      if (heap_[id].kind == Kind::kObject) run_special_methods({0, {id}});
    }
    return cannot_raise(!now_->runs_job_code), Abstract{kBool};
  }
  Abstract result = run_special_methods(operand);
  cannot_raise(operand.only(symbol == Operation::kInvert ? kWhole : kNumbers));
  const Kinds kinds = heap_.operand_kinds(operand);
  result.kinds |= kinds & ~(kBool | kNone);
  if ((kinds & kBool) != 0) result.kinds |= kInt;
  for (const uint32_t id : operand.objects) {
    if (heap_[id].kind == Kind::kCounter) result.merge(copy_of(id));
  }
  return result;
}

Abstract Inferrer::binary(const Name& symbol, const Call& call, bool in_place) {
  const Abstract& left = call.positional[0];
  const Abstract& right = call.positional[1];
  Abstract result = run_special_methods(call.all());
  const Kinds left_kinds = heap_.operand_kinds(left);
  result.kinds |= scalar_result(symbol, left_kinds, heap_.operand_kinds(right));
  if (const Value* power = call.constant(1); symbol == Operation::kPower &&
                                             left.only(kWhole | kNone) && power != nullptr &&
                                             power->kind() == Kind::kInt && power->number() >= 0) {
    result.kinds &= ~kFloat;
  }
  if (symbol == Operation::kModulo && (left_kinds & (kStr | kBytes)) != 0) {
    render(right);
    if ((heap_.object_kinds(right.objects) & kinds_of(Kind::kDefaultDict)) != 0)
      refuse("`%` may look into a defaultdict; use an f-string");
    result.kinds |= left_kinds & (kStr | kBytes);
  }
  if (is_reflected_otherwise(symbol, left.kinds | heap_.object_kinds(left.objects),
                             heap_.object_kinds(right.objects), in_place)) {
    refuse(fmt::format("it applies `{}` to containers of different classes", symbol));
  }
  for (const uint32_t id : left.objects) {
    result.merge(combine(symbol, call, id, in_place));
  }
  for (const uint32_t id : right.objects) {
    if (symbol == Operation::kTimes) result.merge(combine(symbol, call, id, false));
    if (among(symbol,
              {Operation::kMinus, Operation::kBitAnd, Operation::kBitOr, Operation::kBitXor}))
      result.merge(reflected(left, id, in_place));
  }
  const Kinds exact = among(symbol, {Operation::kPlus, Operation::kMinus, Operation::kTimes}) &&
                              left.only(kWhole) && right.only(kWhole)
                          ? kWhole
                          : kNumbers & ~kHuge;
  const bool total = among(symbol, {Operation::kPlus, Operation::kMinus, Operation::kTimes}) ||
                     (symbol.has(kDivides) && is_nonzero(call.constant(1)));
  constexpr int64_t kFewCopies = 4096;
  const Value* const copies = symbol == Operation::kTimes ? call.constant(1) : nullptr;
  const bool repeats_display =
      copies != nullptr && copies->kind() == Kind::kInt && copies->number() <= kFewCopies &&
      left.kinds == 0 && std::ranges::all_of(left.objects, [&](uint32_t id) {
        return heap_[id].kind == Kind::kList && heap_[id].length == 1 && !heap_[id].changes;
      });
  cannot_raise(repeats_display || (total && left.only(exact) && right.only(exact)) ||
               (symbol.has(kBitwise) && left.only(kWhole) && right.only(kWhole)));
  return result;
}

// What the container `id` makes as the right operand of `|` or the like, if it is asked: a view of
// a dict makes a set, and a subclass of dict one of its own class.
Abstract Inferrer::reflected(const Abstract& left, uint32_t id, bool in_place) {
  const Kinds kinds = heap_.object_kinds(left.objects);
  const Kind kind = heap_[id].kind;
  const Abstract right{0, {id}};
  if (kind == kIterator && (kinds & kSets) != 0) {
    Abstract members = heap_.iterated(left);
    members.merge(heap_.iterated(right));
    const Abstract set = holding(Kind::kSet, members);
    heap_[*set.objects.begin()].derived = true;
    heap_.mark(heap_[*set.objects.begin()].layout_lost);
    return set;
  }
  if (in_place || (kinds & kinds_of(Kind::kDict)) == 0 ||
      (kind != Kind::kDefaultDict && kind != Kind::kOrderedDict)) {
    return {};
  }
  const Abstract dict = holding(kind, {});
  const uint32_t target = *dict.objects.begin();
  heap_.grow(heap_[target].factory, heap_[id].factory);
  update_dict(target, {.positional = {left}});
  update_dict(target, {.positional = {right}});
  return dict;
}

// An operator whose operand is the container `id`.
Abstract Inferrer::combine(const Name& symbol, const Call& call, uint32_t id, bool in_place) {
  const Object& object = heap_[id];
  const bool named_tuple = object.kind == Kind::kObject &&
                           loop_.program.classes[object.index].kind == ClassKind::kNamedTuple;
  if (object.kind == Kind::kObject && !named_tuple) return {};
  if (!object.is(kSequences | kSets | kDicts | kinds_of(kIterator)) && !named_tuple) {
    return refuse(fmt::format("it applies `{}` to a class or function", symbol.text())), Abstract{};
  }
  const Kind kind = named_tuple                ? Kind::kTuple
                    : object.kind == kIterator ? Kind::kSet
                                               : object.kind;
  const bool changes = in_place && object.is_mutable;
  const uint32_t target = changes ? id : *holding(kind, {}).objects.begin();
  // A Counter drops the counts that are not positive.
  if (changes)
    mutate(id, true,
           !among(symbol, {Operation::kPlus, Operation::kBitOr}) || object.kind == Kind::kCounter);
  if (!changes) heap_.put(target, nullptr, heap_.item(object, nullptr));

  const Abstract& other = call.positional[1];
  if (object.is(kDicts)) {
    heap_.add_key(target, object.keys);
    heap_.grow(heap_[target].factory, object.factory);
    update_dict(target, {.positional = {other}});
  } else if (symbol == Operation::kTimes) {
    if (!heap_.mutable_reach(heap_[target].rest).empty()) {
      refuse_followed(
          "it repeats a list or dict with `*`, so that several places share one object");
    }
    const Value* count = call.constant(1);
    if (!changes && call.at(0).objects == IndexSet{id} && count != nullptr && !object.shifts &&
        count->kind() == Kind::kInt && count->number() > 0 && object.length == 1) {
      heap_[target].length = count->number();
    } else if (heap_[target].length != kAnyLength) {
      mutate(target, true, true);
    }
  } else {
    heap_.put(target, nullptr, heap_[target].is(kSets) ? heap_.iterated(other) : in_order(other));
  }
  if (heap_[target].is(kSets)) {
    heap_[target].derived |= !changes;
    take_layout(target, {0, {id}});
    if (symbol != Operation::kMinus) take_layout(target, other);
    // A view of a dict has operators of its own.
    if (!object.is(kSets) || (heap_.object_kinds(other.objects) & ~kSets) != 0) {
      heap_.mark(heap_[target].layout_lost);
    }
  }
  return {0, {target}};
}

Abstract Inferrer::compare(const Name& relation, const Abstract& left, const Abstract& right) {
  Abstract both = left;
  both.merge(right);
  if (relation.has(kIdentifies)) {
    const auto is_singleton = [&](const Abstract& value) {
      bool holds = (value.kinds & ~(kNone | kBool)) == 0;
      for (const uint32_t id : value.objects) {
        const Object& object = heap_[id];
        // Each look-up of a class's method may make another object.
        const bool is_method =
            std::ranges::count(object.name, '.') > 1 && object.name != "datetime.timezone.utc";
        holds &=
            (object.kind == Kind::kLibrary && !is_method) || object.name == "class" ||
            (object.kind == Kind::kFunction && loop_.program.functions[object.index].is_live) ||
            (object.kind == Kind::kObject &&
             loop_.program.classes[object.index].kind == ClassKind::kEnum);
      }
      return holds;
    };
    if (!is_singleton(left) && !is_singleton(right)) {
      refuse_followed("it asks whether two values are one object; compare them with == instead");
    }
    return cannot_raise(), Abstract{kBool};
  }

  // A running best is ordered against each record's, and holds what an earlier record made.
  const bool is_running_best =
      relation.has(kOrders) && std::ranges::any_of(both.objects, [&](uint32_t id) {
        return std::ranges::any_of(result_.variables, [&](const Abstract& variable) {
          return heap_.reach(variable).contains(id);
        });
      });
  if (!is_running_best && heap_.may_hold_nan({0, right.objects}) &&
      heap_.may_hold_nan({relation.has(kSearches) ? left.kinds : 0, left.objects})) {
    meetings_.insert(instruction_);
  } else {
    meetings_.erase(instruction_);
  }

  Abstract result{kBool};
  if (relation.has(kSearches)) {
    const Kinds containers = heap_.object_kinds(right.objects);
    Abstract compared = heap_.iterated(right);
    compared.merge(left);
    for (const uint32_t id : right.objects) {
      if (heap_[id].kind == kIterator) now_->mutated.insert(id);
      if (heap_[id].kind == Kind::kObject) compared.objects.insert(id);
    }
    result.merge(run_special_methods(compared));
    cannot_raise((left.only(kStr) && right.only(kStr)) ||
                 (right.kinds == 0 && (containers & ~(kSequences | kSets | kDicts)) == 0 &&
                  heap_.is_hashable(left) && !now_->runs_job_code &&
                  ((containers & kSequences) == 0 || can_be_equated(heap_, left, right))));
  } else {
    result.merge(run_special_methods(both));
    cannot_raise(relation.has(kEquates) ? !now_->runs_job_code && can_be_equated(heap_, left, right)
                                        : are_ordered(left, right));
  }
  return result;
}

Abstract Inferrer::get_item(const Call& call) {
  const Abstract& container = call.positional[0];
  const Abstract& key = call.positional[1];
  const Value* constant = call.constant(1);
  run_special_methods(key);
  Abstract result = heap_.item(Abstract{heap_.operand_kinds(container)}, constant);
  bool safe = container.kinds == 0;
  for (const uint32_t id : container.objects) {
    const Object& object = heap_[id];
    const bool present = constant != nullptr && heap_.always_has(object, *constant);
    if (object.kind == Kind::kDefaultDict && !present) {
      now_->filled.insert(id);
      heap_.mark(heap_[id].changes);
      heap_.add_key(id, key);
      heap_.put(id, constant, call_value(Abstract(object.factory), {}));
    }
    if (object.kind == Kind::kObject) result.merge(run_special_methods({0, {id}}));
    if (object.kind == Kind::kObject &&
        loop_.program.classes[object.index].methods.contains("__getitem__")) {
      refuse("it subscripts one of the job's objects in a way that could not be followed");
    }
    // A function has no slices, and none could be made without saying which function it is.
    if (is_slice(key) && !object.is(kDicts | kinds_of(Kind::kFunction))) {
      result.merge(holding(object.kind != Kind::kObject ? object.kind : Kind::kTuple,
                           heap_.item(object, nullptr)));
    }
    if (key.kinds != 0 || !is_slice(key) || object.is(kDicts)) {
      result.merge(heap_.item(Abstract{0, {id}}, constant));
    }
    safe &= (present && object.kind != Kind::kObject) ||
            (object.kind == Kind::kCounter && heap_.is_hashable(key));
  }
  cannot_raise(safe && !now_->runs_job_code);
  return result;
}

// Deletes, if there is no third argument.
void Inferrer::set_item(const Call& call) {
  const Abstract& key = call.positional[1];
  const bool deletes = call.positional.size() == 2;
  run_special_methods(key);
  for (const uint32_t id : call.positional[0].objects) {
    const Object& object = heap_[id];
    if (object.kind == Kind::kObject) refuse("it sets an item of one of the job's own objects");
    if (!object.is_mutable) continue;
    const bool splices = object.is(kSequences) && is_slice(key);
    mutate(id, object.is(kSequences) && (deletes || splices), deletes || splices);
    if (deletes) continue;
    if (object.is(kDicts)) heap_.add_key(id, key);
    if (splices) heap_.put(id, nullptr, in_order(call.at(2)));
    if (!splices || key.kinds != 0) heap_.put(id, call.constant(1), call.at(2));
  }
  cannot_raise(!deletes && call.at(0).kinds == 0 && heap_.is_hashable(key) &&
               (heap_.object_kinds(call.at(0).objects) & ~kDicts) == 0);
}

Abstract Inferrer::get_attribute(const Abstract& owner, const std::string& name) {
  const Program& program = loop_.program;
  const auto unknown = [&] {
    refuse(fmt::format("it uses `.{}` in a way not known to be pure", name));
  };
  Abstract result;
  bool safe = (owner.kinds & ~kRecord) == 0;
  if ((owner.kinds & kRecord) != 0) {
    const auto column = program.record_schema().find(name);
    if (column) result.kinds |= kinds_of_column(program.record_schema().columns[*column]);
    if (!column) unknown();
  }
  if ((owner.kinds & ~(kRecord | kNone)) != 0) {
    const auto yields = yield_of(Op::kGetAttribute, name);
    if (yields) result.merge(library_result(*yields, {}));
    if (!yields && (scalars_may_have(name) ||
                    (owner.kinds & ~(kNumbers | kStr | kBytes | kNone | kRecord)) != 0)) {
      unknown();
    }
  }
  for (const uint32_t id : owner.objects) {
    const Object& object = heap_[id];
    if (object.kind == Kind::kDeque && name == Operation::kMaxlen) {
      result.kinds |= kInt | kNone;
    } else if (object.is(kDicts | kSequences) &&
               among(name, {Operation::kGet, Operation::kCount, Operation::kIndex})) {
      const uint32_t method = fresh(Kind::kBuilt, 3);
      heap_[method].name = "." + name;
      heap_.grow(heap_[method].factory, {0, {id}});
      result.objects.insert(method);
    } else if (object.kind == Kind::kTuple &&
               among(name, {Operation::kYear, Operation::kWeek, Operation::kWeekday})) {
      result.kinds |= kInt;  // Of what isocalendar() returns.
    } else if (name == "__name__" && object.is(kinds_of(Kind::kBuilt, Kind::kLibrary))) {
      result.kinds |= kStr;
    } else if (object.kind != Kind::kObject) {
      unknown();
    } else if (const Class& type = program.classes[object.index]; type.properties.contains(name)) {
      result.merge(call_function(type.properties.at(name), {{Abstract{0, {id}}}}));
    } else if (type.kind == ClassKind::kNamedTuple && name == "_fields") {
      result.merge(holding(Kind::kTuple, {kStr}));
    } else if (type.kind == ClassKind::kEnum && is_among(name, "_name_ _value_")) {
      result.merge(heap_.attribute(object, name.substr(1, name.size() - 2)));
    } else {
      // An enum's constants are its members' values, where an attribute gives the member.
      const bool gives_member = type.kind == ClassKind::kEnum && type.constants.contains(name) &&
                                !is_among(name, "name value");
      if (gives_member || type.methods.contains(name) || type.methods.contains("__getattr__") ||
          may_inherit_from_library(type, name)) {
        unknown();
      }
      result.merge(heap_.attribute(object, name));
      if (const auto shared = type.constants.find(name); shared != type.constants.end()) {
        const auto [known, is_new] =
            sites_.try_emplace({instruction_, Kind::kNone, 0, object.index});
        if (is_new) constants_[instruction_].merge(heap_.describe(shared->second));
        result.merge(constants_[instruction_]);
        // No variable holds it, so a change to it would go unnoticed.
        if (!heap_.mutable_reach(result).empty() && !heap_.always_has(object, Value::str(name))) {
          refuse(
              fmt::format("`{}.{}` is a list or dict that all instances share", type.name, name));
        }
      }
    }
    safe &= heap_.always_has(object, Value::str(name));
  }
  cannot_raise(safe);
  return result;
}

void Inferrer::set_attribute(const Abstract& owner, const std::string& name,
                             const Abstract& value) {
  const Value key = Value::str(name);
  bool safe = owner.kinds == 0;
  // Some of these take attributes. Where the owner may also be an instance, a piece checks.
  if ((owner.kinds & (kBuilt | kForeign)) != 0 && owner.objects.empty())
    refuse(fmt::format("it sets `.{}` on a value of a library", name));
  for (const uint32_t id : owner.objects) {
    const Object& object = heap_[id];
    const Class* type =
        object.kind == Kind::kObject ? &loop_.program.classes[object.index] : nullptr;
    if (type == nullptr || !object.is_mutable || type->frozen || type->properties.contains(name) ||
        type->methods.contains("__setattr__")) {
      refuse(fmt::format("it sets `.{}` on something other than a plain object", name));
      continue;
    }
    mutate(id, false, false);
    heap_.put(id, &key, value);
    safe &= heap_.always_has(object, key);
  }
  cannot_raise(safe);
}

Abstract Inferrer::unpack(const Abstract& iterable, uint32_t count) {
  std::vector<Abstract> items(count, heap_.iterated({iterable.kinds}));
  bool safe = iterable.kinds == 0;
  for (const uint32_t id : iterable.objects) {
    const Object& object = heap_[id];
    for (uint32_t i = 0; i < count; ++i) {
      const Value key = Value::integer(i);
      items[i].merge(object.is(kSequences) ? heap_.item(object, &key) : in_order({0, {id}}));
    }
    safe &= object.is(kSequences) && !object.shifts && object.length == count;
  }
  cannot_raise(safe);
  return tuple_of(items);
}

}  // namespace chunkwise::analysis
