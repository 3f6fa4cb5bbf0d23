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

Abstract Inferrer::call_method(const std::string& name, const Call& call) {
  const Abstract receiver = call.at(0);
  const Call rest = call.without_first();
  const auto unknown = [&] {
    refuse(fmt::format("it calls `.{}()`, which is not known to be pure", name));
  };
  if (name == "finditer" && receiver.only(kBuilt)) return call_library("re.finditer", call);
  Abstract result;
  // On a scalar, a container's method can only raise.
  const bool is_of_container =
      (receiver.kinds & kForeign) == 0 &&
      is_among(name, "get append add update items keys values pop setdefault extend copy");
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
    if (name.starts_with("format")) {
      render({rest.all().kinds});
      if (may_read_attributes(call.constant(0)) &&
          (heap_.object_kinds(heap_.reach(rest.all())) & kinds_of(Kind::kObject)) != 0) {
        refuse("`format` may read an object's attributes; use an f-string");
      }
    }
    result = library_result(yields.value_or(Yield::kScalar), call);
    if (yields == Yield::kStrings && receiver.only(kStr | kNone))
      result = holding(Kind::kList, {kStr}, 1);
    if (is_among(name, "encode decode")) result.kinds |= receiver.kinds & kForeign;  // Of a URL.
    if (name == "zscore") result.kinds |= rest.all().kinds & kBuilt;
    if (name == "replace" && (receiver.kinds & kMoments) != 0) result.kinds |= kMoments | kBuilt;
  }
  bool safe = receiver.kinds == 0 ||
              (receiver.only(kStr) && rest.all().only(kStr) && call.keywords.empty() &&
               (rest.positional.empty()
                    ? is_among(name, "lower upper strip title casefold")
                    : rest.positional.size() == 1 && is_among(name, "startswith endswith")));
  for (const uint32_t id : receiver.objects) {
    const Object& object = heap_[id];
    std::optional<Abstract> value;
    now_->may_raise = true;
    if (object.is(kSequences)) value = sequence_method(id, name, rest);
    if (object.is(kDicts)) value = dict_method(id, name, rest);
    if (object.is(kSets)) value = set_method(id, name, rest);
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
      refuse(fmt::format("it calls `.{}()` with an iterator over the same container", name));
    }
    if (value) result.merge(*value);
    safe &= !now_->may_raise;
  }
  cannot_raise(safe && call.keywords.empty());
  return result;
}

std::optional<Abstract> Inferrer::sequence_method(uint32_t id, const std::string& name,
                                                  const Call& call) {
  const Abstract items = heap_.item(heap_[id], nullptr);
  if (name == "count" || name == "index") {
    return compare("in", call.at(0), {0, {id}}), cannot_raise(false), Abstract{kInt};
  }
  if (!heap_[id].is_mutable) return std::nullopt;
  if (name == "copy") return copy_of(id);
  if (is_among(name, "append appendleft insert extend extendleft")) {
    mutate(id, true, false);
    const Abstract added = call.at(name == "insert" ? 1 : 0);
    heap_.put(id, nullptr, name.starts_with("extend") ? in_order(added) : added);
    cannot_raise(name == "append" && call.positional.size() == 1);
    return Abstract{kNone};
  }
  if (name == "pop" || name == "popleft") return mutate(id, true, true), items;
  if (name == "remove") compare("in", call.at(0), {0, {id}});
  if (name == "sort") {
    apply_key(call.at(SIZE_MAX, "key"), items);
    if (can_see(call.at(SIZE_MAX, "key"), id))
      refuse("its sort key may look at the list, which seems empty while it is sorted");
  }
  if (!is_among(name, "remove clear sort reverse rotate")) return std::nullopt;
  mutate(id, true, name == "remove" || name == "clear");
  return cannot_raise(false), Abstract{kNone};
}

std::optional<Abstract> Inferrer::dict_method(uint32_t id, const std::string& name,
                                              const Call& call) {
  const Object& object = heap_[id];
  if (is_among(name, "get setdefault pop")) {
    run_special_methods(call.at(0));
    const Abstract fallback = call.positional.size() > 1 ? call.at(1)
                              : name == "pop"            ? call.at(1, "default")
                                                         : Abstract{kNone};
    if (name != "get") mutate(id, false, name == "pop");
    if (name == "setdefault") {
      heap_.add_key(id, call.at(0));
      heap_.put(id, call.constant(0), fallback);
    }
    if (!call.keywords.empty()) return std::nullopt;
    Abstract value = heap_.item(object, call.constant(0));
    value.merge(fallback);
    const size_t count = call.positional.size();
    cannot_raise(is_hashable(call.at(0)) && (count == 2 || (count == 1 && name != "pop")));
    return value;
  }
  const Abstract values = heap_.item(object, nullptr);
  const auto pairs = [&] { return tuple_of({{object.keys, values}}); };
  if (name == "keys" || name == "elements") return holding(kIterator, object.keys);
  if (name == "values") return holding(kIterator, values);
  if (name == "items") return holding(kIterator, pairs());
  if (name == "most_common") return holding(Kind::kList, pairs());
  if (name == "total") return Abstract{values.kinds | kInt};
  if (name == "copy") return copy_of(id);
  if (name == "popitem") return mutate(id, false, true), pairs();
  if (name == "update" || name == "subtract") update_dict(id, call);
  if (!is_among(name, "update subtract clear move_to_end")) return std::nullopt;
  mutate(id, false, name == "clear");
  return Abstract{kNone};
}

std::optional<Abstract> Inferrer::set_method(uint32_t id, const std::string& name,
                                             const Call& call) {
  if (is_among(name, "add discard remove")) {
    run_special_methods(call.at(0));
    mutate(id, false, name != "add");
    if (name == "add") heap_.add_key(id, call.at(0));
    cannot_raise(name != "remove" && call.positional.size() == 1 && is_hashable(call.at(0)));
    return Abstract{kNone};
  }
  const bool tests = is_among(name, "issubset issuperset isdisjoint");
  const bool makes = is_among(name, "copy union intersection difference symmetric_difference");
  const bool changes = name == "clear" || name.ends_with("update");
  if (!tests && !makes && !changes) return std::nullopt;
  Abstract items = heap_.iterated(call.all());
  for (const uint32_t source : call.all().objects) {
    if (!heap_[source].is(kSets)) in_order({0, {source}});
  }
  items.merge(heap_[id].rest);
  run_special_methods(items);
  if (tests) return Abstract{kBool};
  const uint32_t target = makes ? *holding(heap_[id].kind, items).objects.begin() : id;
  take_layout(target, {0, {id}});
  if (!name.starts_with("difference")) take_layout(target, call.all());
  if (makes) return heap_[target].derived = true, Abstract{0, {target}};
  mutate(id, false, name != "update");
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
