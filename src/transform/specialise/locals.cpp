// The lists, dicts and objects that a record makes, while their entries are in registers.
#include <algorithm>

#include "base/probe.h"
#include "base/text.h"
#include "program/operations.h"
#include "transform/specialise/specialiser.h"

namespace chunkwise::analysis {
namespace {

constexpr size_t kMostEntries = 256;

// Whether its instances do nothing but hold their attributes.
bool only_holds(const Class& type) {
  return (type.kind == ClassKind::kPlain || type.kind == ClassKind::kDataclass ||
          type.has_fixed_fields()) &&
         type.properties.empty();
}

}  // namespace

bool Specialiser::Local::is_certain() const {
  return std::ranges::all_of(entries, [](const Entry& entry) { return entry.present == nullptr; });
}

const Specialiser::Local* Specialiser::local_of(Fact value) const {
  if (!value->is(Form::kLocal)) return nullptr;
  const Local& local = state_->locals.at(value->index);
  return local.reg == kNoRegister && !local.is_taken && !local.has_open_keys ? &local : nullptr;
}

Fact Specialiser::add_local(Local local) {
  if (local.maker->op != Op::kForEach) idle_makers.insert(local.maker);
  state_->locals.emplace(next_local_, std::move(local));
  return folder_.keep({.form = Form::kLocal, .index = next_local_++});
}

void Specialiser::note_read(Fact value) {
  if (!value->is(Form::kLocal)) return;
  const auto visit = [&](const auto& self, uint32_t id) -> void {
    const auto local = state_->locals.find(id);
    if (local == state_->locals.end()) return;
    read_makers_.insert(local->second.maker);
    if (local->second.kind != kIterator && local->second.kind != kRange) note_gain();
    for (const uint32_t source : local->second.sources) {
      self(self, source);
    }
  };
  visit(visit, value->index);
}

void Specialiser::use_up(Fact iterable) {
  const Local* const local = local_of(iterable);
  if (local != nullptr && local->kind == kIterator) change(iterable).entries.clear();
  note_read(iterable);
}

// An iterator or a view has copied the entries, and would miss the change.
Specialiser::Local& Specialiser::change(Fact value) {
  Local& local = state_->locals.at(value->index);
  if (value->index < first_unlocked_) keep_as_it_is(local.maker);
  const auto watches = [&](const auto& other) {
    return std::ranges::count(other.second.sources, value->index) > 0;
  };
  if (std::ranges::none_of(state_->locals, watches)) return local;
  State now = *state_;
  const Instruction& current = *frames_.back().current;
  drop_dead(now, liveness().before(current) | live_after(current));
  for (const auto& [id, holders] : locals_in_use(now)) {
    if (watches(*now.locals.find(id))) keep_as_it_is(local.maker);
  }
  return local;
}

Register Specialiser::allocate(Fact value) {
  const Local local = state_->locals.at(value->index);
  if (local.reg != kNoRegister) return local.reg;
  if (local.kind == kIterator || local.kind == kRange) keep_as_it_is(local.maker);
  // Until it has a register, reaching it again means that it holds itself.
  if (std::exchange(change(value).is_taken, true)) keep_as_it_is(local.maker);
  Instruction maker{.op = local.kind == Kind::kList   ? Op::kMakeList
                          : local.kind == Kind::kDict ? Op::kMakeDict
                          : local.kind == Kind::kSet  ? Op::kMakeSet
                                                      : Op::kMakeObject};
  if (local.kind == Kind::kObject) maker.index = local.maker->index;
  std::vector<std::pair<Fact, std::vector<Register>>> added;
  for (const Local::Entry& entry : local.entries) {
    if (local.kind == Kind::kObject) maker.keywords.emplace_back(entry.key->value.text());
    if (entry.present != nullptr || !added.empty()) added.push_back({entry.present, {}});
    std::vector<Register>& parts = added.empty() ? maker.arguments : added.back().second;
    if (local.kind == Kind::kDict) parts.push_back(reg(entry.key));
    parts.push_back(reg(entry.value));
  }
  const Register made = out_.value(std::move(maker));
  for (const auto& [present, parts] : added) {
    const auto add = [&] {
      local.kind == Kind::kDict ? out_.set_item(made, parts[0], parts[1])
                                : void(out_.call_method("append", {made, parts[0]}));
    };
    present == nullptr ? add() : out_.branch(reg(present), add);
  }
  state_->locals.at(value->index) = {.maker = local.maker, .kind = local.kind, .reg = made};
  return made;
}

// Its place, or the number of entries if it is absent.
std::optional<size_t> Specialiser::find_entry(const Local& local, Fact key) const {
  const Value* const wanted = folder_.as_key(key);
  if (wanted == nullptr) return std::nullopt;
  const auto is_wanted = [&](const Local::Entry& entry) {
    return equal_keys(entry.key->value, *wanted).value();
  };
  return std::ranges::find_if(local.entries, is_wanted) - local.entries.begin();
}

Fact Specialiser::make_local(const Instruction& maker, const Facts& arguments) {
  const bool is_source = &maker == frames_.back().current;
  if (!is_source || subject_.kept.contains(&maker) || arguments.size() > kMostEntries) {
    return nullptr;
  }
  Local local{.maker = &maker};
  if (maker.op == Op::kMakeList || maker.op == Op::kMakeSet) {
    local.has_open_keys = maker.op == Op::kMakeSet;
    local.kind = local.has_open_keys ? Kind::kSet : Kind::kList;
    for (const Fact item : arguments) {
      local.entries.push_back({.value = item});
    }
  } else if (maker.op == Op::kMakeDict) {
    local.kind = Kind::kDict;
    for (size_t i = 0; i < arguments.size(); i += 2) {
      local.has_open_keys =
          local.has_open_keys || find_entry(local, arguments[i]) != local.entries.size();
      local.entries.push_back({arguments[i], arguments[i + 1]});
    }
  } else if (maker.op == Op::kMakeObject && only_holds(program_.classes[maker.index])) {
    local.kind = Kind::kObject;
    for (size_t i = 0; i < arguments.size(); ++i) {
      const Fact name = folder_.literal(Value::str(maker.keywords[i]));
      if (find_entry(local, name) != local.entries.size()) return nullptr;
      local.entries.push_back({name, arguments[i]});
    }
  } else {
    return nullptr;
  }
  // A key may have no hash. Where it surely has one, this is dropped later.
  if (local.has_open_keys) emit(maker, arguments);
  return add_local(std::move(local));
}

Fact Specialiser::look_into_local(const Instruction& instruction, std::span<const Fact> arguments) {
  const Op op = instruction.op;
  const Name& name = instruction.name;
  const bool searches = op == Op::kCompare && name.has(kSearches);
  if (arguments.empty() || !instruction.keywords.empty()) return nullptr;
  const Fact container = arguments[searches ? 1 : 0];
  const Local* const local = local_of(container);
  if (local == nullptr || local->kind == kIterator) return nullptr;
  const std::vector<Local::Entry>& entries = local->entries;
  const auto entry_at = [&](Fact key, Fact otherwise) -> Fact {
    const std::optional<size_t> place = find_entry(*local, key);
    if (place == entries.size()) return otherwise;
    return place && entries[*place].present == nullptr ? entries[*place].value : nullptr;
  };
  Fact value = nullptr;
  if (local->kind == Kind::kObject) {
    if (op == Op::kGetAttribute) value = entry_at(folder_.literal(Value::str(name)), nullptr);
    if (op == Op::kCallLibrary && name == Operation::kType && arguments.size() == 1) {
      value = folder_.literal(
          Value::of_text(Kind::kBuilt, "class", {Value::integer(local->maker->index)}));
    }
  } else if (op == Op::kCallLibrary && name == Operation::kIsInstance && arguments.size() == 2 &&
             local->kind != kRange) {
    // That alone is no reason to keep it in registers.
    return folder_.fold(instruction,
                        {{folder_.literal(Value::of_items(local->kind, {})), arguments[1]}});
  } else if (local->kind == Kind::kDict && op == Op::kGetItem) {
    value = entry_at(arguments[1], nullptr);
  } else if (local->kind == Kind::kDict && op == Op::kCallMethod && name == Operation::kGet &&
             (arguments.size() == 2 || arguments.size() == 3)) {
    value = entry_at(arguments[1],
                     arguments.size() == 3 ? arguments[2] : folder_.literal(Value::none()));
  } else if (local->kind == Kind::kDict && searches) {
    const std::optional<size_t> place = find_entry(*local, arguments[0]);
    if (entry_at(arguments[0], container) != nullptr)
      value = truth_value((place != entries.size()) == (name == Operation::kIn));
  } else if (!local->is_certain()) {
    return nullptr;
  } else if (op == Op::kUnary && name.has(kTestsTruth)) {
    value = truth_value(entries.empty() == (name == Operation::kNot));
  } else if (op == Op::kCallLibrary && name == Operation::kLen && arguments.size() == 1) {
    value = folder_.count(entries.size());
  } else if (local->kind == Kind::kList && op == Op::kGetItem && !arguments[1]->is(Form::kSlice)) {
    Facts items;
    std::ranges::transform(entries, std::back_inserter(items), &Local::Entry::value);
    value = folder_.subscript(items, arguments[1]);
  }
  if (value != nullptr) note_read(container);
  return value;
}

Fact Specialiser::update_local(const Instruction& instruction, const Facts& arguments) {
  const Local* const local = arguments.empty() ? nullptr : local_of(arguments[0]);
  if (local == nullptr || !instruction.keywords.empty() || local->entries.size() >= kMostEntries) {
    return nullptr;
  }
  const Op op = instruction.op;
  Fact key = nullptr;
  std::optional<size_t> place;
  if (local->kind == Kind::kList && op == Op::kCallMethod &&
      instruction.name == Operation::kAppend && arguments.size() == 2) {
    place = local->entries.size();
  } else if (local->kind == Kind::kList && op == Op::kSetItem && local->is_certain()) {
    const int64_t index = folder_.as_int(arguments[1]).value_or(-1);
    if (index >= 0 && index < std::ssize(local->entries)) place = index;
  } else if (local->kind == Kind::kDict && op == Op::kSetItem) {
    place = find_entry(*local, key = arguments[1]);
    // Its place would depend on whether it was there.
    if (place && *place < local->entries.size() && local->entries[*place].present != nullptr)
      return nullptr;
  } else if (local->kind == Kind::kObject && op == Op::kSetAttribute) {
    const Class& type = program_.classes[local->maker->index];
    if (type.frozen || type.kind == ClassKind::kNamedTuple) return nullptr;
    place = find_entry(*local, key = folder_.literal(Value::str(instruction.name)));
  }
  if (!place) return nullptr;
  // An unrolled comprehension becomes a display.
  if (expanding_ != nullptr) read_makers_.insert(local->maker);
  std::vector<Local::Entry>& entries = change(arguments[0]).entries;
  if (*place == entries.size()) entries.push_back({key});
  entries[*place].value = arguments.back();
  return folder_.literal(Value::none());
}

// The uses of a dict at a known key that may need code: removals, `setdefault`, and any lookup of
// an entry that only some paths have made.
Fact Specialiser::use_entry(const Instruction& instruction, const Facts& arguments) {
  const Name& name = instruction.name;
  const bool searches = instruction.op == Op::kCompare && name.has(kSearches);
  const bool is_method = instruction.op == Op::kCallMethod && instruction.keywords.empty() &&
                         among(name, {Operation::kGet, Operation::kPop, Operation::kSetDefault}) &&
                         (arguments.size() == 2 || arguments.size() == 3);
  const bool removes = instruction.op == Op::kDeleteItem || (is_method && name == Operation::kPop);
  if (!searches && !is_method && !removes && instruction.op != Op::kGetItem) return nullptr;
  const Fact dict = arguments[searches ? 1 : 0];
  const Fact key = arguments[searches ? 0 : 1];
  const Local* const local = local_of(dict);
  const std::optional<size_t> place =
      local != nullptr && local->kind == Kind::kDict ? find_entry(*local, key) : std::nullopt;
  if (!place) return nullptr;
  const bool is_listed = *place < local->entries.size();
  const Fact value = is_listed ? local->entries[*place].value : nullptr;
  const Fact present = is_listed ? local->entries[*place].present : truth_value(false);
  const Fact fallback = arguments.size() == 3   ? arguments[2]
                        : is_method && !removes ? folder_.literal(Value::none())
                                                : nullptr;
  const bool inserts = name == Operation::kSetDefault && present != nullptr;
  const bool may_raise = present != nullptr && fallback == nullptr && !searches;
  if ((inserts && is_listed) || (may_raise && try_depth_ > 0)) return nullptr;
  note_read(dict);
  if (searches) return apply(Op::kUnary, name == Operation::kIn ? "bool" : "not", {present});
  if (inserts) return apply(Op::kSetItem, "", {dict, key, fallback}), fallback;
  const Fact found = choose(
      present != nullptr ? present : truth_value(true), [&] { return value; },
      [&] { return may_raise ? (stop(), key) : fallback; });
  if (state_ && removes && is_listed) {
    Local& changed = change(dict);
    if (changed.reg != kNoRegister) keep_as_it_is(changed.maker);
    changed.entries.erase(changed.entries.begin() + static_cast<ptrdiff_t>(*place));
  }
  return found;
}

// At a key that is not known, only the entry's number is looked up. That spares making a dict, and
// shows which of the loop's containers a tuple or a list gives.
Fact Specialiser::pick_entry(const Instruction& instruction, const Facts& arguments) {
  constexpr size_t kMostChoices = 32;
  const bool gets = instruction.op == Op::kCallMethod && instruction.name == Operation::kGet &&
                    instruction.keywords.empty() &&
                    (arguments.size() == 2 || arguments.size() == 3);
  if ((!gets && instruction.op != Op::kGetItem) || !arguments[1]->is(Form::kUnknown))
    return nullptr;
  const Local* const local = local_of(arguments[0]);
  const Kind kind = local != nullptr                 ? local->kind
                    : arguments[0]->is(Form::kTuple) ? Kind::kList
                                                     : Kind::kNone;
  if (kind != Kind::kDict && (kind != Kind::kList || gets)) return nullptr;
  const Local items = local != nullptr ? *local : walk_of(arguments[0]).value();
  const bool pays = std::ranges::any_of(items.entries, [&](const Local::Entry& entry) {
    return kind == Kind::kDict ? !entry.value->is(Form::kFixed) : entry.value->is_state;
  });
  if (!pays || !items.is_certain() || items.entries.size() > kMostChoices) return nullptr;
  CW_PROBE("specialise.picked_entries");
  note_read(arguments[0]);
  note_gain();
  std::vector<Value> table;
  std::vector<Local::Entry> numbers;
  for (const Local::Entry& entry : items.entries) {
    if (kind == Kind::kDict) table.push_back(entry.key->value);
    table.push_back(Value::integer(std::ssize(numbers)));
    numbers.push_back({.value = folder_.literal(table.back())});
  }
  const Register places =
      parameter("the places of entries", Value::of_items(kind, std::move(table)));
  const Fact number = emit(instruction, {unknown(places), arguments[1]});
  return first_that(
      numbers, [&](Fact each) { return apply(Op::kCompare, "==", {number, each}); },
      [&](size_t i) { return items.entries[i].value; },
      [&] {
        if (!gets) stop();  // It was a slice.
        return arguments.size() == 3 ? arguments[2] : folder_.literal(Value::none());
      });
}

}  // namespace chunkwise::analysis
