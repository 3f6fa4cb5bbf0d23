// Iterators over containers whose items are known, and the containers that are made from them.
#include <algorithm>

#include "base/text.h"
#include "program/operations.h"
#include "transform/specialise/specialiser.h"

namespace chunkwise::analysis {
namespace {

constexpr int64_t kMostCounted = 4096;
constexpr size_t kMostCopied = 256;

// Unbound unless it is fixed, and made of scalars and tuples.
Value plain_value(Fact item) {
  if (item->is_fixed(kScalars & ~kBuilt)) return item->value;
  const bool is_tuple = item->is(Known::Form::kTuple);
  if (!is_tuple)
    return item->is(Known::Form::kFixed) && is_plain(item->value) ? item->value : Value();
  std::vector<Value> parts;
  std::ranges::transform(item->items, std::back_inserter(parts), plain_value);
  return std::ranges::all_of(parts, &Value::bound) ? Value::tuple(std::move(parts)) : Value();
}

}  // namespace

// A new iterator, with a copy of what the iterable has left.
std::optional<Specialiser::Local> Specialiser::walk_of(Fact iterable, std::string_view view) {
  Local walk{.kind = kIterator};
  if (const std::optional<Facts> items = folder_.items_of(iterable, view)) {
    for (const Fact item : *items) {
      walk.entries.push_back({.value = item});
    }
    return walk;
  }
  const Local* const local = local_of(iterable);
  if (local == nullptr) return std::nullopt;
  if (local->kind == Kind::kObject) return std::nullopt;
  walk.sources = local->sources;
  if (local->kind != kIterator) walk.sources.push_back(iterable->index);
  for (const auto& [key, value, present] : local->entries) {
    const Fact item = local->kind != Kind::kDict || view == Operation::kValues ? value
                      : view == Operation::kKeys                               ? key
                                                 : folder_.tuple({key, value});
    walk.entries.push_back({.value = item, .present = present});
  }
  return walk;
}

Fact Specialiser::make_iterator(const Instruction& call, const Facts& arguments) {
  const Name& name = call.name;
  if (&call != frames_.back().current || subject_.kept.contains(&call) || arguments.empty() ||
      !call.keywords.empty()) {
    return nullptr;
  }
  const auto is_iterator = [&](Fact value) {
    return local_of(value) != nullptr && local_of(value)->kind == kIterator;
  };
  Local made{.maker = &call, .kind = kRange};
  if (call.op == Op::kCallMethod) {
    const Local* const local = local_of(arguments[0]);
    const bool is_dict =
        arguments[0]->is_fixed(kDicts) || (local != nullptr && local->kind == Kind::kDict);
    if (!is_dict || arguments.size() != 1 ||
        !among(name, {Operation::kKeys, Operation::kValues, Operation::kItems})) {
      return nullptr;
    }
    std::optional<Local> walk = walk_of(arguments[0], name);
    if (!walk) return nullptr;
    return add_local({&call, kRange, std::move(walk->entries), kNoRegister, walk->sources});
  }
  if (call.op != Op::kCallLibrary) return nullptr;
  if (name == Operation::kRange && arguments.size() <= 2) {
    const auto is_known = [](Fact end) {
      return end->is_fixed(kInt) && end->origin <= Known::Origin::kShape &&
             end->value.number() >= 0 && end->value.number() <= kMostCounted;
    };
    if (!std::ranges::all_of(arguments, is_known)) return nullptr;
    for (int64_t i = arguments.size() == 2 ? arguments[0]->value.number() : 0;
         i < arguments.back()->value.number(); ++i) {
      made.entries.push_back({.value = folder_.literal(Value::integer(i))});
    }
    return add_local(std::move(made));
  }
  if (name == Operation::kIter && arguments.size() == 1 && is_iterator(arguments[0])) {
    return arguments[0];
  }
  const bool counts = name == Operation::kEnumerate;
  const bool zips = name == Operation::kZip;
  const std::optional<int64_t> start =
      counts && arguments.size() == 2 && arguments[1]->origin == Known::Origin::kLiteral
          ? folder_.as_int(arguments[1])
          : std::nullopt;
  const bool has_start = start && *start >= 0 && *start <= kMostCounted;
  if (!zips && !((counts || name == Operation::kIter) && (arguments.size() == 1 || has_start))) {
    return nullptr;
  }
  made.kind = kIterator;
  std::vector<Local> walks;
  for (const Fact iterable : std::span(arguments).first(zips ? arguments.size() : 1)) {
    std::optional<Local> walk = walk_of(iterable);
    if (!walk || ((zips || counts) && !walk->is_certain()) ||
        (is_iterator(iterable) && std::ranges::count_if(arguments, is_iterator) > 1)) {
      return nullptr;
    }
    std::ranges::copy(walk->sources, std::back_inserter(made.sources));
    walks.push_back(std::move(*walk));
  }
  for (const Fact iterable : arguments) {
    if (!is_iterator(iterable)) continue;
    read_makers_.insert(local_of(iterable)->maker);
    change(iterable).is_taken = true;
  }
  made.entries =
      std::ranges::min_element(walks, {}, [](auto& walk) { return walk.entries.size(); })->entries;
  for (size_t i = 0; (zips || counts) && i < made.entries.size(); ++i) {
    Facts items;
    if (counts) {
      items.push_back(folder_.literal(Value::integer(start.value_or(0) + static_cast<int64_t>(i))));
    }
    for (const Local& walk : walks) {
      items.push_back(walk.entries[i].value);
    }
    made.entries[i].value = folder_.tuple(std::move(items));
  }
  // A generator expression makes one only to see that it can.
  if (!live_after(call).contains(call.result)) read_makers_.insert(&call);
  return add_local(std::move(made));
}

// A loop that is kept may go through a list that is made once, in place of a zip or a view.
Register Specialiser::items_to_loop_over(Fact iterable) {
  const Local* const local = local_of(iterable);
  const Instruction& loop = *frames_.back().current;
  if (local == nullptr || (local->kind != kIterator && local->kind != kRange) ||
      !local->sources.empty() || local->maker->name == Operation::kRange) {
    return reg(iterable);
  }
  std::vector<Value> items;
  for (const Local::Entry& entry : local->entries) {
    if (!items.emplace_back(plain_value(entry.value)).bound()) return reg(iterable);
  }
  note_read(iterable);
  note_gain();
  if (local->kind == kIterator) change(iterable).is_taken = true;
  out_.line = loop.line;
  return parameter("the items of a loop", Value::of_items(Kind::kList, std::move(items)));
}

// list(x), a.copy(), a + b, a * n and a[i:j].
Fact Specialiser::copy_into_list(const Instruction& call, const Facts& arguments) {
  if (&call != frames_.back().current || subject_.kept.contains(&call) || arguments.empty() ||
      !call.keywords.empty()) {
    return nullptr;
  }
  const auto is_list = [&](Fact value) {
    return value->is_fixed(kinds_of(Kind::kList)) ||
           (local_of(value) != nullptr && local_of(value)->kind == Kind::kList);
  };
  Local made{.maker = &call};
  const auto take = [&](Fact iterable) {
    const std::optional<Local> walk = walk_of(iterable);
    if (walk) std::ranges::copy(walk->entries, std::back_inserter(made.entries));
    return walk && made.entries.size() <= kMostCopied;
  };
  const Fact first = arguments[0];
  if ((call.op == Op::kCallLibrary && call.name == Operation::kList) ||
      (call.op == Op::kCallMethod && call.name == Operation::kCopy && is_list(first))) {
    if (arguments.size() != 1 || !take(first)) return nullptr;
  } else if (call.op == Op::kBinary && call.name == Operation::kPlus) {
    if (!is_list(first) || !is_list(arguments[1]) || !take(first) || !take(arguments[1]))
      return nullptr;
  } else if (call.op == Op::kBinary && call.name == Operation::kTimes) {
    if (!is_list(first) || !arguments[1]->is_fixed(kInt) ||
        arguments[1]->origin > Known::Origin::kShape || !take(first) || made.entries.size() != 1 ||
        !made.is_certain() || !made.entries[0].value->is_fixed(kNumbers | kNone | kStr) ||
        static_cast<uint64_t>(arguments[1]->value.number()) > kMostCopied) {
      return nullptr;
    }
    made.entries.resize(arguments[1]->value.number(), Local::Entry(made.entries[0]));
  } else if (call.op == Op::kGetItem && arguments[1]->is(Form::kSlice)) {
    if (!is_list(first) || !take(first) || !made.is_certain()) return nullptr;
    Facts items;
    std::ranges::transform(made.entries, std::back_inserter(items), &Local::Entry::value);
    const Fact picked = folder_.subscript(items, arguments[1]);
    made.entries.clear();
    if (picked == nullptr || !take(picked)) return nullptr;
  } else {
    return nullptr;
  }
  std::ranges::for_each(arguments, [&](Fact argument) { use_up(argument); });
  return add_local(std::move(made));
}

// dict(x, a=1), a.copy() and a | b.
Fact Specialiser::copy_into_dict(const Instruction& call, const Facts& arguments) {
  if (&call != frames_.back().current || subject_.kept.contains(&call)) return nullptr;
  const bool of_dicts =
      call.keywords.empty() && std::ranges::all_of(arguments, [&](Fact value) {
        return value->is_fixed(kinds_of(Kind::kDict)) ||
               (local_of(value) != nullptr && local_of(value)->kind == Kind::kDict);
      });
  // Each is what an empty dict would be updated with.
  std::vector<Facts> updates;
  if (call.op == Op::kCallLibrary && call.name == Operation::kDict) {
    std::ranges::copy(arguments, std::back_inserter(updates.emplace_back(1)));
  } else if (of_dicts && ((call.op == Op::kBinary && call.name == Operation::kBitOr) ||
                          (call.op == Op::kCallMethod && call.name == Operation::kCopy &&
                           arguments.size() == 1))) {
    std::ranges::for_each(arguments, [&](Fact dict) { updates.push_back({nullptr, dict}); });
  }
  Local made{.maker = &call, .kind = Kind::kDict};
  for (const Facts& update : updates) {
    std::optional<Local> items = merged_items(call, update);
    if (!items || items->has_open_keys || items->entries.size() > kMostCopied ||
        (items->kind != Kind::kDict && !take_as_pairs(*items))) {
      return nullptr;
    }
    for (const Local::Entry& entry : items->entries) {
      const std::optional<size_t> place = find_entry(made, entry.key);
      if (place == made.entries.size()) {
        made.entries.push_back(entry);
      } else if (place && entry.present == nullptr && made.entries[*place].present == nullptr) {
        made.entries[*place].value = entry.value;
      } else {
        return nullptr;
      }
    }
  }
  if (updates.empty()) return nullptr;
  for (const Fact source : std::span(arguments).first(arguments.size() - call.keywords.size())) {
    use_up(source);
  }
  return add_local(std::move(made));
}

}  // namespace chunkwise::analysis
