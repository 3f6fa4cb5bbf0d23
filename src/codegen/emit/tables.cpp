#include "codegen/emit/tables.h"

#include <algorithm>

#include "base/optimisation.h"
#include "codegen/machine/objects.h"

namespace chunkwise::codegen {
namespace {

Wire has_key(Flow& f, Ref table, Wire row, Ref key) {
  const Wire same = f.both(f.CreateICmpEQ(f.load_word(row), key->tag),
                           f.CreateICmpEQ(f.load_word(row, offsetof(Cell, word)), key->payload));
  if (!table->tags().has(kDicts) ||
      std::ranges::none_of(f.program.variables, &Variable::is_read_by_key)) {
    return same;
  }
  // Only the machine opens a sealed value.
  return f.both(same, f.CreateICmpNE(f.load_word(row, sizeof(Cell)), f.word(Tag::kFailed)));
}

// Most keys are at the first slot that their hash leads to. `search` is for the rest, and for a
// free slot too if it `adds` the key.
Wire at_first_slot(Flow& f, Ref table, Ref key, bool adds, llvm::function_ref<Wire()> search) {
  constexpr size_t kMostBlocks = 400;
  if (!key->is(kExactWords) || !(table->is(kSets) || table->is(kDicts)) ||
      f.function().size() > kMostBlocks || !CW_OPTIMISE("inline_probes")) {
    return search();
  }
  const int64_t width = table->is(kSets) ? 1 : 2;
  const Wire shift = f.CreateZExt(
      f.CreateLoad(f.getInt8Ty(), f.at(table->payload, offsetof(Table, shift))), f.getInt64Ty());
  const Wire first = f.CreateLShr(f.CreateMul(key->payload, f.getInt64(kHashMultiplier)), shift);
  const Wire slot = f.load_word(
      f.element(f.load_pointer(table->payload, offsetof(Table, slots)), first, sizeof(uint64_t)));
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
    f.when(
        has_key(f, table, row, key),
        [&] { give(f.CreateAdd(row, f.getInt64((width - 1) * sizeof(Cell)))); }, Odds::kLikely);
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
  const Wire same = has_key(f, table, row, name);
  const auto found = [&] { return f.integer(f.CreateNUWAdd(row, f.word(sizeof(Cell)))); };
  return f.choose(same, found, [&] { return f.integer(search(place)); }, Odds::kLikely)->payload;
}

bool is_name_in(Ref table, Ref key) {
  return key->constant.kind() == Kind::kStr && !table->tags().has(kSets);
}

bool stays_spread(Ref key) {
  return key->is_spread(kTuples) && !key->items.empty() && key->whole == nullptr &&
         CW_OPTIMISE("spread_keys");
}

// `helper` takes the key as a cell, and its twin as items.
Wire add_key(Flow& f, const std::string& helper, Ref table, const std::string& part, Ref key) {
  const Site site = std::exchange(f.site, subsite(f.site, 1));
  Wire result = nullptr;
  if (stays_spread(key)) {
    f.types.store(table->type.node, part, f.types.boxed(layout_of(key), f.site));
    result = f.call_checked(helper + "_spread",
                            {f.frame(), table->payload, f.spill(key->items),
                             f.getInt64(key->items.size()), key->tag, f.word(key->spread->number)});
  } else {
    key = f.boxed(key);
    f.types.store(table->type.node, part, key->type);
    result = at_first_slot(f, table, key, true, [&] {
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
    return at_first_slot(f, table, key, false, [&] {
      return f.call("lookup", {f.frame(), table->payload, key->tag, f.as_word(key)});
    });
  }
  if (stays_spread(key)) {
    return f.call_checked("lookup_spread", {f.frame(), table->payload, f.spill(key->items),
                                            f.getInt64(key->items.size())});
  }
  key = f.boxed(key);
  return f.call_checked("lookup_any", {f.frame(), table->payload, key->tag, f.as_word(key)});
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
