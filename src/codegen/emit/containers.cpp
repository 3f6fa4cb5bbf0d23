// Subscripts and the most frequent methods of lists, deques, tuples, dicts and sets.
#include <algorithm>

#include "codegen/emit/emitters.h"
#include "codegen/emit/fixed_lookups.h"
#include "codegen/emit/tables.h"
#include "machine/objects.h"
#include "program/operations.h"

namespace chunkwise::codegen {
namespace {

constexpr Tags kGrowable = Tag::kList | Tag::kDeque;

Wire checked_position(Flow& f, Ref sequence, Ref index) {
  const Wire size = f.size_of(sequence);
  const Wire given = f.as_word(index);
  const Wire negative = f.CreateICmpSLT(given, f.word(0));
  const Wire position =
      negative == f.getFalse() ? given : f.CreateSelect(negative, f.CreateAdd(given, size), given);
  f.require(f.CreateICmpULT(position, size), Failure::kIndexError);
  return position;
}

Wire checked_address(Flow& f, Ref sequence, Ref index) {
  return f.item_address(sequence, checked_position(f, sequence, index));
}

// The vector loops read it in every row, so there is something to read whatever the index.
Ref load_constant_item(Flow& f, Ref sequence, Ref index, StaticType type) {
  const Wire size = f.size_of(sequence);
  const Wire items = f.hoist([&] {
    return f.CreateSelect(f.CreateIsNull(size), f.frame(),
                          f.load_pointer(sequence->payload, offsetof(Sequence, items)));
  });
  const Wire wanted = f.CreateFreeze(checked_position(f, sequence, index));
  const Wire first =
      f.CreateShl(f.CreateSelect(f.CreateICmpULT(wanted, size), wanted, f.word(0)), 1);
  const auto load = [&](int64_t word) {
    const Wire place = f.CreateAdd(first, f.word(word));
    const Wire loaded = f.load_word(f.element(items, place, sizeof(int64_t)));
    f.reads.gathers[loaded] = {items, place};
    return loaded;
  };
  const Wire tag = load(0);
  return f.from_cell(tag, load(1), type);
}

Ref store_entry(Flow& f, Ref table, Ref key, Ref value) {
  value = f.boxed(value);
  f.types.store(table->type.node, part_for(key), value->type);
  f.store_cell(value, emit_place(f, table, key));
  return value;
}

// The key's value, or else what `missing` gives.
Ref find_entry(Flow& f, Ref table, Ref key, Flow::Path missing, Odds found = Odds::kEven) {
  if (const Ref value = emit_fixed_lookup(f, table, key, missing)) return value;
  const Wire address = emit_lookup(f, table, key);
  const auto load = [&] {
    return f.load_cell(address, f.types.load(table->type.node, part_for(key)));
  };
  return f.choose(f.CreateIsNotNull(address), load, missing, found);
}

Ref missing_entry(Flow& f, Ref table, Ref key) {
  return f.split(table, {Tag::kCounter, Tag::kDefaultDict}, [&](Ref one) {
    if (one->is(Tag::kCounter)) return f.literal(Value::integer(0));
    if (!one->is(Tag::kDefaultDict)) f.raise(Failure::kKeyError);
    const Ref factory = f.load_cell(f.at(one->payload, offsetof(Table, factory)),
                                    f.types.load(one->type.node, kFactory));
    f.require(f.CreateNot(f.has_tag(factory, Tag::kNone)), Failure::kKeyError);
    const Site site = std::exchange(f.site, subsite(f.site, 0));
    const Ref value = emit_call(f, f.narrow(factory, kAnyValue - Tag::kNone), {});
    f.site = site;
    return store_entry(f, one, key, value);
  });
}

Ref get_from_spread(Flow& f, Ref tuple, Ref key) {
  const auto size = std::ssize(tuple->items);
  if (const auto index = literal_int(key)) {
    if (*index < -size || *index >= size) f.raise(Failure::kIndexError);
    return tuple->items[*index < 0 ? *index + size : *index];
  }
  const auto is_bound = [](Ref end) { return end->is(Tag::kNone) || literal_int(end); };
  if (key->is_spread(Tag::kSlice) && key->items[2]->is(Tag::kNone) &&
      std::ranges::all_of(key->items, is_bound)) {
    const auto place = [&](Ref end, int64_t otherwise) {
      const int64_t given = literal_int(end).value_or(otherwise);
      return tuple->items.begin() + std::clamp<int64_t>(given < 0 ? given + size : given, 0, size);
    };
    const auto first = place(key->items[0], 0);
    return f.aggregate({}, {first, std::max(first, place(key->items[1], size))});
  }
  return emit_get_item(f, f.boxed(tuple), key);
}

Ref get_narrowed(Flow& f, Ref container, Ref key) {
  if (container->is(Tag::kNone)) f.raise(Failure::kTypeError);
  if (container->is_spread(kTuples)) return get_from_spread(f, container, key);
  if (container->is(Tag::kSecondRecord) && key->constant.kind() == Kind::kStr) {
    return emit_get_attribute(f, operation(Op::kGetAttribute, key->constant.text()), container);
  }
  if (container->is(Tag::kStr) && key->is_spread(Tag::kSlice)) {
    return apply(f, operation(Op::kGetItem),
                 {container, key->items[0], key->items[1], key->items[2]}, {Tag::kStr});
  }
  container = f.boxed(container);
  if (const Ref part = emit_slice(f, container, key)) return part;
  // The machine is then asked once in all.
  const bool hoistable =
      container->invariant && key->invariant && !container->tags().has(Tag::kDefaultDict);
  if (container->is(kIndexables) && key->is(kIntegers) && !hoistable) {
    const std::string part =
        container->is(kTuples) && literal_int(key) >= 0 ? part_at(*literal_int(key)) : kLoose;
    const StaticType type = f.types.load(container->type.node, part);
    if (container->invariant && container->unchecked_tag == nullptr)
      return load_constant_item(f, container, key, type);
    return f.load_cell(checked_address(f, container, key), type);
  }
  if (container->is(kDicts) && !hoistable) {
    return find_entry(
        f, container, key, [&] { return missing_entry(f, container, key); }, Odds::kLikely);
  }
  return apply(f, operation(Op::kGetItem), {container, key});
}

void add_to_field(Flow& f, Ref object, size_t offset, int64_t amount) {
  f.store(f.CreateAdd(f.load_word(object->payload, offset), f.word(amount)), object->payload,
          offset);
}

void note_change(Flow& f, Ref sequence, int64_t growth) {
  add_to_field(f, sequence, offsetof(Object, size), growth);
  if (sequence->is(Tag::kDeque)) add_to_field(f, sequence, offsetof(Object, version), 1);
}

void drop_first(Flow& f, Ref deque) {
  add_to_field(f, deque, offsetof(Sequence, items), sizeof(Cell));
  note_change(f, deque, -1);
}

Ref append(Flow& f, Ref sequence, Ref item) {
  item = f.boxed(item);
  f.types.store(sequence->type.node, kLoose, item->type);
  const Wire size = f.size_of(sequence);
  const Wire limit = f.load_pointer(sequence->payload, offsetof(Sequence, limit));
  f.when(
      f.CreateICmpEQ(f.item_address(sequence, size), limit),
      [&] { f.call_checked("reserve", {f.frame(), sequence->payload}); }, Odds::kUnlikely);
  f.store_cell(item, f.item_address(sequence, size));
  f.store(f.CreateAdd(size, f.word(1)), sequence->payload, offsetof(Object, size));
  if (sequence->is(Tag::kDeque)) {
    add_to_field(f, sequence, offsetof(Object, version), 1);
    // No maxlen is -1, which as unsigned is never reached.
    const Wire most = f.load_word(sequence->payload, offsetof(Object, number));
    f.when(f.CreateICmpUGE(size, most), [&] { drop_first(f, sequence); });
  }
  return f.none();
}

Ref pop(Flow& f, Ref sequence, bool first) {
  const Wire address = checked_address(f, sequence, f.literal(Value::integer(first ? 0 : -1)));
  const Ref item = f.load_cell(address, f.types.load(sequence->type.node, kLoose));
  if (first) {
    drop_first(f, sequence);
  } else {
    note_change(f, sequence, -1);
  }
  return item;
}

}  // namespace

Ref emit_get_item(Flow& f, Ref container, Ref key) {
  if (container->tags().count() > kMostTagsToSplit) {
    // A defaultdict's factory may be a function of the job, which only compiled code can call.
    return f.split(container, {Tag::kDefaultDict},
                   [&](Ref one) { return get_narrowed(f, one, key); });
  }
  return f.split(container, {kIndexables, kDicts, Tag::kNone}, [&](Ref one) {
    if (!one->is(kIndexables) || !key->tags().has(kIntegers)) return get_narrowed(f, one, key);
    return get_narrowed(f, one, key->tags().has(Tag::kSlice) ? key : f.expect(key, kIntegers));
  });
}

void emit_set_item(Flow& f, Ref container, Ref key, Ref value) {
  f.split(container, {kGrowable, kDicts}, [&](Ref one) -> Ref {
    if (one->is(kDicts)) {
      store_entry(f, one, key, value);
    } else if (one->is(kGrowable) && key->is(kIntegers)) {
      const Ref item = f.boxed(value);
      f.types.store(one->type.node, kLoose, item->type);
      f.store_cell(item, checked_address(f, one, key));
    } else {
      apply(f, operation(Op::kSetItem), {one, key, value});
    }
    return nullptr;
  });
}

Ref emit_unpack(Flow& f, const Instruction& instruction, Ref iterable) {
  return f.split(iterable, {Tag::kNone}, [&](Ref source) {
    if (source->is(Tag::kNone)) f.raise(Failure::kTypeError);
    if (source->is_spread(kTuples)) {
      if (source->items.size() != instruction.index) f.raise(Failure::kValueError);
      return f.aggregate({}, source->items);
    }
    source = f.boxed(source);
    if (!source->is(kIndexables)) source = apply(f, instruction, {source});
    f.require(f.CreateICmpEQ(f.size_of(source), f.word(instruction.index)), Failure::kValueError);
    Refs items;
    for (uint32_t i = 0; i < instruction.index; ++i) {
      items.push_back(f.load_cell(f.item_address(source, f.word(i)),
                                  f.types.load(source->type.node, part_at(i))));
    }
    return f.aggregate({}, std::move(items));
  });
}

Ref emit_list(Flow& f, const Refs& items, int64_t least_room) {
  const NodeId node = f.types.node_at(subsite(f.site, UINT32_MAX));
  Refs cells;
  for (const Ref item : items) {
    cells.push_back(f.boxed(item));
    f.types.store(node, kLoose, cells.back()->type);
  }
  return f.new_sequence({Tag::kList, node}, 0, cells, least_room);
}

Ref emit_container_method(Flow& f, const Instruction& call, const Refs& arguments) {
  const Ref self = arguments[0];
  const size_t count = arguments.size();
  const Name& name = call.name;
  if (!call.keywords.empty()) return nullptr;
  if (self->is(kGrowable) && self->tags().count() == 1) {
    if (name == Operation::kAppend && count == 2) return append(f, self, arguments[1]);
    if (name == Operation::kPop && count == 1) return pop(f, self, false);
    if (name == Operation::kPopLeft && count == 1 && self->is(Tag::kDeque))
      return pop(f, self, true);
  }
  if (self->is(Tag::kSet) && name == Operation::kAdd && count == 2) {
    emit_add_member(f, self, arguments[1]);
    return f.none();
  }
  if (self->is(kDicts) && (count == 2 || count == 3) &&
      !std::ranges::all_of(arguments, &Operand::invariant)) {
    const Ref key = arguments[1];
    const Ref otherwise = count == 3 ? arguments[2] : f.none();
    if (name == Operation::kGet) return find_entry(f, self, key, [&] { return otherwise; });
    if (name == Operation::kSetDefault)
      return find_entry(f, self, key, [&] { return store_entry(f, self, key, otherwise); });
  }
  return nullptr;
}

}  // namespace chunkwise::codegen
