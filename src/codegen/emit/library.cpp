// Calls of the standard library: the built-in functions that are done inline, and `key` functions.
#include <llvm/ADT/ScopeExit.h>

#include <algorithm>

#include "codegen/emit/built.h"
#include "codegen/emit/emitters.h"
#include "codegen/emit/tables.h"
#include "codegen/emit/times.h"
#include "machine/builtins.h"
#include "program/operations.h"

namespace chunkwise::codegen {
namespace {

constexpr std::string_view kBuiltins = "builtins.";

Ref length(Flow& f, const Instruction& call, Ref value) {
  return f.split(value, {Tag::kNone}, [&](Ref one) {
    if (one->is(Tag::kNone)) f.raise(Failure::kTypeError);
    if (!one->is_spread(kSized)) one = f.boxed(one);
    return one->is(kSized) ? f.integer(f.size_of(one)) : apply(f, call, {one});
  });
}

// Keeps the first of equals, as Python does.
Ref min_or_max(Flow& f, bool greatest, const Refs& candidates) {
  Ref best = candidates[0];
  for (const Ref candidate : std::span(candidates).subspan(1)) {
    best = f.select(emit_truth(f, emit_compare(f, greatest ? ">" : "<", candidate, best)),
                    candidate, best);
    // A None among them has raised by now.
    best = f.expect(best, kAnyValue - Tag::kNone);
  }
  return best;
}

Ref make_range(Flow& f, const Refs& arguments) {
  Refs bounds = {f.literal(Value::integer(0)), nullptr, f.literal(Value::integer(1))};
  for (size_t i = 0; i < arguments.size(); ++i) {
    bounds[arguments.size() == 1 ? 1 : i] = f.expect(arguments[i], Tag::kInt);
  }
  f.require(f.CreateIsNotNull(bounds[2]->payload), Failure::kValueError);
  return f.aggregate({Tag::kRange}, std::move(bounds));
}

// The tags of a class's instances, for the classes that no object of the job's can be of.
std::optional<Tags> tags_of_class(Ref type) {
  static const std::map<std::string_view, Tags> kClasses = {
      {"builtins.int", kIntegers | Tag::kBigInt},
      {"builtins.float", Tag::kFloat},
      {"builtins.bool", Tag::kBool},
      {"builtins.str", Tag::kStr},
      {"builtins.bytes", Tag::kBytes},
      {"builtins.list", Tag::kList},
      {"builtins.tuple", kTuples},
      {"builtins.dict", kDicts | Tag::kRecord | Tag::kSecondRecord},
      {"builtins.set", Tag::kSet},
      {"datetime.datetime", kInstants},
      {"datetime.date", kInstants | Tag::kDate},
      {"datetime.timedelta", Tag::kTimedelta},
      {"decimal.Decimal", Tag::kDecimal},
      {"enum.Enum", Tags()}};
  if (type->is_spread(Tag::kTuple)) {
    Tags all;
    for (const Ref item : type->items) {
      const std::optional<Tags> tags = tags_of_class(item);
      if (!tags) return std::nullopt;
      all = all | *tags;
    }
    return all;
  }
  const auto found = kClasses.find(type->constant.text());
  return type->is(Tag::kLibrary) && found != kClasses.end() ? std::optional(found->second)
                                                            : std::nullopt;
}

Ref builtin(Flow& f, const Instruction& call, const Refs& arguments) {
  const Name& name = call.name;
  const size_t count = arguments.size();
  if (name == Operation::kLen && count == 1) return length(f, call, arguments[0]);
  if (among(name, {Operation::kAbs, Operation::kFloat}) && count == 1 &&
      arguments[0]->tags().has(Tag::kDecimal) &&
      arguments[0]->is(Tag::kDecimal | kNumbers | Tag::kNone)) {
    return f.split(arguments[0], {Tag::kDecimal}, [&](Ref one) {
      return one->is(Tag::kDecimal) ? emit_decimal_unary(f, call, one)
                                    : emit_library_call(f, call, {one});
    });
  }
  if (name == Operation::kType && count == 1) return emit_type_of(f, call, arguments[0]);
  if (name == Operation::kBool && count == 1) return emit_unary(f, "bool", arguments[0]);
  if (name == Operation::kRange && count >= 1 && count <= 3) return make_range(f, arguments);
  if (name == Operation::kPow && count == 2)
    return emit_binary(f, "**", arguments[0], arguments[1]);
  if (name == Operation::kList && count == 0) return emit_list(f, {});
  if (name == Operation::kTuple && count == 1 && arguments[0]->is_spread(kTuples))
    return f.aggregate({}, arguments[0]->items);
  if (name == Operation::kInt && count == 0) return f.literal(Value::integer(0));
  if (name == Operation::kFloat && count == 0) return f.literal(Value::real(0));
  if ((name == Operation::kMin || name == Operation::kMax) && count >= 2)
    return min_or_max(f, name == Operation::kMax, arguments);
  if (name == Operation::kDivmod && count == 2 && arguments[0]->is(kNumbers) &&
      arguments[1]->is(kNumbers)) {
    return f.aggregate({}, {emit_binary(f, "//", arguments[0], arguments[1]),
                            emit_binary(f, "%", arguments[0], arguments[1])});
  }
  if (name == Operation::kIsInstance && count == 2 && arguments[0]->is(Tag::kException)) {
    return emit_exception_test(f, arguments[0], arguments[1]);
  }
  if (const auto tags = name == Operation::kIsInstance && count == 2 ? tags_of_class(arguments[1])
                                                                     : std::nullopt) {
    constexpr Tags kOfAnyClass = Tag::kObject | Tag::kBuilt | Tag::kLibrary;
    return f.split(arguments[0], {kOfAnyClass}, [&](Ref one) {
      return one->is(kOfAnyClass) ? apply(f, call, {one, arguments[1]})
                                  : emit_tag_test(f, one, *tags);
    });
  }
  if (name == Operation::kGetattr && count == 2 && arguments[1]->constant.kind() == Kind::kStr) {
    return emit_get_attribute(f, operation(Op::kGetAttribute, arguments[1]->constant.text()),
                              arguments[0]);
  }
  if (const Failure failure = failure_named(std::string_view(name).substr(kBuiltins.size()));
      failure != Failure::kGiveUp) {
    return f.make({Tag::kException}, f.word(static_cast<int64_t>(failure)));
  }
  return nullptr;
}

Ref make_getter(Flow& f, const Instruction& call, const Refs& arguments) {
  std::vector<Value> items;
  for (const Ref argument : arguments) {
    if (!argument->constant.bound()) return nullptr;
    items.push_back(argument->constant);
  }
  return f.literal(Value::of_text(Kind::kBuilt, call.name, std::move(items)));
}

// [key(item) for item in items]. The list `seen`, if there is one, gets the items.
Ref keys_of(Flow& f, Ref items, Ref key, Ref seen = nullptr) {
  const Site site = std::exchange(f.site, subsite(f.site, 2));
  const Ref keys = emit_list(f, {});
  const Instruction append = operation(Op::kCallMethod, "append");
  Join done(f);
  emit_for_each(f, items, {}, done, [&](Ref item, Join& again) {
    f.site = subsite(site, 5);
    if (seen != nullptr) emit_container_method(f, append, {seen, item});
    f.site = subsite(site, 3);
    emit_container_method(f, append, {keys, emit_call(f, key, {item})});
    again.arrive();
  });
  done.finish();
  f.site = site;
  return keys;
}

// For a call that compares each key before it takes the next item, as max() does. `items` becomes a
// list. A key that raises gives the record up, since a comparison might have raised first.
Ref keys_in_turn(Flow& f, Ref& items, Ref key) {
  auto handlers = std::exchange(f.handlers, {});
  const auto restore = llvm::make_scope_exit([&] { f.handlers = std::move(handlers); });
  const Site site = std::exchange(f.site, subsite(f.site, 6));
  const Ref source = std::exchange(items, emit_list(f, {}));
  f.site = site;
  return keys_of(f, source, key, items);
}

}  // namespace

Ref emit_mapped(Flow& f, Ref function, Ref iterable) {
  if (!iterable->is_spread(kTuples)) return keys_of(f, iterable, function);
  Refs results;
  for (const Ref item : iterable->items)
    results.push_back(emit_call(f, function, {item}));
  return f.aggregate({}, std::move(results));
}

Ref emit_keyed_call(Flow& f, const Instruction& call, const Refs& arguments) {
  const auto keyword = std::ranges::find(call.keywords, "key");
  const bool picks = among(call.name, {Operation::kHeapqNlargest, Operation::kHeapqNsmallest});
  if (keyword == call.keywords.end() ||
      !(picks || among(call.name,
                       {Operation::kSort, Operation::kSorted, Operation::kMin, Operation::kMax}))) {
    return nullptr;
  }
  const size_t positional = arguments.size() - call.keywords.size();
  const size_t place = positional + (keyword - call.keywords.begin());
  if (positional < (picks ? 2 : 1)) f.give_up();
  // Asked for no items, CPython takes no keys.
  if (picks) f.guard(f.CreateICmpSGT(f.expect(arguments[0], Tag::kInt)->payload, f.word(0)));
  Instruction keyed = call;
  keyed.keywords[place - positional] = kKeysKeyword;
  Refs all = arguments;
  Ref& items = all[picks ? 1 : 0];
  if (!picks && positional > 1) {
    Ref given = emit_list(f, {all.begin(), all.begin() + static_cast<ptrdiff_t>(positional)});
    all[place] = keys_in_turn(f, given, all[place]);
    return apply(f, keyed, all);
  }
  if (!among(call.name, {Operation::kSort, Operation::kSorted}) && !all[place]->is(Tag::kNone)) {
    all[place] = keys_in_turn(f, items, all[place]);
    return apply(f, keyed, all);
  }
  if (call.name != Operation::kSort) {
    const Site site = std::exchange(f.site, subsite(f.site, 4));
    items = apply(f, operation(Op::kCallLibrary, "builtins.list"), {items});
    f.site = site;
  }
  all[place] = all[place]->is(Tag::kNone) ? items : keys_of(f, items, all[place]);
  return apply(f, keyed, all);
}

Ref emit_library_call(Flow& f, const Instruction& call, const Refs& arguments) {
  const Name& name = call.name;
  if ((name.text().starts_with("itertools.") && builtins_for(call).empty()) ||
      among(name, {Operation::kMap, Operation::kFilter})) {
    f.leave_to_python(call.name.text() + " gives an iterator that native code cannot hold");
  }
  Ref result = emit_reduction(f, call, arguments);
  if (result == nullptr) result = emit_keyed_call(f, call, arguments);
  if (result == nullptr) result = emit_time_call(f, call, arguments);
  if (result == nullptr) result = emit_ip_address(f, call, arguments);
  if (result == nullptr) result = emit_decimal_rounding(f, call, arguments);
  if (result == nullptr && call.keywords.empty()) {
    if (const std::optional<Kind> kind = container_made_by(name);
        arguments.empty() &&
        (kind == Kind::kSet || kind == Kind::kDict || kind == Kind::kCounter)) {
      return emit_table(f, static_cast<Tag>(*kind));
    }
    if (name == Operation::kDecimal && arguments.size() == 1 && arguments[0]->is(Tag::kDecimal))
      return arguments[0];
    if (name.text().starts_with(kBuiltins)) result = builtin(f, call, arguments);
    if (among(name, {Operation::kOperatorItemgetter, Operation::kOperatorAttrgetter}))
      result = make_getter(f, call, arguments);
    const auto* hasher = std::ranges::find(kHashers, name.text());
    if (hasher != kHashers.end() && arguments.size() == 1) {
      result = f.aggregate({Tag::kHasher, hasher - kHashers.begin()},
                           {f.expect(arguments[0], Tag::kBytes)});
    }
    if (result == nullptr) result = emit_math(f, call, arguments);
  }
  return result != nullptr ? result : apply(f, call, arguments);
}

}  // namespace chunkwise::codegen
