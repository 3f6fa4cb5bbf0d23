#include "plan/classify/cell_writer.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/codec.h"
#include "plan/classify/keyed.h"
#include "program/compare.h"
#include "program/operations.h"

namespace chunkwise::analysis {
namespace {

// The entries whose key is a tuple, in containers of their own by the leading key in it.
Value regroup(const Value& container, size_t position, std::span<const Class> classes) {
  const auto entries = entries_of(container);
  const size_t stride = is_set(container) ? 1 : 2;
  std::vector<std::pair<Value, std::vector<Value>>> groups;
  std::multimap<uint64_t, size_t> index;
  for (size_t i = 0; i < entries.size(); i += stride) {
    const Value& key = entries[i];
    const auto hash = key.kind() == Kind::kTuple && position < key.items().size()
                          ? hash_key(key.items()[position], classes)
                          : std::nullopt;
    if (!hash) continue;
    auto [at, end] = index.equal_range(*hash);
    while (at != end && !same_key(groups[at->second].first, key.items()[position], classes)) {
      ++at;
    }
    if (at == end) {
      at = index.emplace(*hash, groups.size());
      groups.push_back({key.items()[position], {}});
    }
    std::ranges::copy(entries.subspan(i, stride), std::back_inserter(groups[at->second].second));
  }
  std::vector<Value> items;
  for (auto& [key, members] : groups) {
    if (container.kind() == Kind::kDefaultDict) members.push_back(container.items().back());
    items.push_back(key);
    items.push_back(Value::of_items(container.kind(), std::move(members)));
  }
  return Value::of_items(Kind::kDict, std::move(items));
}

}  // namespace

bool can_regroup(const Value& container, size_t position, std::span<const Class> classes) {
  const auto entries = entries_of(container);
  for (size_t i = 0; i < entries.size(); i += is_set(container) ? 1 : 2) {
    const Value& key = entries[i];
    const bool has_part = key.kind() == Kind::kTuple && position < key.items().size();
    if (key.kind() == Kind::kObject || (has_part && !hash_key(key.items()[position], classes))) {
      return false;
    }
  }
  return true;
}

CellWriter::CellWriter(Loop& loop, Cell& cell)
    : loop_(loop), cell_(cell), entry_(loop.facts[cell.container].value) {
  const std::string name =
      fmt::format("{}[{}]", loop.name_of(cell.container),
                  loop.program.schema.columns[loop.program.schema.key[0]].name);
  cell.value = loop.add_part_of(cell.container, name);
  if (cell.deletes && !cell.position) {
    cell.deleted = loop.add_variable(name + " was deleted", Value::boolean(false));
  }
  if (entry_.kind() == Kind::kDefaultDict) {
    factory_ = loop.add_variable("the default of " + name, entry_.items().back());
  }
  if (!entries_of(entry_).empty()) {
    const auto entries = entries_of(entry_);
    at_entry_ =
        loop.add_variable(loop.name_of(cell.container) + " at entry",
                          cell.position ? regroup(entry_, *cell.position, loop.program.classes)
                                        : Value::of_items(is_set(entry_) ? Kind::kSet : Kind::kDict,
                                                          {entries.begin(), entries.end()}));
  }
  if (loop.facts[cell.container].used_after) add_sink(name);
}

void CellWriter::replace(const Use& use, Builder& out) const {
  Instruction old = *use.instruction;
  if (cell_.position) {
    old.arguments[use.position] = out.load(cell_.value);
    return out.keep(std::move(old));
  }
  const Register present = out.is_bound(cell_.value);
  const auto take = [&] { out.move(old.result, out.load(cell_.value)); };
  const auto fallback = [&] {
    return old.arguments.size() > 2 ? old.arguments[2] : out.constant(Value::none());
  };
  if (use.tests_membership()) {
    out.move(old.result,
             old.name == Operation::kIn
                 ? present
                 : out.value({.op = Op::kUnary, .arguments = {present}, .name = "not"}));
  } else if (use.is(Op::kSetItem)) {
    out.store(cell_.value, old.arguments[2]);
  } else if (use.calls({Operation::kAdd})) {
    out.store(cell_.value, out.constant(Value::boolean(true)));
    out.move(old.result, fallback());
  } else if (use.calls({Operation::kGet})) {
    out.branch(present, take, [&] { out.move(old.result, fallback()); });
  } else if (use.calls({Operation::kSetDefault})) {
    out.branch(present, {}, [&] { out.store(cell_.value, fallback()); });
    take();
  } else if (use.is(Op::kGetItem) && entry_.kind() == Kind::kCounter) {
    out.branch(present, take, [&] { out.move(old.result, out.constant(Value::integer(0))); });
  } else if (use.is(Op::kGetItem)) {
    out.branch(present, {}, [&] {
      factory_ ? out.store(cell_.value, make_default(entry_.items().back(), *factory_, out))
               : raise_key_error(use.key(), out);
    });
    take();
  } else {
    const bool tolerant = use.calls({Operation::kDiscard}) || old.arguments.size() > 2 ||
                          (use.is(Op::kDeleteItem) && entry_.kind() == Kind::kCounter);
    const auto remove = [&] {
      use.calls({Operation::kPop}) ? take() : out.move(old.result, fallback());
      out.unbind(cell_.value);
      out.store(*cell_.deleted, out.constant(Value::boolean(true)));
    };
    out.branch(present, remove, [&] {
      tolerant ? out.move(old.result, fallback()) : raise_key_error(use.key(), out);
    });
  }
}

void CellWriter::log(Builder& out, Register key) const {
  if (!cell_.sink) return;
  const auto truth = [&](bool value) { return out.constant(Value::boolean(value)); };
  const auto emit = [&](Register value, bool present) {
    std::vector<Register> arguments = {key, value};
    if (cell_.deleted)
      arguments.insert(arguments.end(), {truth(present), out.load(*cell_.deleted)});
    out.emit(*cell_.sink, std::move(arguments));
  };
  out.branch(
      out.is_bound(cell_.value), [&] { emit(out.load(cell_.value), true); },
      [&] {
        if (!cell_.deleted) return;
        out.branch(out.load(*cell_.deleted), [&] { emit(out.constant(Value::none()), false); });
      });
}

void CellWriter::load(Builder& out, Register key) const {
  const auto clear = [&] {
    cell_.position ? out.store(cell_.value, make_empty(out)) : out.unbind(cell_.value);
  };
  if (cell_.deleted) out.store(*cell_.deleted, out.constant(Value::boolean(false)));
  const auto shared = loop_.shared_entries.find(cell_.container);
  if (shared != loop_.shared_entries.end() && !cell_.is_nested) {
    clear();
    return load_from(shared->second.inherited, out, key);
  }
  if (!at_entry_) return clear();
  const Register entries = out.load(*at_entry_);
  const auto copy = [&] {
    if (is_set(entry_) && !cell_.position)
      return out.store(cell_.value, out.constant(Value::boolean(true)));
    const Register value = out.get_item(entries, key);
    out.store(cell_.value,
              cell_.position || holds_mutable(entry_) ? out.call("copy.deepcopy", {value}) : value);
  };
  out.branch(out.compare(key, "in", entries), copy, clear);
}

// Entries travel in boxes, which give fresh copies whose types native code knows.
void CellWriter::load_from(const Value& cells, Builder& out, Register key) const {
  CW_CHECK(cell_.position);
  const size_t width = is_set(entry_) ? 1 : 2;
  std::vector<Box>& boxes = loop_.program.boxes;
  const size_t first_box = boxes.size();
  boxes.resize(first_box + width);
  std::vector<Value> table(cells.items().begin(), cells.items().end());
  for (size_t i = 1; i < table.size(); i += 2) {
    std::vector<Value> entries;
    std::vector<Value> parts;
    for (const Value& part : entries_of(table[i])) {
      widen_box(boxes[first_box + parts.size()].type, part);
      parts.push_back(Value::of_text(Kind::kBytes, encode(part)));
      if (parts.size() == width) entries.push_back(Value::tuple(std::exchange(parts, {})));
    }
    table[i] = Value::of_items(Kind::kList, std::move(entries));
  }
  const Register all =
      out.load(loop_.add_variable("the shared entries of " + loop_.name_of(cell_.container),
                                  Value::of_items(Kind::kDict, std::move(table))));
  const Register entry = out.new_register();
  const auto open = [&](int64_t part) {
    return out.value({.op = Op::kUnbox,
                      .arguments = {out.get_item(entry, out.constant(Value::integer(part)))},
                      .index = static_cast<uint32_t>(first_box + part)});
  };
  const auto put = [&] {
    const Register member = open(0);
    if (width == 1) return void(out.call_method("add", {out.load(cell_.value), member}));
    const Register value = open(1);
    out.set_item(out.load(cell_.value), member, value);
  };
  out.branch(out.compare(key, "in", all), [&] {
    out.store(cell_.value, make_empty(out));
    out.nest({.op = Op::kForEach,
              .result = entry,
              .arguments = {out.get_item(all, key)},
              .index = loop_.new_label()},
             {put});
  });
}

void CellWriter::add_sink(const std::string& name) {
  const uint32_t operands = cell_.deleted ? 3 : 1;
  Function handler{.name = name, .parameters = 1 + operands, .registers = 1 + operands};
  Builder out(handler, handler.body, loop_.line);
  put_back(loop_, cell_, out, 0, 1, cell_.deleted ? 2 : kNoRegister,
           cell_.deleted ? 3 : kNoRegister);
  cell_.sink = loop_.program.sinks.size();
  loop_.cell_sinks.insert(*cell_.sink);
  loop_.program.sinks.push_back({.name = name,
                                 .fold = Fold::kLast,
                                 .keys = 1,
                                 .operands = operands,
                                 .handler = loop_.add_function(std::move(handler))});
}

Register CellWriter::make_empty(Builder& out) const {
  if (factory_) return out.call("collections.defaultdict", {out.load(*factory_)});
  if (entry_.kind() == Kind::kCounter) return out.call("collections.Counter", {});
  return out.value({.op = is_set(entry_) ? Op::kMakeSet : Op::kMakeDict});
}

}  // namespace chunkwise::analysis
