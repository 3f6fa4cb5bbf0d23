// The types and effects of the library's functions that make, reduce or go through containers.
#include <fmt/format.h>

#include "analysis/infer/inferrer.h"

namespace chunkwise::analysis {
namespace {

bool may_tell_functions_apart(std::string_view type) {
  const std::string_view module = type.substr(0, type.find('.'));
  if (module != "builtins")
    return !is_among(module, "collections datetime decimal enum fractions numbers numpy pandas re");
  return !is_among(type.substr(module.size() + 1),
                   "bool bytes complex dict float frozenset int list object range set str tuple");
}

}  // namespace

std::optional<Abstract> Inferrer::construct(const Name& name, const Call& call) {
  if (name == Operation::kCopyCopy || name == Operation::kCopyDeepcopy) {
    // A deep copy shares nothing, but holds the same kinds of things along the same paths.
    Abstract result{call.at(0).kinds};
    const auto clone = [&](const Abstract& value) {
      Abstract copy{value.kinds};
      for (const uint32_t id : value.objects) {
        const Object& object = heap_[id];
        const bool shared = !object.is(kSequences | kSets | kDicts | kinds_of(Kind::kObject));
        copy.objects.insert(shared || !object.at_entry ? id
                                                       : fresh(object.kind, id + 8, object.index));
      }
      return copy;
    };
    if (name == Operation::kCopyCopy) {
      for (const uint32_t id : call.at(0).objects) {
        result.merge(copy_of(id));
      }
      return result;
    }
    for (const uint32_t id : heap_.reach(call.at(0))) {
      const uint32_t copy = *clone({0, {id}}).objects.begin();
      heap_.mark(heap_[copy].scrambled);
      heap_.mark(heap_[copy].layout_lost);
      if (copy == id) continue;
      const Object original = heap_[id];
      for (const Object::Part& part : original.parts) {
        heap_.put(copy, original.shifts ? nullptr : &part.key, clone(part.value), part.from_birth);
      }
      heap_.put(copy, nullptr, clone(original.rest));
      heap_.add_key(copy, original.keys);
      heap_.grow(heap_[copy].factory, original.factory);
      heap_[copy].length = original.length;
    }
    return clone(call.at(0));
  }
  const bool from_keys =
      among(name, {Operation::kDictFromkeys, Operation::kCollectionsOrderedDictFromkeys});
  const std::optional<Kind> made =
      name == Operation::kSlice ? Kind::kBuilt
      : from_keys               ? container_made_by(name.text().substr(0, name.text().rfind('.')))
                                : container_made_by(name);
  if (!made) return std::nullopt;
  const Kind kind = *made;
  const Abstract result = holding(kind, {});
  const uint32_t id = *result.objects.begin();
  cannot_raise(call.positional.empty() && call.keywords.empty());
  if (!now_->may_raise) heap_[id].length = 0;
  heap_[id].born_in_order = kind == Kind::kSet && !now_->may_raise;

  if (from_keys) {
    run_special_methods(in_order(call.at(0)));
    heap_.add_key(id, in_order(call.at(0)));
    heap_.put(id, nullptr, call.positional.size() > 1 ? call.at(1) : Abstract{kNone});
    if (!heap_.mutable_reach(call.at(1)).empty()) refuse("its keys share one list or dict");
  } else if (kind == Kind::kDefaultDict) {
    heap_.grow(heap_[id].factory, call.at(0));
    update_dict(id, call.without_first());
  } else if (heap_[id].is(kDicts)) {
    update_dict(id, call);
  } else if (heap_[id].is(kSets)) {
    run_special_methods(heap_.iterated(call.at(0)));
    heap_.put(id, nullptr, heap_.iterated(call.at(0)));
    heap_[id].derived = true;
    take_layout(id, call.at(0));
    for (const uint32_t source : call.at(0).objects) {
      if (!heap_[source].is(kSets)) in_order({0, {source}});
    }
  } else if (kind != Kind::kBuilt) {
    heap_.put(id, nullptr, in_order(call.at(0, "iterable")));
    heap_[id].bounded = kind == Kind::kDeque && !call.at(1, "maxlen").empty();
  }
  return result;
}

// Functions whose result is one value, or one sorted list.
std::optional<Abstract> Inferrer::reduce(const Name& name, const Call& call) {
  const Abstract first = call.at(0);
  const Abstract key = call.at(SIZE_MAX, "key");
  // The items of an iterable, for a function that may be `blind` to their order.
  const auto unordered = [&](const Abstract& iterable, bool blind) {
    Abstract items = heap_.iterated(iterable);
    blind &= (heap_.object_kinds(heap_.reach(items)) & ~kinds_of(Kind::kTuple)) == 0;
    for (const uint32_t id : iterable.objects) {
      if (!blind || !heap_[id].is(kSets)) in_order({0, {id}});
    }
    return items;
  };
  const auto ranked = [&](const Abstract& iterable, const Abstract& by) {
    return unordered(iterable, by.empty() && (heap_.object_kinds(iterable.objects) & kSets) != 0 &&
                                   heap_.is_totally_ordered(heap_.iterated(iterable)));
  };

  if (name == Operation::kLen) {
    for (const uint32_t id : first.objects) {
      if (heap_[id].kind == Kind::kObject) run_special_methods({0, {id}});
    }
    cannot_raise(call.positional.size() == 1 && (first.kinds & ~(kStr | kBytes)) == 0 &&
                 (heap_.object_kinds(first.objects) & ~(kSequences | kSets | kDicts)) == 0);
    return Abstract{kInt};
  }
  if (name == Operation::kBool) return unary("bool", first);
  // In a piece, all functions, methods and partials have one class.
  const auto asks_for_class = [&] {
    if ((heap_.object_kinds(first.objects) & kinds_of(Kind::kFunction)) != 0)
      refuse("it asks for the class of a function");
  };
  if (name == Operation::kType && call.positional.size() == 1) {
    asks_for_class();
    const Abstract type = holding(Kind::kBuilt, {});
    heap_[*type.objects.begin()].name = "class";

    return type;
  }
  if (name == Operation::kHash) {
    // Other hashes depend on an address.
    const Abstract hashed = heap_.everything_in(first);
    const bool is_stable = (hashed.kinds & ~(kWhole | kStr | kBytes)) == 0 &&
                           (heap_.object_kinds(hashed.objects) & ~kinds_of(Kind::kTuple)) == 0;
    return is_stable ? std::optional(Abstract{kInt}) : std::nullopt;
  }
  if (name == Operation::kIsInstance) {
    for (const uint32_t id : heap_.reach(call.at(1))) {
      if (heap_[id].kind == Kind::kLibrary && may_tell_functions_apart(heap_[id].name))
        asks_for_class();
      if (is_among(heap_[id].name, "abc.ABC typing.Generic typing.Protocol"))
        refuse(
            fmt::format("it tests for `{}`, a base that classes lack in pieces", heap_[id].name));
    }
    return Abstract{kBool};
  }
  if (name == Operation::kAny || name == Operation::kAll) {
    return unary("bool", unordered(first, true)), cannot_raise(false), Abstract{kBool};
  }
  if (name == Operation::kMin || name == Operation::kMax) {
    Abstract items;
    if (call.positional.size() == 1) items = ranked(first, key);
    for (size_t i = 0; call.positional.size() > 1 && i < call.positional.size(); ++i) {
      items.merge(call.positional[i]);
    }
    apply_key(key, items);
    cannot_raise(call.positional.size() > 1 && call.keywords.empty() && items.only(kNumbers));
    items.merge(call.at(SIZE_MAX, "default"));
    return items;
  }
  if (name == Operation::kSum) {
    Abstract items = unordered(first, heap_.iterated(first).only(kWhole));
    items.merge(call.at(1, "start"));
    if (!items.objects.empty()) refuse("it adds up lists or objects with sum()");
    return Abstract{numeric_result(items.kinds) | call.at(1, "start").kinds};
  }
  if (name == Operation::kSorted || name == Operation::kHeapqNlargest ||
      name == Operation::kHeapqNsmallest) {
    const bool sorts = name == Operation::kSorted;
    const Abstract function = sorts ? key : call.at(2, "key");
    const Abstract items = ranked(sorts ? first : call.at(1, "iterable"), function);
    apply_key(function, items);
    // Whether CPython copies the items before it takes their keys depends on their number.
    for (const uint32_t id : sorts ? IndexSet() : heap_.reach(call.at(1, "iterable"))) {
      if (heap_[id].kind == Kind::kList && now_->mutated.contains(id))
        refuse(fmt::format("the key of `{}` may change the list that it is given", name));
    }
    return holding(Kind::kList, items);
  }
  if (among(name, {Operation::kStatisticsMode, Operation::kStatisticsMultimode}))
    run_special_methods(in_order(first));
  if (among(name, {Operation::kStatisticsMedianLow, Operation::kStatisticsMedianHigh,
                   Operation::kStatisticsMode})) {
    return in_order(first);
  }
  if (name == Operation::kStatisticsMultimode) return holding(Kind::kList, in_order(first));
  if (name == Operation::kStatisticsQuantiles) {
    return holding(Kind::kList, {numeric_result(in_order(first).kinds) | kFloat});
  }
  if (name == Operation::kNext) {
    Abstract item = in_order(first);
    item.merge(call.at(1));
    return item;
  }
  if (name == Operation::kGetattr && first.only(kRecord) &&
      loop_.program.record_columns.size() == loop_.program.record_schema().columns.size()) {
    result_.reads_whole_records = true;
    Abstract value = call.at(2);
    for (const Column& column : loop_.program.record_schema().columns) {
      value.kinds |= kinds_of_column(column);
    }
    return value;
  }
  return std::nullopt;
}

// Functions that make iterators, and the operators as functions.
std::optional<Abstract> Inferrer::transform(const Name& name, const Call& call) {
  if (const auto plain = operator_for(name, call.positional.size())) {
    if (plain->op == Op::kCompare) return compare(plain->name, call.at(0), call.at(1));
    if (plain->op == Op::kBinary &&
        (plain->name.has(kAdditive | kDivides) || plain->name == Operation::kTimes))
      return binary(plain->name, call, false);
  }
  if (name == Operation::kOperatorItemgetter) {
    const Abstract getter = holding(Kind::kBuilt, {});
    heap_[*getter.objects.begin()].name = name;
    return getter;
  }
  const auto iterator = [&](const Abstract& items) { return holding(kIterator, items); };
  const auto columns = [&](size_t from) {
    std::vector<Abstract> items;
    for (size_t i = from; i < call.positional.size(); ++i) {
      items.push_back(in_order(call.positional[i]));
    }
    return items;
  };
  if (name == Operation::kRange) {
    const Abstract range = holding(kRange, {kInt | (call.all().kinds & kHuge)});
    cannot_raise(call.keywords.empty() && !call.positional.empty() && call.positional.size() < 3 &&
                 call.all().only(kWhole));
    return range;
  }
  if (among(name, {Operation::kIter, Operation::kReversed, Operation::kItertoolsIslice}) &&
      (name != Operation::kIter || call.positional.size() == 1)) {
    return iterator(in_order(call.at(0)));
  }
  if (name == Operation::kEnumerate) return iterator(tuple_of({{{kInt}, in_order(call.at(0))}}));
  if (name == Operation::kZip) return iterator(tuple_of(columns(0)));
  if (name == Operation::kMap) return iterator(call_value(call.at(0), {.positional = columns(1)}));
  if (among(name,
            {Operation::kFilter, Operation::kItertoolsTakewhile, Operation::kItertoolsDropwhile})) {
    return apply_key(call.at(0), in_order(call.at(1))), iterator(in_order(call.at(1)));
  }
  if (name == Operation::kReFinditer && call.all().objects.empty()) return iterator({kForeign});
  if (name == Operation::kHeapqMerge) {
    const Abstract items = in_order(Call{.positional = call.positional}.all());
    return apply_key(call.at(SIZE_MAX, "key"), items), iterator(items);
  }
  if (name == Operation::kItertoolsZipLongest) {
    std::vector<Abstract> items = columns(0);
    for (Abstract& item : items) {
      item.merge(call.keywords.empty() ? Abstract{kNone} : call.at(SIZE_MAX, "fillvalue"));
    }
    return iterator(tuple_of(items));
  }
  if (name == Operation::kItertoolsChain) return iterator(in_order(call.all()));
  if (among(name, {Operation::kItertoolsPairwise, Operation::kItertoolsCombinations,
                   Operation::kItertoolsPermutations,
                   Operation::kItertoolsCombinationsWithReplacement})) {
    return iterator(holding(Kind::kTuple, in_order(call.at(0))));
  }
  if (name == Operation::kItertoolsProduct)
    return iterator(holding(Kind::kTuple, in_order(call.all())));
  return std::nullopt;
}

std::optional<Abstract> Inferrer::use_sorted_list(const Name& name, const Call& call) {
  if (!name.has(kOfSequences)) return std::nullopt;
  const bool adds = name.has(kStoresOne);
  const bool takes = name.has(kRemoves);
  const bool searches = !name.has(kChanges);
  for (const uint32_t id : call.at(0).objects) {
    if (!searches) mutate(id, true, takes), heap_.mark(heap_[id].is_heap);
    if (adds) heap_.put(id, nullptr, call.at(1));
  }
  const Abstract items = heap_.item(call.at(0), nullptr);
  apply_key(call.at(SIZE_MAX, "key"), items);
  if (call.positional.empty() || (adds && call.positional.size() < 2)) {
    refuse(fmt::format("it passes a list to `{}` by keyword", name.text()));
  }
  return takes ? items : Abstract{searches ? kInt : kNone};
}

}  // namespace chunkwise::analysis
