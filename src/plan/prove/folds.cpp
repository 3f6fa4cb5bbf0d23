#include "plan/prove/folds.h"

#include <algorithm>

#include "analysis/infer/inferrer.h"

namespace chunkwise::analysis {
namespace {

bool is_plain(const Term* term) {
  return !term->stateful && term->form != Form::kChoice;
}

bool is_single_kind(const Term* term) {
  return term->type.only(kBool) || term->type.only(kInts) || term->type.only(kStr);
}

}  // namespace

std::optional<Vacancy> Vacancy::of(const Term* condition) {
  if (condition->form == Form::kHas) return Vacancy{condition, condition->parts[0], false};
  if (condition->is_slot()) return Vacancy{condition, condition, false};
  if (condition->is(Op::kCompare, Operation::kIs) && condition->parts[0]->is_slot() &&
      condition->parts[1]->type.only(kNone)) {
    return Vacancy{condition, condition->parts[0], true};
  }
  if ((condition->is(Op::kCompare, Operation::kEqual) ||
       condition->is(Op::kCompare, Operation::kNotEqual)) &&
      condition->parts[0]->is_slot() && condition->parts[0]->type.only(kInts) &&
      condition->parts[1]->is_integer() && condition->parts[1]->code.constant.number() == 0) {
    return Vacancy{condition, condition->parts[0], condition->code.name == Operation::kEqual};
  }
  return std::nullopt;
}

bool Vacancy::is_ended_by(const Terms& terms, const Term* tree) const {
  if (is_absence()) return true;
  if (tree->form == Form::kChoice) {
    return is_ended_by(terms, tree->parts[1]) && is_ended_by(terms, tree->parts[2]);
  }
  const bool is_literal = tree->form == Form::kOperation && tree->code.op >= Op::kMakeTuple &&
                          tree->code.op <= Op::kMakeObject;
  if (is_none()) return is_literal || (!tree->type.empty() && (tree->type.kinds & kNone) == 0);
  if (tree->form == Form::kConstant) {
    const Value& value = tree->code.constant;
    return (kinds_of(value.kind()) & (kBool | kInt)) != 0 && value.number() != 0;
  }
  return (is_literal && !tree->parts.empty()) || tree->is(Op::kRecord) ||
         tree->changes({Operation::kAppend});
}

std::optional<std::vector<Addend>> addends_of(const Term* value, const Term* slot) {
  if (value == slot) return std::vector<Addend>{};
  if (!value->is(Op::kBinary, Operation::kPlus) && !value->is(Op::kBinary, Operation::kMinus))
    return std::nullopt;
  const bool negated = value->code.name == Operation::kMinus;
  const bool swapped = !value->parts[0]->stateful;
  const Term* addend = value->parts[swapped ? 0 : 1];
  const bool commutes = addend->type.only(kNumbers | kDecimal | kTimedelta | kNone);
  if (addend->stateful || !addend->type.only(kScalars) || (swapped && (negated || !commutes))) {
    return std::nullopt;
  }
  auto addends = addends_of(value->parts[swapped ? 1 : 0], slot);
  if (addends) addends->push_back({addend, negated});
  return addends;
}

const Term* Recogniser::record_condition(const Term* tree) {
  if (tree->form != Form::kChoice) return nullptr;
  if (!tree->parts[0]->stateful) return tree->parts[0];
  // The comparison with a default comes last, since a fold may want it whole.
  const auto vacancy = Vacancy::of(tree->parts[0]);
  const size_t first = vacancy && vacancy->vacant_when ? 2 : 1;
  const Term* found = record_condition(tree->parts[first]);
  return found != nullptr ? found : record_condition(tree->parts[3 - first]);
}

bool Recogniser::recognise(const TermList& slots, const TermList& trees,
                           std::vector<Update>& updates) {
  return split(slots, trees, {}, updates);
}

bool Recogniser::split(const TermList& slots, const TermList& trees, const Guard& guard,
                       std::vector<Update>& updates) {
  Update update{.guard = guard, .test = terms_.boolean(true)};
  const Term* condition = nullptr;
  for (size_t i = 0; i < slots.size(); ++i) {
    if (trees[i] == slots[i]) continue;
    update.slots.push_back(slots[i]);
    update.values.push_back(trees[i]);
    if (condition == nullptr) condition = record_condition(trees[i]);
  }
  if (update.slots.empty()) return true;
  if (update.slots.size() == 1 && split_parity(update, updates)) return true;
  if (match(update)) return updates.push_back(std::move(update)), true;
  if (condition == nullptr) return false;
  return std::ranges::all_of(std::array{true, false}, [&](bool truth) {
    Guard narrower = guard;
    narrower.emplace_back(condition, truth);
    TermList cases;
    for (const Term* tree : trees) {
      cases.push_back(terms_.assume(tree, condition, truth));
    }
    return split(slots, cases, narrower, updates);
  });
}

bool Recogniser::match(Update& update) {
  if (update.slots.size() == 1) {
    if (is_plain(update.values[0])) {
      update.action = Action::kLast;
      update.fold = Fold::kLast;
      return true;
    }
    if (is_sum(update) || is_append(update) || is_flag(update) || is_heap(update) ||
        is_sorted_top(update)) {
      return true;
    }
  }
  if (!factor_test(update)) return false;
  update.action = Action::kSelect;
  return (update.slots.size() == 1 && is_first_few(update)) ||
         (std::ranges::all_of(update.values, is_plain) && is_best(update));
}

// Finds one test under which every slot gets one value, and without which none changes.
bool Recogniser::factor_test(Update& update) {
  const Term* test = terms_.map(
      update.values[0], [&](const Term* leaf) { return terms_.boolean(leaf != update.slots[0]); });
  for (size_t i = 0; i < update.slots.size(); ++i) {
    const Term* slot = update.slots[i];
    const Term* value = nullptr;
    for_each_case(update.values[i], [&](const Guard&, const Term* leaf) {
      if (leaf != slot) value = leaf;
    });
    const Term* expected = terms_.map(
        test, [&](const Term* leaf) { return leaf == terms_.boolean(true) ? value : slot; });
    if (!terms_.equivalent(expected, update.values[i])) return false;
    update.values[i] = value;
  }
  update.test = test;
  return true;
}

bool Recogniser::is_sum(Update& update) {
  const Term* slot = update.slots[0];
  const Term* tree = update.values[0];
  const Term* start = nullptr;
  // A sum with no zero of its own starts from its first addend.
  if (const auto vacancy =
          tree->form == Form::kChoice ? Vacancy::of(tree->parts[0]) : std::nullopt) {
    start = tree->parts[vacancy->vacant_when ? 1 : 2];
    tree = tree->parts[vacancy->vacant_when ? 2 : 1];
    if (vacancy->slot != slot || (!vacancy->is_absence() && !vacancy->is_none()) ||
        (vacancy->is_absence() && (start->type.only(kInts) || start->type.only(kFloat))) ||
        !vacancy->is_ended_by(terms_, start)) {
      return false;
    }
  }
  const auto addends = addends_of(tree, slot);
  if (!addends || addends->empty() || !slot->type.only(kScalars)) return false;
  if (start != nullptr &&
      (addends->size() != 1 || addends->front().term != start || addends->front().negated)) {
    return false;
  }
  TermList operands;
  for (const auto& [term, negated] : *addends) {
    const bool is_decimal = term->type.only(kDecimal | kNone);
    if (negated && !is_decimal && !term->type.only(kNumbers | kTimedelta | kNone)) return false;
    // A date takes only whole days, which are rounded down before the sign is applied.
    if (negated && (slot->type.kinds & kinds_of(Kind::kDate)) != 0) return false;
    // A Decimal's minus sign would round it.
    const Instruction negation = is_decimal
                                     ? Instruction{.op = Op::kCallMethod, .name = "copy_negate"}
                                     : Instruction{.op = Op::kUnary, .name = "-"};
    if (negated && (term->type.kinds & kFloat) != 0 && term->type.only(kNumbers | kNone)) {
      // Unlike a minus sign, this leaves a NaN's sign alone, as subtracting does.
      operands.push_back(terms_.make(Form::kOperation, {.op = Op::kBinary, .name = "*"},
                                     {term, terms_.integer(-1)}));
    } else {
      operands.push_back(negated ? terms_.make(Form::kOperation, negation, {term}) : term);
    }
    operands.back()->type.merge(term->type);
    update.subtracts |= negated && (term->type.kinds & kWhole) != 0;
  }
  update.action = Action::kSum;
  update.fold = Fold::kSum;
  update.operands = std::move(operands);
  return true;
}

// `^` changes a slot by those bytes of its operands that come an odd number of times.
bool Recogniser::split_parity(Update update, std::vector<Update>& updates) {
  const Term* slot = update.slots[0];
  const Term* value = update.values[0];
  if (!value->is(Op::kBinary, Operation::kBitXor) || !includes(value->parts, slot) ||
      !slot->type.only(kInts))
    return false;
  const Term* operand = value->parts[value->parts[0] == slot ? 1 : 0];
  if (operand->stateful || !operand->type.only(kWhole | kNone)) return false;
  update.action = Action::kSum;
  update.fold = Fold::kSum;
  update.operands = {terms_.integer(1)};
  for (int shift = 0; shift < 64; shift += 8) {
    const int64_t mask = shift < 56 ? int64_t{0xff} << shift : -(int64_t{1} << shift);
    update.more_keys = {
        terms_.operation({.op = Op::kBinary, .name = "&"}, {operand, terms_.integer(mask)})};
    updates.push_back(update);
  }
  return true;
}

bool Recogniser::is_append(Update& update) {
  const Term* slot = update.slots[0];
  const Term* value = update.values[0];
  const bool is_joined =
      (value->is(Op::kBinary, Operation::kPlus) || value->is(Op::kBinary, Operation::kBitOr)) &&
      value->parts[0] == slot && !value->parts[1]->stateful && slot->type.kinds == 0 &&
      (terms_.object_kinds(slot) & ~(kSequences | kSets)) == 0;
  if (is_joined) value = slot;
  for (; value->form == Form::kChanged; value = value->parts[0]) {
    if (!(value->code.name.has(kBlind) || value->changes({Operation::kPlus, Operation::kBitOr})) ||
        std::any_of(value->parts.begin() + 1, value->parts.end(), std::mem_fn(&Term::stateful))) {
      return false;
    }
  }
  if (value != slot) return false;
  update.action = Action::kAppend;
  update.fold = Fold::kAll;
  return true;
}

// `or`, `and`, `|` and `&` change nothing when they meet an operand again. For the first two that
// needs all that can be stored and then replaced to be one value: one false one, or one true one.
bool Recogniser::is_flag(Update& update) {
  const Term* slot = update.slots[0];
  const Term* value = update.values[0];
  const Term* operand = nullptr;
  if (value->is(Op::kBinary, Operation::kBitOr) || value->is(Op::kBinary, Operation::kBitAnd)) {
    if (!includes(value->parts, slot) || !slot->type.only(kWhole)) return false;
    operand = value->parts[value->parts[0] == slot ? 1 : 0];
  } else if (value->form == Form::kChoice && value->parts[0] == slot &&
             (value->parts[1] == slot || value->parts[2] == slot)) {
    operand = value->parts[value->parts[1] == slot ? 2 : 1];
    const Kinds kinds = slot->type.kinds & ~kNone;
    const bool is_or = value->parts[1] == slot;
    const bool has_one =
        kinds == kBool || (is_or && (kinds == kInt || kinds == kStr || kinds == kBytes));
    if (!slot->type.only(kScalars) || !has_one || !operand->type.only(kinds)) return false;
  }
  if (operand == nullptr || !is_plain(operand) || !is_single_kind(operand)) return false;
  update.action = Action::kSelect;
  update.more_keys = {operand};
  return true;
}

bool Recogniser::is_first_few(Update& update) {
  const Term* slot = update.slots[0];
  const Term* value = update.values[0];
  const Term* test = update.test;
  if (test->form != Form::kChoice) return false;
  const auto room = room_in(test->parts[0], slot);
  if (!room || test->parts[room->room_when ? 1 : 2] != terms_.boolean(true) ||
      test->parts[room->room_when ? 2 : 1] != terms_.boolean(false)) {
    return false;
  }
  if (room->limit.counter != nullptr) {
    const auto addends = addends_of(value, slot);
    if (!addends || addends->size() != 1 || addends->front().negated ||
        addends->front().term != terms_.integer(1)) {
      return false;
    }
  } else if (!value->changes({Operation::kAppend}) || value->parts[0] != slot ||
             value->parts.back()->stateful) {
    return false;
  }
  update.limit = room->limit;
  return true;
}

}  // namespace chunkwise::analysis
