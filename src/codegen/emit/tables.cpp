#include "codegen/emit/tables.h"

#include <algorithm>

#include "codegen/emit/compared_forms.h"
#include "machine/objects.h"

namespace chunkwise::codegen {
namespace {

Wire holds(Flow& f, Wire cell, Ref value) {
  const Wire same = f.CreateICmpEQ(f.load_word(cell, offsetof(Cell, word)), f.as_word(value));
  return f.both(f.CreateICmpEQ(f.load_word(cell), value->tag),
                f.either(f.has_tag(value, Tag::kNone), same));
}

// `same`, if the row's value can be used.
Wire unless_sealed(Flow& f, Ref table, Wire row, Wire same) {
  if (!table->tags().has(kDicts) ||
      std::ranges::none_of(f.program.variables, &Variable::is_read_by_key)) {
    return same;
  }
  // Only the machine opens a sealed value.
  return f.both(same, f.CreateICmpNE(f.load_word(row, sizeof(Cell)), f.word(Tag::kFailed)));
}

bool stays_spread(Ref key) {
  return key->is_spread(kTuples) && !key->items.empty() && key->whole == nullptr;
}

// Whether its word is its hash's, and any key with that tag and word equals it.
bool is_plain(Flow& f, Ref key) {
  return key->is(kPlainKeys) || expect_unique_member(f, key);
}

// As in machine/table.cpp.
Wire word_of(Flow& f, Ref key) {
  if (!key->spread) {
    const Wire none = f.has_tag(key, Tag::kNone);
    return none == f.getFalse() ? f.as_word(key) : f.CreateSelect(none, f.word(-1), f.as_word(key));
  }
  Wire state = f.word(1);
  for (const Ref item : key->items)
    state = f.stir_word(state, word_of(f, item));
  return state;
}

// Emits `found` for a row that plainly has the key.
void when_key_is(Flow& f, Ref table, Wire row, Ref key, llvm::function_ref<void()> found) {
  if (!key->spread)
    return f.when(unless_sealed(f, table, row, holds(f, row, key)), found, Odds::kLikely);
  const Wire tuple = f.load_word(row, offsetof(Cell, word));
  const auto compare_items = [&] {
    const Wire items = f.load_pointer(tuple, offsetof(Sequence, items));
    Wire same = f.getTrue();
    for (size_t i = 0; i < key->items.size(); ++i)
      same = f.both(same, holds(f, f.at(items, i * sizeof(Cell)), key->items[i]));
    f.when(same, found, Odds::kLikely);
  };
  const auto compare_lengths = [&] {
    const Wire size = f.load_word(tuple, offsetof(Object, size));
    f.when(f.CreateICmpEQ(size, f.getInt64(key->items.size())), compare_items, Odds::kLikely);
  };
  f.when(unless_sealed(f, table, row, f.CreateICmpEQ(f.load_word(row), key->tag)), compare_lengths,
         Odds::kLikely);
}

// Most keys are in the first two slots that their hash leads to. `search` is for the rest, and for
// a free slot too if it `adds` the key.
Wire at_first_slots(Flow& f, Ref table, Ref key, bool adds, llvm::function_ref<Wire()> search) {
  constexpr size_t kMostBlocks = 400;
  constexpr size_t kMostItems = 5;
  const bool suits = is_plain(f, key) ||
                     (stays_spread(key) && key->items.size() <= kMostItems &&
                      std::ranges::all_of(key->items, [&](Ref item) { return is_plain(f, item); }));
  if (!suits || !(table->is(kSets) || table->is(kDicts)) || f.function().size() > kMostBlocks) {
    return search();
  }
  const int64_t width = table->is(kSets) ? 1 : 2;
  const Wire shift = f.CreateZExt(
      f.CreateLoad(f.getInt8Ty(), f.at(table->payload, offsetof(Table, shift))), f.getInt64Ty());
  const Wire slots = f.load_pointer(table->payload, offsetof(Table, slots));
  const auto slot_for = [&](Wire bits) {
    return f.load_word(f.element(slots, f.CreateLShr(bits, shift), sizeof(uint64_t)));
  };
  const Wire hash = f.hash_of({word_of(f, key)});
  const Wire first = slot_for(hash);
  const Wire second = slot_for(f.CreateAdd(hash, f.CreateShl(f.word(1), shift)));
  const Wire is_another = f.both(f.CreateIsNotNull(first),
                                 f.CreateICmpUGT(f.CreateXor(first, hash), f.word(UINT32_MAX)));
  const Wire slot = f.CreateSelect(is_another, second, first);
  llvm::cast<llvm::Instruction>(slot)->setMetadata(llvm::LLVMContext::MD_unpredictable,
                                                   llvm::MDNode::get(f.getContext(), {}));
  Join found(f);
  const auto give = [&](Wire address) {
    found.arrive(f.integer(address));
    throw DeadEnd();
  };
  if (!adds) f.when(f.CreateIsNull(slot), [&] { give(f.word(0)); });
  f.when(adds ? f.CreateIsNotNull(slot) : f.getTrue(), [&] {
    const Wire place = f.CreateSub(f.CreateAnd(slot, UINT32_MAX), f.word(1));
    const Wire row = f.CreateAdd(f.load_word(table->payload, offsetof(Table, rows)),
                                 f.CreateMul(place, f.getInt64(width * sizeof(Cell))));
    when_key_is(f, table, row, key,
                [&] { give(f.CreateAdd(row, f.getInt64((width - 1) * sizeof(Cell)))); });
  });
  found.take([&] { return f.integer(search()); });
  return found.finish()->payload;
}

// A literal str is likely to be in the row where this code last found it, in whatever table.
Wire at_last_place(Flow& f, Ref table, Ref name, llvm::function_ref<Wire(Wire place)> search) {
  const size_t number = f.knowledge.name_places++ % kMaxNamePlaces;
  const Wire place = f.at(f.frame(), offsetof(Frame, name_places) + number * sizeof(uint64_t));
  const Wire last = f.load_word(place);
  // Even an empty table has a row to read.
  const Wire safe = f.CreateSelect(f.CreateICmpULT(last, f.size_of(table)), last, f.word(0));
  const Wire row = f.CreateAdd(f.load_word(table->payload, offsetof(Table, rows)),
                               f.CreateMul(safe, f.word(2 * sizeof(Cell))));
  const Wire same = unless_sealed(f, table, row, holds(f, row, name));
  const auto found = [&] { return f.integer(f.CreateNUWAdd(row, f.word(sizeof(Cell)))); };
  return f.choose(same, found, [&] { return f.integer(search(place)); }, Odds::kLikely)->payload;
}

bool is_name_in(Ref table, Ref key) {
  return key->constant.kind() == Kind::kStr && !table->tags().has(kSets);
}

// `helper` takes the key as a cell, and its twin as items.
Wire add_key(Flow& f, const std::string& helper, Ref table, const std::string& part, Ref key) {
  const Site site = std::exchange(f.site, subsite(f.site, 1));
  Wire result = nullptr;
  if (stays_spread(key)) {
    f.types.store(table->type.node, part, f.types.boxed(layout_of(key), f.site));
    result = at_first_slots(f, table, key, true, [&] {
      return f.call_checked(helper + "_spread",
                            {f.frame(), table->payload, f.spill(key->items),
                             f.getInt64(key->items.size()), key->tag, f.word(key->spread->number)});
    });
  } else {
    key = f.boxed(key);
    f.types.store(table->type.node, part, key->type);
    result = at_first_slots(f, table, key, true, [&] {
      return f.call_checked(helper, {f.frame(), table->payload, key->tag, f.as_word(key)});
    });
  }
  f.site = site;
  return result;
}

}  // namespace

Wire emit_lookup(Flow& f, Ref table, Ref key) {
  if (is_name_in(table, key)) {
    return at_last_place(f, table, key, [&](Wire place) {
      return f.call("lookup_name", {f.frame(), table->payload, key->payload, place});
    });
  }
  if (key->is(kPlainKeys)) {
    return at_first_slots(f, table, key, false, [&] {
      return f.call("lookup", {f.frame(), table->payload, key->tag, f.as_word(key)});
    });
  }
  if (stays_spread(key)) {
    return at_first_slots(f, table, key, false, [&] {
      return f.call_checked("lookup_spread", {f.frame(), table->payload, f.spill(key->items),
                                              f.getInt64(key->items.size())});
    });
  }
  key = f.boxed(key);
  return at_first_slots(f, table, key, false, [&] {
    return f.call_checked("lookup_any", {f.frame(), table->payload, key->tag, f.as_word(key)});
  });
}

Wire emit_place(Flow& f, Ref table, Ref key) {
  if (!is_name_in(table, key)) return add_key(f, "place", table, kKeys, key);
  if (table->tags().has(kDicts)) f.types.store(table->type.node, kKeys, key->type);
  return at_last_place(f, table, key, [&](Wire place) {
    return f.call_checked("place_name", {f.frame(), table->payload, key->payload, place});
  });
}

void emit_add_member(Flow& f, Ref set, Ref member) {
  add_key(f, "add_member", set, kLoose, member);
}

Ref emit_table(Flow& f, Tag tag, int64_t number, std::span<const std::string> names,
               const Refs& values) {
  const Site site = f.site;
  const NodeId node = f.types.node_at(subsite(site, UINT32_MAX - 1));
  f.types.note_number(node, tag, number);
  Refs cells;
  std::vector<Value> entries;
  for (size_t i = 0; i < names.size(); ++i) {
    f.site = subsite(site, i);
    f.types.store(node, part_named(names[i]), cells.emplace_back(f.boxed(values[i]))->type);
    if (tag != Tag::kObject) f.types.store(node, kKeys, {Tag::kStr});
    entries.insert(entries.end(), {Value::str(names[i]), Value::none()});
    if (std::ranges::count(names, names[i]) > 1) f.give_up();
  }
  f.site = site;
  const Wire model = f.literal(Value::of_items(Kind::kDict, std::move(entries)))->payload;
  const Wire table = f.call_checked("new_table", {f.frame(), f.word(tag), f.word(number), model});
  const Wire rows = f.load_pointer(table, offsetof(Table, rows));
  for (size_t i = 0; i < cells.size(); ++i) {
    f.store_cell(cells[i], f.at(rows, (2 * i + 1) * sizeof(Cell)));
  }
  return f.make({tag, node}, table);
}

Ref emit_dict_of_names(Flow& f, const Refs& arguments) {
  std::vector<std::string> names;
  Refs values;
  for (size_t i = 0; i + 1 < arguments.size(); i += 2) {
    const Value& key = arguments[i]->constant;
    if (key.kind() != Kind::kStr || std::ranges::count(names, key.text()) > 0) return nullptr;
    names.emplace_back(key.text());
    values.push_back(arguments[i + 1]);
  }
  return emit_table(f, Tag::kDict, 0, names, values);
}

}  // namespace chunkwise::codegen
