#include "plan/write/handlers.h"

#include <algorithm>
#include <set>

#include "plan/prove/folds.h"
#include "plan/write/writer.h"
#include "program/operations.h"

namespace chunkwise::analysis {
namespace {

// A function for the driver, in the making.
struct Draft {
  Draft(Terms& terms, std::string name, SourceLine line, uint32_t registers = 0)
      : function{.name = std::move(name), .registers = registers},
        out(function, function.body, line),
        writer(terms, out, TermWriter::Place::kDriver) {}

  void give(Register result) { out.effect({.op = Op::kReturn, .arguments = {result}}); }

  Function finish() {
    renumber(function, writer.parameters);
    return std::move(function);
  }

  Function function;
  Builder out;
  TermWriter writer;
};

std::string describe(const Loop& loop, const Term* slot) {
  if (slot->form == Form::kRoot) return loop.name_of(slot->variable());
  const std::string parent = describe(loop, slot->parent());
  if (slot->form == Form::kAttribute) return parent + "." + slot->code.name.text();
  const Term* key = slot->parts[1];
  return parent + "[" +
         (key->form == Form::kConstant ? to_string(key->code.constant)
          : key->is(Op::kField)        ? loop.program.schema.columns[key->code.index].name
                                       : "...") +
         "]";
}

void copy_region(Terms& terms, const Region& region, Draft& draft) {
  const RegionCode& code = region.code;
  IndexSet read;
  Block block;
  std::vector<const Instruction*> exits;
  for (const Instruction* statement : code.statements) {
    read.merge(read_in(*statement));
    block.push_back(*statement);
  }
  for (const Register source : read) {
    if (const auto reference = code.references.find(source); reference != code.references.end()) {
      draft.out.move(source, draft.writer.value(reference->second));
    } else if (!code.tainted_registers.contains(source)) {
      draft.out.move(source, draft.writer.value(terms.input(source)));
    }
  }
  for (const Instruction& statement : block) {
    std::ranges::copy(exits_of(statement), std::back_inserter(exits));
  }
  rewrite(draft.function, block, [&](Instruction& instruction, Builder& out) {
    if (std::ranges::count(exits, &instruction) != 0) return out.effect({.op = Op::kReturn}), true;
    const auto given = [&](Op op) {
      return terms.make(Form::kOperation, {.op = op, .index = instruction.index}, {});
    };
    const bool of_piece = !code.driver_variables.contains(instruction.index) &&
                          terms.inference().written.contains(instruction.index);
    if (instruction.op == Op::kLoad && of_piece &&
        (terms.inference().variables[instruction.index].kinds & kUnbound) != 0) {
      out.branch(draft.writer.value(given(Op::kIsBound)), {}, [&] { out.stop(); });
      const Term* value =
          terms.choice(given(Op::kIsBound), given(Op::kLoad), terms.constant(Value::none()));
      return out.move(instruction.result, draft.writer.value(value)), true;
    }
    if (instruction.op == Op::kField || instruction.op == Op::kRecord ||
        ((instruction.op == Op::kLoad || instruction.op == Op::kIsBound) && of_piece)) {
      return out.move(instruction.result, draft.writer.value(given(instruction.op))), true;
    }
    return false;
  });
  draft.out.keep(std::move(block));
}

// Equal entries that differ, or that cannot be ordered, would make the heap's layout matter.
void check_ties(Terms& terms, const Update& update, Draft& draft) {
  const Term* entry = update.operands[0];
  const Abstract everything = terms.heap().everything_in(entry->type);
  const bool of_tuples =
      (terms.heap().object_kinds(everything.objects) & ~kinds_of(Kind::kTuple)) == 0;
  if (of_tuples && (everything.kinds & ~(kInts | kStr | kBytes | kMoments)) == 0) return;
  Builder& out = draft.out;
  const Register heap = draft.writer.value(update.slots[0]);
  const Register value = draft.writer.value(entry);
  out.branch(out.compare(value, "in", heap), [&] {
    const Register twin = out.get_item(heap, out.call_method("index", {heap, value}));
    out.branch(
        out.compare(out.call("builtins.repr", {twin}), "!=", out.call("builtins.repr", {value})),
        [&] { out.stop(); });
  });
  if (!of_tuples || (everything.kinds & (kRecord | kNone)) != 0) {
    out.call("builtins.sorted",
             {out.binary(heap, "+", out.value({.op = Op::kMakeList, .arguments = {value}}))});
  }
}

void write_sum(const Update& update, Register addends, Draft& draft) {
  const Term* slot = update.slots[0];
  if (!update.more_keys.empty()) {
    Builder& out = draft.out;
    const Register count = out.value({.op = Op::kAddAll, .arguments = {addends}});
    const Register is_odd = out.binary(count, "&", out.constant(Value::integer(1)));
    const Register bits = out.binary(draft.writer.value(update.more_keys[0]), "*", is_odd);
    return draft.writer.put(slot, out.binary(draft.writer.value(slot), "^", bits));
  }
  const auto add = [&] {
    draft.writer.put(slot, draft.out.value({.op = Op::kAddAll,
                                            .arguments = {draft.writer.value(slot), addends}}));
  };
  if (update.values[0]->form != Form::kChoice) return add();
  const Vacancy vacancy = *Vacancy::of(update.values[0]->parts[0]);
  const Builder::Fill start = [&] {
    draft.writer.put(slot, draft.out.value({.op = Op::kAddAll, .arguments = {addends}}));
    draft.out.effect({.op = Op::kReturn});
  };
  draft.writer.under({{vacancy.condition, vacancy.vacant_when}}, start);
  add();
}

void write_update(Terms& terms, const Site& site, Draft& draft) {
  const Update& update = *site.update;
  TermWriter& writer = draft.writer;
  if (update.action == Action::kTouch) return void(writer.value(update.slots[0]));
  if (update.action == Action::kCreate && update.slots.size() == 1 &&
      update.slots[0]->form == Form::kItem &&
      terms.object_kinds(update.slots[0]->parent()) == kinds_of(Kind::kSet)) {
    return writer.assign(update.slots[0], update.values[0]);
  }
  if (update.counts) {
    // A count from below would reach 0 later.
    Builder& out = draft.out;
    out.branch(out.compare(writer.value(update.slots[0]), "<", out.constant(Value::integer(0))),
               [&] { out.stop(); });
  }
  if (update.checks_ties) check_ties(terms, update, draft);
  writer.when(update.test, [&] {
    for (size_t i = 0; i < update.slots.size(); ++i) {
      if (i > 0 && site.checks_absence) {
        writer.under({{terms.has(update.slots[i]), true}}, [&] { draft.out.stop(); });
      }
      writer.assign(update.slots[i], update.values[i]);
    }
  });
}

Function write_limit(Terms& terms, const Update& update, SourceLine line) {
  const Limit& limit = *update.limit;
  Draft draft(terms, "limit", line);
  Builder& out = draft.out;
  const auto integer = [&](int64_t value) { return out.constant(Value::integer(value)); };
  Register count = limit.bound != nullptr
                       ? draft.writer.value(limit.bound)
                       : out.call("builtins.len", {draft.writer.value(update.slots[0])});
  count = out.binary(count, "+", integer(limit.offset));
  if (limit.counter != nullptr) count = out.binary(count, "-", draft.writer.value(limit.counter));
  const Register unlimited = integer(INT64_MAX);
  if (limit.by_equality) {
    out.branch(out.compare(count, "<", integer(limit.at_least)), [&] { draft.give(unlimited); });
  }
  count = out.call("builtins.max", {count, integer(std::max<int64_t>(limit.at_least, 1))});
  draft.give(out.call("builtins.min", {count, unlimited}));
  return draft.finish();
}

Function write_peek(Terms& terms, const Update& update, const TermList& key_slots,
                    SourceLine line) {
  Draft draft(terms, "peek", line);
  for (const Term* step : key_slots) {
    draft.writer.bind_key(step, draft.writer.parameter(step->parts[1]));
  }
  const auto look = [&] {
    for (const Term* step : update.slots[0]->path()) {
      if (step->form != Form::kItem || (terms.object_kinds(step->parent()) & kDicts) == 0) continue;
      draft.writer.under({{terms.has(step), false}},
                         [&] { draft.out.effect({.op = Op::kReturn}); });
    }
    draft.give(draft.writer.value(update.slots[0]));
  };
  draft.out.attempt(look, "builtins.Exception", {});
  return draft.finish();
}

// Whether the two are ordered by their parts, which have the same keys.
bool are_ordered_alike(const Program& program, const Object& left, const Object& right) {
  if (left.kind != right.kind) return false;
  if (left.kind != Kind::kObject) return left.is(kSequences);
  const Class& type = program.classes[left.index];
  return left.index == right.index && (type.kind == ClassKind::kNamedTuple || type.order);
}

// The places of a key's parts that pieces must test.
struct PartsToTest {
  std::set<int64_t> for_none;
  std::set<int64_t> for_nan;
};

// Whether comparing two such values cannot raise, whichever of their parts tie, if they pass the
// `tests`. A Decimal NaN raises, and the fold sees every value only of the part that `leads`.
bool always_compares(const Terms& terms, const Abstract& value, PartsToTest& tests, int depth = 0,
                     bool leads = true) {
  constexpr int kMaxDepth = 4;
  const Heap& heap = terms.heap();
  if (value.objects.empty()) {
    // The fold itself compares every scalar.
    return depth == 0 ||
           std::ranges::any_of(std::array{leads ? kNumbers | kDecimal : kNumbers, kStr, kBytes,
                                          kTimedelta, kinds_of(Kind::kTimestamp),
                                          kinds_of(Kind::kDatetime), kinds_of(Kind::kDate)},
                               [&](Kinds family) { return value.only(family); });
  }
  const auto compares_at = [&](const Value* key) {
    Abstract items;
    for (const uint32_t id : value.objects) {
      items.merge(heap.item(heap[id], key));
    }
    const bool has_place = depth == 0 && key != nullptr && key->kind() == Kind::kInt;
    if (has_place && (items.kinds & kNone) != 0 && !items.only(kNone)) {
      tests.for_none.insert(key->number());
      items.kinds &= ~kNone;
    }
    if (has_place && key->number() > 0 && (items.kinds & kDecimal) != 0 &&
        items.only(kWhole | kDecimal)) {
      return tests.for_nan.insert(key->number()), true;
    }
    return always_compares(terms, items, tests, depth + 1,
                           leads && key != nullptr && *key == Value::integer(0));
  };
  return depth < kMaxDepth && value.kinds == 0 &&
         std::ranges::all_of(
             value.objects,
             [&](uint32_t id) {
               const Object& object = heap[id];
               return are_ordered_alike(terms.loop().program, object,
                                        heap[*value.objects.begin()]) &&
                      (object.rest.empty() || compares_at(nullptr)) &&
                      std::ranges::all_of(object.parts,
                                          [&](const auto& part) { return compares_at(&part.key); });
             });
}

// The item that the site appends, if its list is to get a summary instead.
const Term* summarised_item(const Terms& terms, const Site& site) {
  const Update& update = *site.update;
  if (!terms.loop().facts[update.slots[0]->variable()].is_summarised || !site.only_grows ||
      !update.appends_one() || terms.object_kinds(update.slots[0]) != kinds_of(Kind::kList)) {
    return nullptr;
  }
  const Term* item = update.values[0]->parts[1];
  return item->type.only(kNumbers | kDecimal | kMoments | kTimedelta | kNone) ? item : nullptr;
}

// Only part of an appended list may matter to the code after the loop.
void narrow_append(Terms& terms, const Update& update, Handler& handler, Draft& draft) {
  const Term* slot = update.slots[0];
  const VariableFacts& facts = terms.loop().facts[slot->variable()];
  if (slot->form != Form::kRoot || !update.appends_one()) return;
  const Term* item = update.values[0]->parts[1];
  if (facts.best_only) {
    const Value first = Value::integer(0);
    const Abstract keys = terms.heap().item(terms.heap().iterated(slot->type), &first);
    PartsToTest tests;
    if (facts.best_only->sorts_all && !always_compares(terms, keys, tests)) return;
    const Term* key = terms.operation({.op = Op::kGetItem}, {item, terms.integer(0)});
    const auto part_at = [&](int64_t place) {
      return terms.operation({.op = Op::kGetItem}, {key, terms.integer(place)});
    };
    std::ranges::transform(tests.for_none, std::back_inserter(handler.never_none), part_at);
    std::ranges::transform(tests.for_nan, std::back_inserter(handler.never_nan), part_at);
    handler.sink.later_wins = facts.best_only->later_wins;
    handler.sink.fold = Fold::kBest;
    handler.sink.greatest = facts.best_only->greatest;
    const Register score = draft.writer.parameter(key);
    if (terms.heap().mutable_reach(keys).empty()) draft.writer.bind(key, score);
    const Update bounded{
        .limit =
            Limit{.bound = terms.root(facts.best_only->limit), .at_least = 0, .by_equality = true}};
    handler.limit = write_limit(terms, bounded, draft.out.line);
  } else if (facts.value.kind() == Kind::kDeque && facts.value.number() >= 0) {
    // All score alike, so the best are the latest.
    handler.sink.fold = Fold::kBest;
    handler.sink.later_wins = true;
    draft.writer.parameter(terms.integer(0));
    const Update bounded{.limit = Limit{.bound = terms.integer(facts.value.number())}};
    handler.limit = write_limit(terms, bounded, draft.out.line);
  }
}

}  // namespace

bool is_set_key(const Terms& terms, const Term* slot) {
  const Heap& heap = terms.heap();
  return terms.loop().facts[slot->variable()].layout_seen &&
         (heap.object_kinds(heap.reach(slot->parts[1]->type)) & kSets) != 0;
}

bool Handler::is_like(const Handler& other) const {
  const auto shape = [](const Sink& s) {
    return std::tie(s.fold, s.keys, s.operands, s.greatest, s.later_wins, s.keep_displaced);
  };
  return shape(sink) == shape(other.sink) && same_code(function.body, other.function.body) &&
         limit.has_value() == other.limit.has_value() &&
         (!limit || same_code(limit->body, other.limit->body));
}

Handler write_handler(Terms& terms, const Site& site, const std::vector<const Site*>& prelude,
                      const std::vector<bool>& as_keys) {
  const Update& update = *site.update;
  const SourceLine line = site.region->line();
  const bool is_gate = update.action == Action::kGate;
  Handler handler{.sink = {.name = describe(terms.loop(), update.slots[0]),
                           .fold = update.fold,
                           .greatest = update.greatest,
                           .later_wins = update.later_wins,
                           .keep_displaced = update.keep_displaced && update.fold == Fold::kBest,
                           .subtracts = update.subtracts}};
  Draft draft(terms, handler.sink.name, line, is_gate ? terms.loop().body().registers : 0);
  TermWriter& writer = draft.writer;
  const TermList path = update.slots[0]->path();
  for (size_t i = 0; i < path.size(); ++i) {
    if (path[i]->form != Form::kItem || (path[i]->parts[1]->form == Form::kConstant && !as_keys[i]))
      continue;
    const Register key = writer.parameter(path[i]->parts[1]);
    // A copy of a frozenset may have another order, so the handler makes the key anew.
    if (!is_set_key(terms, path[i])) writer.bind_key(path[i], key);
    handler.key_slots.push_back(path[i]);
  }
  for (const Term* key : update.more_keys) {
    writer.bind(key, writer.parameter(key));
  }
  handler.sink.keys = writer.parameters.size();
  const Term* const summarised = summarised_item(terms, site);
  const Register summary = summarised != nullptr ? writer.parameter(summarised) : kNoRegister;
  if (summarised != nullptr) {
    handler.sink.fold = Fold::kSummary;
  } else if (update.action == Action::kAppend) {
    if (site.is_only_use) narrow_append(terms, update, handler, draft);
    handler.sink.keys = 0;
  }
  const Register first =
      update.operands.empty() ? kNoRegister : writer.parameter(update.operands[0]);
  // The score comes as a copy, which must not be stored in place of one of the job's own objects.
  if (update.fold == Fold::kBest && terms.heap().mutable_reach(update.operands[0]->type).empty())
    writer.bind(update.operands[0], first);
  // Sites that differ only in what they write can then share the sink.
  for (const Term* value : update.values) {
    const bool is_scalar = value->form == Form::kConstant && value->type.objects.empty();
    if (is_scalar && site.has_family &&
        (update.action == Action::kLast || update.action == Action::kSelect)) {
      writer.bind(value, writer.parameter(value));
    }
  }

  for (const Site* before : prelude) {
    write_update(terms, *before, draft);
  }
  if (is_gate) {
    copy_region(terms, *site.region, draft);
  } else if (update.action == Action::kSum) {
    write_sum(update, first, draft);
  } else if (summarised != nullptr) {
    draft.out.call_method("append", {writer.value(update.slots[0]), summary});
  } else {
    write_update(terms, site, draft);
  }
  if (update.limit) handler.limit = write_limit(terms, update, line);
  if (update.action == Action::kSum && !site.commutes && update.more_keys.empty()) {
    handler.peek = write_peek(terms, update, handler.key_slots, line);
  }
  handler.arguments = writer.arguments;
  handler.sink.operands = handler.arguments.size() - handler.sink.keys;
  handler.function = draft.finish();
  return handler;
}

Handler write_logged_handler(Terms& terms, const Region& region) {
  Handler handler{.sink = {.name = terms.loop().names_of(region.variables), .fold = Fold::kAll}};
  std::erase(handler.sink.name, '`');
  Draft draft(terms, handler.sink.name, region.line(), terms.loop().body().registers);
  copy_region(terms, region, draft);
  handler.arguments = draft.writer.arguments;
  handler.sink.operands = handler.arguments.size();
  handler.function = draft.finish();
  return handler;
}

}  // namespace chunkwise::analysis
