// The types and effects of the built-in types' methods.
#include <fmt/format.h>

#include "analysis/infer/inferrer.h"

namespace chunkwise::analysis {
namespace {

// Whether one of the values is an iterator that goes through the object, or through another that
// does.
bool draws_on(const Heap& heap, const Abstract& values, uint32_t object) {
  IndexSet sources;
  for (IndexSet next = values.objects; !next.empty();) {
    IndexSet found;
    for (const uint32_t id : next) {
      if (heap[id].kind == kIterator) found.merge(heap[id].factory.objects);
    }
    next = found - sources;
    sources.merge(found);
  }
  return sources.contains(object);
}

// Whether str.format's template may have a field such as {0.name}.
bool may_read_attributes(const Value* text) {
  if (text == nullptr || text->kind() != Kind::kStr) return true;
  bool in_name = false;
  for (const char c : text->text()) {
    if (c == '.' && in_name) return true;
    in_name = c == '{' || (in_name && c != '}' && c != ':');
  }
  return false;
}

}  // namespace

Abstract Inferrer::call_method(const Name& name, const Call& call) {
  const Abstract receiver = call.at(0);
  const Call rest = call.without_first();
  const auto unknown = [&] {
    refuse(fmt::format("it calls `.{}()`, which is not known to be pure", name.text()));
  };
  if (name == Operation::kFinditer && receiver.only(kBuilt))
    return call_library("re.finditer", call);
  Abstract result;
  // On a scalar, a container's method can only raise.
  const bool is_of_container =
      (receiver.kinds & kForeign) == 0 &&
      among(name, {Operation::kGet, Operation::kAppend, Operation::kAdd, Operation::kUpdate,
                   Operation::kItems, Operation::kKeys, Operation::kValues, Operation::kPop,
                   Operation::kSetDefault, Operation::kExtend, Operation::kCopy});
  if ((receiver.kinds & ~kNone) != 0 && !is_of_container) {
    const auto yields = yield_of(Op::kCallMethod, name);
    if (!yields || (receiver.kinds & kRecord) != 0) unknown();
    for (const uint32_t id : rest.all().objects) {
      if (heap_[id].kind == kIterator) {
        render(in_order({0, {id}}));
      } else if (!heap_[id].name.starts_with("datetime.")) {
        render({0, {id}});
      }
    }
    if (among(name, {Operation::kFormat, Operation::kFormatMap})) {
      render({rest.all().kinds});
      if (may_read_attributes(call.constant(0)) &&
          (heap_.object_kinds(heap_.reach(rest.all())) & kinds_of(Kind::kObject)) != 0) {
        refuse("`format` may read an object's attributes; use an f-string");
      }
      const Abstract given = heap_.everything_in(rest.all());
      if ((heap_.object_kinds(given.objects) & kinds_of(Kind::kDefaultDict)) != 0)
        refuse("`format` may look into a defaultdict; use an f-string");
    }
    result = library_result(yields.value_or(Yield::kScalar), call);
    if (yields == Yield::kStrings && receiver.only(kStr | kNone))
      result = holding(Kind::kList, {kStr}, 1);
    if (among(name, {Operation::kEncode, Operation::kDecode}))
      result.kinds |= receiver.kinds & kForeign;  // Of a URL.
    if (name == Operation::kZscore) result.kinds |= rest.all().kinds & kBuilt;
    if (name == Operation::kReplace && (receiver.kinds & kMoments) != 0)
      result.kinds |= kMoments | kBuilt;
  }
  bool safe = receiver.kinds == 0 ||
              (receiver.only(kStr) && rest.all().only(kStr) && call.keywords.empty() &&
               (rest.positional.empty()
                    ? among(name, {Operation::kLower, Operation::kUpper, Operation::kStrip,
                                   Operation::kTitle, Operation::kCasefold})
                    : rest.positional.size() == 1 &&
                          among(name, {Operation::kStartsWith, Operation::kEndsWith})));
  for (const uint32_t id : receiver.objects) {
    const Object& object = heap_[id];
    std::optional<Abstract> value;
    now_->may_raise = true;
    if (object.is(kSequences) && name.has(kOfSequences)) value = sequence_method(id, name, rest);
    if (object.is(kDicts) && name.has(kOfDicts)) value = dict_method(id, name, rest);
    if (object.is(kSets) && name.has(kOfSets)) value = set_method(id, name, rest);
    if (object.kind == Kind::kObject && call.keywords.empty()) {
      const Class& type = loop_.program.classes[object.index];
      std::vector<Abstract> arguments = call.positional;
      arguments[0] = {0, {id}};
      if (const auto method = type.methods.find(name); method != type.methods.end()) {
        value = call_function(method->second, arguments);
      } else if (const Abstract held = heap_.attribute(object, name); !held.empty()) {
        value = call_value(held, rest);
      }
    }
    // JSON values may be of any of these kinds, each with methods that the others lack.
    const bool raises = object.is(kSequences | kDicts) && (receiver.kinds & kStr) != 0 &&
                        (is_of_container || yield_of(Op::kCallMethod, name));
    if (!value && !raises) unknown();
    // Native code takes all of an iterator's items before it adds the first.
    if (now_->mutated.contains(id) && draws_on(heap_, rest.all(), id)) {
      refuse(fmt::format("it calls `.{}()` with an iterator over the same container", name.text()));
    }
    if (value) result.merge(*value);
    safe &= !now_->may_raise;
  }
  cannot_raise(safe && call.keywords.empty());
  return result;
}

std::optional<Abstract> Inferrer::sequence_method(uint32_t id, const Name& name, const Call& call) {
  const Yield yields = name.row()->call->yields;
  const Abstract items = heap_.item(heap_[id], nullptr);
  if (name.has(kFinds) && yields != Yield::kItem) compare("in", call.at(0), {0, {id}});
  if (yields == Yield::kInt) return cannot_raise(false), Abstract{kInt};
  if (!heap_[id].is_mutable) return std::nullopt;
  if (yields == Yield::kCopy) return copy_of(id);
  if (name.has(kRanks)) {
    apply_key(call.at(SIZE_MAX, "key"), items);
    if (can_see(call.at(SIZE_MAX, "key"), id))
      refuse("its sort key may look at the list, which seems empty while it is sorted");
  }
  mutate(id, true, name.has(kRemoves));
  if (name.has(kStoresOne)) heap_.put(id, nullptr, call.at(name == Operation::kInsert ? 1 : 0));
  if (name.has(kStoresAll)) heap_.put(id, nullptr, in_order(call.at(0)));
  cannot_raise(name == Operation::kAppend && call.positional.size() == 1);
  return yields == Yield::kItem ? items : Abstract{kNone};
}

std::optional<Abstract> Inferrer::dict_method(uint32_t id, const Name& name, const Call& call) {
  const Object& object = heap_[id];
  if (name.has(kChanges)) mutate(id, false, name.has(kRemoves));
  if (name.has(kFinds)) {
    run_special_methods(call.at(0));
    const Abstract fallback = call.positional.size() > 1 ? call.at(1)
                              : name.has(kRemoves)       ? call.at(1, "default")
                                                         : Abstract{kNone};
    if (name.has(kStoresOne)) {
      heap_.add_key(id, call.at(0));
      heap_.put(id, call.constant(0), fallback);
    }
    if (!call.keywords.empty()) return std::nullopt;
    Abstract value = heap_.item(object, call.constant(0));
    value.merge(fallback);
    const size_t count = call.positional.size();
    cannot_raise(heap_.is_hashable(call.at(0)) &&
                 (count == 2 || (count == 1 && !name.has(kRemoves))));
    return value;
  }
  if (name.has(kStoresAll)) update_dict(id, call);
  const Abstract values = heap_.item(object, nullptr);
  const auto pairs = [&] { return tuple_of({{object.keys, values}}); };
  switch (name.row()->call->yields) {
    case Yield::kKeys:
      return holding(kIterator, object.keys);
    case Yield::kValues:
      return holding(kIterator, values);
    case Yield::kPairs:
      return holding(kIterator, pairs());
    case Yield::kPairList:
      return holding(Kind::kList, pairs());
    case Yield::kPair:
      return pairs();
    case Yield::kTotal:
      return Abstract{values.kinds | kInt};
    case Yield::kCopy:
      return copy_of(id);
    default:
      return Abstract{kNone};
  }
}

std::optional<Abstract> Inferrer::set_method(uint32_t id, const Name& name, const Call& call) {
  const Yield yields = name.row()->call->yields;
  if (yields == Yield::kItem) return std::nullopt;
  if (name.has(kFinds)) {
    run_special_methods(call.at(0));
    mutate(id, false, name.has(kRemoves));
    if (name.has(kStoresOne)) heap_.add_key(id, call.at(0));
    cannot_raise(name != Operation::kRemove && call.positional.size() == 1 &&
                 heap_.is_hashable(call.at(0)));
    return Abstract{kNone};
  }
  Abstract items = heap_.iterated(call.all());
  for (const uint32_t source : call.all().objects) {
    if (!heap_[source].is(kSets)) in_order({0, {source}});
  }
  items.merge(heap_[id].rest);
  run_special_methods(items);
  if (yields == Yield::kBool) return Abstract{kBool};
  const bool makes = !name.has(kChanges);
  const uint32_t target = makes ? *holding(heap_[id].kind, items).objects.begin() : id;
  // It goes through what is no set, and only searches its own.
  const bool only_searches = makes && name == "intersection" && call.positional.size() == 1 &&
                             (heap_.object_kinds(call.at(0).objects) & kSets) == 0;
  if (!only_searches) take_layout(target, {0, {id}});
  if (!among(name, {Operation::kDifference, Operation::kDifferenceUpdate}))
    take_layout(target, call.all());
  if (makes) return heap_[target].derived = true, Abstract{0, {target}};
  mutate(id, false, name.has(kRemoves));
  heap_.put(id, nullptr, items);
  return Abstract{kNone};
}

void Inferrer::update_dict(uint32_t id, const Call& call) {
  const bool counts = heap_[id].kind == Kind::kCounter;
  const auto add = [&](const Abstract& key, const Value* constant, Abstract value) {
    run_special_methods(key);
    if (counts) value.kinds |= kInt;
    heap_.add_key(id, key);
    heap_.put(id, constant, value);
  };
  const Abstract source = call.at(0);
  Abstract iterables{source.kinds};
  for (const uint32_t other : source.objects) {
    if (!heap_[other].is(kDicts)) {
      iterables.objects.insert(other);
      continue;
    }
    const Object original = heap_[other];
    add(original.keys, nullptr, original.rest);
    for (const Object::Part& part : original.parts) {
      add({}, &part.key, part.value);
    }
  }
  const Abstract items = in_order(iterables);
  if (counts) {
    add(items, nullptr, {});
  } else if (!items.empty()) {
    add(in_order(items), nullptr, in_order(items));
  }
  for (const auto& [name, value] : call.keywords) {
    const Value key = Value::str(name);
    add({kStr}, &key, value);
  }
}

}  // namespace chunkwise::analysis
