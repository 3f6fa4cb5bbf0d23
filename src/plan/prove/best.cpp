// The folds that keep the best calls: min and max with a payload, and bounded heaps.
#include <algorithm>

#include "analysis/infer/inferrer.h"
#include "plan/prove/folds.h"
#include "program/compare.h"

namespace chunkwise::analysis {
namespace {

bool reads_only(const Term* term, const TermList& slots) {
  if (term->is_slot()) {
    return std::ranges::any_of(slots, [&](const Term* slot) { return term->is_within(slot); });
  }
  return std::ranges::all_of(term->parts,
                             [&](const Term* part) { return reads_only(part, slots); });
}

bool is_valid_heap(const Value& list, std::span<const Class> classes) {
  const auto items = list.items();
  for (size_t i = 0; i < items.size(); ++i) {
    if (!std::is_lteq(compare(items[i == 0 ? 0 : (i - 1) / 2], items[i], classes))) return false;
  }
  return true;
}

}  // namespace

const Term* pushed(const Term* value, const Term* list, std::initializer_list<Operation> calls) {
  const bool matches = value->changes(calls) && value->parts.size() == 2 &&
                       value->parts[0] == list && !value->parts[1]->stateful;
  return matches ? value->parts[1] : nullptr;
}

std::optional<Recogniser::Room> Recogniser::room_in(const Term* condition, const Term* slot) const {
  if (!condition->is(Op::kCompare) || !condition->code.name.has(kOrders | kEquates)) {
    return std::nullopt;
  }
  const bool swapped = !condition->parts[0]->stateful;
  const Name relation = swapped ? mirrored(condition->code.name) : condition->code.name;
  const Term* size = condition->parts[swapped ? 1 : 0];
  Room room{.limit = {.bound = condition->parts[swapped ? 0 : 1]},
            .room_when =
                among(relation, {Operation::kLess, Operation::kLessOrEqual, Operation::kNotEqual})};
  room.limit.by_equality = relation.has(kEquates);
  if (relation == Operation::kLessOrEqual || relation == Operation::kGreater) room.limit.offset = 1;
  if (size->is(Op::kBinary, Operation::kPlus) && size->parts[1] == terms_.integer(1)) {
    size = size->parts[0];
    --room.limit.offset;
  }
  if (!room.limit.bound->invariant || !room.limit.bound->type.only(kInt | kHuge))
    return std::nullopt;
  if (size == slot && slot->form == Form::kRoot && slot->type.only(kInts)) {
    room.limit.counter = slot;
    return room;
  }
  if (!size->is(Op::kCallLibrary, Operation::kLen) || size->parts[0] != slot ||
      terms_.object_kinds(slot) != kinds_of(Kind::kList)) {
    return std::nullopt;
  }
  if (room.limit.by_equality && !holds_heaps(slot, room.limit)) return std::nullopt;
  return room;
}

// A tree that is `kept` unless a record-dependent score wins one comparison.
std::optional<Recogniser::Contest> Recogniser::contest_in(const Term* tree,
                                                          const Term* kept) const {
  if (tree->form != Form::kChoice || (tree->parts[1] == kept) == (tree->parts[2] == kept)) {
    return std::nullopt;
  }
  const Term* condition = tree->parts[0];
  if (!condition->is(Op::kCompare) || !condition->code.name.has(kOrders) ||
      tree->parts[1]->form == Form::kChoice || tree->parts[2]->form == Form::kChoice) {
    return std::nullopt;
  }
  const Term* left = condition->parts[0];
  const bool swapped = left->stateful || (left->invariant && !condition->parts[1]->stateful);
  const Name relation = swapped ? mirrored(condition->code.name) : condition->code.name;
  const bool wins_if_true = tree->parts[2] == kept;
  Contest contest{.score = condition->parts[swapped ? 1 : 0],
                  .held = condition->parts[swapped ? 0 : 1],
                  .greatest = among(relation, {Operation::kGreater, Operation::kGreaterOrEqual}) ==
                              wins_if_true,
                  .later_wins = among(relation, {Operation::kLessOrEqual,
                                                 Operation::kGreaterOrEqual}) == wins_if_true};
  return contest.score->stateful ? std::nullopt : std::optional(contest);
}

bool Recogniser::is_best(Update& update) {
  const Term* no = terms_.boolean(false);
  const Term* tree = update.test;
  TermList defaults;
  while (tree->form == Form::kChoice) {
    const auto vacancy = Vacancy::of(tree->parts[0]);
    if (!vacancy) break;
    const auto slot = std::ranges::find(update.slots, vacancy->slot);
    if (slot == update.slots.end()) return false;
    const Term* value = update.values[slot - update.slots.begin()];
    // A score of None has no order, so the fold refuses it.
    const Term* filled = tree->parts[vacancy->vacant_when ? 2 : 1];
    const auto contest = contest_in(filled, no);
    const bool is_score =
        vacancy->is_none() && contest && contest->score == value && contest->held == vacancy->slot;
    if (!is_score && !vacancy->is_ended_by(terms_, value)) return false;
    const Term* vacant = tree->parts[vacancy->vacant_when ? 1 : 2];
    if (vacant != terms_.boolean(true)) defaults.push_back(vacant);
    tree = filled;
  }
  const auto contest = contest_in(tree, no);
  if (!contest || !contest->held->stateful || !reads_only(contest->held, update.slots) ||
      !terms_.is_same_value(terms_.substitute(contest->held, update.slots, update.values),
                            contest->score)) {
    return false;
  }
  // While a slot is vacant, the score may have to beat a default instead.
  for (const Term* vacant : defaults) {
    const auto first = contest_in(vacant, no);
    if (!first || first->score != contest->score || !first->held->invariant ||
        first->greatest != contest->greatest || first->later_wins != contest->later_wins ||
        (first->later_wins && !first->held->type.only(kWhole)) ||
        (vacant->parts[2] != no && !first->held->type.only(kWhole))) {
      return false;
    }
    update.keep_displaced = update.is_sole = true;
  }
  const TermList keys = update.slots[0]->keys();
  for (const Term* slot : update.slots) {
    if (!std::ranges::is_permutation(slot->keys(), keys)) return false;
  }
  update.fold = Fold::kBest;
  update.operands = {contest->score};
  update.greatest = contest->greatest;
  update.later_wins = contest->later_wins;
  settle_creation(update);
  return true;
}

// The best call is replayed at the position of the first. That is right for a slot that it creates
// only if the first call would have created it.
void Recogniser::settle_creation(Update& update) const {
  const Term* first = update.test->parts[0];
  const bool starts_absent =
      first->form == Form::kHas && !terms_.is_held(first->parts[0]) &&
      terms_.entry_values(first->parts[0]).empty() &&
      terms_.loop().facts[first->parts[0]->variable()].value.items().size() <= 1;
  for (const Term* slot : update.slots) {
    for (const Term* step : slot->path()) {
      const bool is_there =
          step->form == Form::kRoot || terms_.always_there(step) || update.test->contains(step) ||
          std::ranges::count(assumed_, std::pair(terms_.has(step), true)) != 0 ||
          (step->form == Form::kItem && (terms_.object_kinds(step->parent()) & kDicts) == 0);
      if (is_there) continue;
      (starts_absent ? update.is_sole : update.keep_displaced) = true;
    }
  }
}

// Whether every list at the slot is a heap to begin with. Raises the limit to the longest.
bool Recogniser::holds_heaps(const Term* slot, Limit& limit) const {
  if (terms_.is_held(slot)) return false;
  for (const uint32_t id : slot->type.objects) {
    const Object& object = terms_.heap()[id];
    if (object.kind != Kind::kList ||
        (!object.at_entry && object.length != 0 && object.length != 1)) {
      return false;
    }
  }
  for (const Value* list : terms_.entry_values(slot)) {
    limit.at_least = std::max(limit.at_least, static_cast<int64_t>(list->items().size()));
    if (!is_valid_heap(*list, terms_.loop().program.classes)) return false;
  }
  return true;
}

bool Recogniser::is_heap(Update& update) {
  const Term* slot = update.slots[0];
  const Term* tree = update.values[0];
  const Term* entry = nullptr;
  Limit limit;
  if (const auto room =
          tree->form == Form::kChoice ? room_in(tree->parts[0], slot) : std::nullopt) {
    entry = pushed(tree->parts[room->room_when ? 1 : 2], slot);
    tree = tree->parts[room->room_when ? 2 : 1];
    limit = room->limit;
    if (entry == nullptr) return false;
  } else if (slot->form != Form::kRoot) {
    return false;
  }
  Update heap = update;
  if (!is_heap_turnover(heap, tree, entry) || !holds_heaps(slot, limit)) return false;
  update = std::move(heap);
  update.action = Action::kSelect;
  update.fold = Fold::kBest;
  update.limit = limit;
  return true;
}

// What a full heap does with a new entry, which must be `entry` unless that is null.
bool Recogniser::is_heap_turnover(Update& update, const Term* tree, const Term* entry) {
  const Term* slot = update.slots[0];
  const bool layout_seen = terms_.loop().facts[slot->variable()].layout_seen;
  const auto contest = contest_in(tree, slot);
  const Term* change = contest ? tree->parts[tree->parts[1] == slot ? 2 : 1] : tree;
  const Term* added = pushed(change, slot, {Operation::kHeapPushpop});
  const bool guards_itself = added != nullptr;
  const bool pushes_then_pops = change->changes({Operation::kHeapPop});
  if (pushes_then_pops) added = pushed(change->parts[0], slot);
  if (contest && added == nullptr) added = pushed(change, slot, {Operation::kHeapReplace});
  if (contest && added == nullptr && change->changes({Operation::kHeapPush}) &&
      change->parts[0]->changes({Operation::kHeapPop}) && change->parts[0]->parts[0] == slot) {
    added = pushed(change, change->parts[0]);
  }
  if (added == nullptr || (entry != nullptr && entry != added)) return false;
  update.operands = {added};
  update.keep_displaced = layout_seen;
  if (!contest) {
    // Pushing an entry and popping it again moves the others.
    update.checks_ties = update.later_wins = !guards_itself;
    return guards_itself || !layout_seen;
  }

  const Term* top = terms_.item(slot, terms_.integer(0));
  const bool negated = contest->held->is(Op::kUnary, Operation::kMinus);
  const Term* held = negated ? contest->held->parts[0] : contest->held;
  const bool by_head = held == terms_.item(top, terms_.integer(0));
  if ((held != top && !by_head) || contest->greatest == negated ||
      terms_.substitute(contest->held, {top}, {added}) != contest->score) {
    return false;
  }
  update.operands = {terms_.substitute(held, {top}, {added})};
  update.keep_displaced |= by_head;
  update.later_wins = contest->later_wins;
  return true;
}

}  // namespace chunkwise::analysis
