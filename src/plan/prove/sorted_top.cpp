// The fold of a list that gains an entry and then loses its worst, by sorting or by search.
#include <algorithm>

#include "plan/prove/folds.h"
#include "program/operations.h"

namespace chunkwise::analysis {
namespace {

// How a list ranks the entry that it has just gained: the best come first.
struct Ranking {
  const Term* score = nullptr;
  bool greatest = false;
  bool later_wins = false;

  Ranking reversed() const { return {score, !greatest, !later_wins}; }
};

// The bound at `position` of a slice that has no other.
const Term* bound_of(const Term* slice, size_t position) {
  const auto is_none = [](const Term* part) { return part->invariant && part->type.only(kNone); };
  if (!slice->is(Op::kMakeSlice) || !is_none(slice->parts[1 - position]) ||
      !is_none(slice->parts[2]))
    return nullptr;
  return slice->parts[position];
}

const Term* entry_added(Terms& terms, const Term* value, const Term* list) {
  if (!value->is(Op::kBinary, Operation::kPlus) || value->parts[0] != list)
    return pushed(value, list, {Operation::kAppend});
  const Term* more = value->parts[1];
  if (more->stateful) return nullptr;
  if (more->is(Op::kMakeList)) return more->parts.size() == 1 ? more->parts[0] : nullptr;
  // The piece has made the list.
  const auto has_one_item = [&](uint32_t id) {
    const Object& object = terms.heap()[id];
    return object.kind == Kind::kList && object.length == 1 && !object.changes && !object.at_entry;
  };
  if (more->type.kinds != 0 || !std::ranges::all_of(more->type.objects, has_one_item))
    return nullptr;
  return terms.operation({.op = Op::kGetItem}, {more, terms.integer(0)});
}

// `call` sorts its argument at `position`. Sorts are stable, so of two equal entries the earlier
// comes first, with `reverse` too.
std::optional<Ranking> sorted_by(Terms& terms, const Term* call, size_t position,
                                 const Term* list) {
  const std::vector<std::string>& keywords = call->code.keywords;
  if (call->parts.size() != position + 1 + keywords.size()) return std::nullopt;
  Ranking ranking{.score = entry_added(terms, call->parts[position], list),
                  .greatest = call->code.name == Operation::kHeapqNlargest};
  for (size_t i = 0; ranking.score != nullptr && i < keywords.size(); ++i) {
    const Term* option = call->parts[position + 1 + i];
    if (keywords[i] == "key" && option->invariant && option->type.kinds == 0) {
      ranking.score = terms.operation({.op = Op::kCall}, {option, ranking.score});
    } else if (keywords[i] == "reverse" &&
               (option == terms.boolean(true) || option == terms.boolean(false))) {
      ranking.greatest = option == terms.boolean(true);
    } else {
      return std::nullopt;
    }
  }
  return ranking.score == nullptr ? std::nullopt : std::optional(ranking);
}

std::optional<Ranking> ranking_of(Terms& terms, const Term* value, const Term* list) {
  if (const Term* entry =
          pushed(value, list, {Operation::kBisectInsort, Operation::kBisectInsortRight}))
    return Ranking{entry};
  const bool sorts =
      value->changes({Operation::kSort}) || value->is(Op::kCallLibrary, Operation::kSorted);
  return sorts ? sorted_by(terms, value, 0, list) : std::nullopt;
}

// `cut` takes the worst entry from `grown`.
std::optional<Ranking> loses_one(Terms& terms, const Term* cut, const Term* grown,
                                 const Term* list) {
  if (cut->form != Form::kChanged || cut->parts[0] != grown || cut->parts.size() > 2)
    return std::nullopt;
  const Term* which = cut->parts.size() == 2 ? cut->parts[1] : terms.integer(-1);
  if (cut->changes({Operation::kRemove})) {
    const bool of_least = which->is(Op::kCallLibrary, Operation::kMin);
    const Term* entry = pushed(grown, list, {Operation::kAppend});
    if ((!of_least && !which->is(Op::kCallLibrary, Operation::kMax)) ||
        which->parts != TermList{grown} || entry == nullptr) {
      return std::nullopt;
    }
    return Ranking{entry, of_least, true};
  }
  const auto ranking = ranking_of(terms, grown, list);
  if (!ranking || (!cut->changes({Operation::kPop}) && cut->code.op != Op::kDeleteItem))
    return std::nullopt;
  if (which == terms.integer(0)) return ranking->reversed();
  return which == terms.integer(-1) ? ranking : std::nullopt;
}

// `cut` keeps the first `*length` entries of a sorted list.
std::optional<Ranking> keeps_front(Terms& terms, const Term* cut, const Term* list,
                                   const Term** length) {
  if (cut->is(Op::kCallLibrary, Operation::kHeapqNlargest) ||
      cut->is(Op::kCallLibrary, Operation::kHeapqNsmallest)) {
    *length = cut->parts.empty() ? nullptr : cut->parts[0];
    return sorted_by(terms, cut, 1, list);
  }
  const bool deletes = cut->form == Form::kChanged && cut->code.op == Op::kDeleteItem;
  if (!deletes && !cut->is(Op::kGetItem)) return std::nullopt;
  *length = bound_of(cut->parts[1], deletes ? 0 : 1);
  return ranking_of(terms, cut->parts[0], list);
}

}  // namespace

bool Recogniser::is_sorted_top(Update& update) {
  const Term* slot = update.slots[0];
  const Term* tree = update.values[0];
  Limit limit;
  std::optional<Ranking> ranking;
  if (const auto room =
          tree->form == Form::kChoice ? room_in(tree->parts[0], slot) : std::nullopt) {
    const Term* grown = tree->parts[room->room_when ? 1 : 2];
    const Term* cut = tree->parts[room->room_when ? 2 : 1];
    limit = room->limit;
    ranking = loses_one(terms_, cut, grown, slot);
    const Term* length = nullptr;
    if (!ranking && ranking_of(terms_, grown, slot) && cut->contains(grown) && limit.offset == 0) {
      ranking = keeps_front(terms_, cut, slot, &length);
      if (length != limit.bound) return false;
    }
  } else {
    ranking = keeps_front(terms_, tree, slot, &limit.bound);
  }
  if (!ranking || limit.bound == nullptr || !limit.bound->invariant ||
      !limit.bound->type.only(kInts))
    return false;

  // A list that starts empty is in order whenever a call meets it.
  const auto starts_empty = [&](uint32_t id) {
    const Object& object = terms_.heap()[id];
    return object.kind == Kind::kList && (object.length == 0 || tree->type.objects.contains(id));
  };
  if (!std::ranges::all_of(slot->type.objects, starts_empty) || terms_.is_held(slot) ||
      std::ranges::any_of(terms_.entry_values(slot),
                          [](const Value* list) { return !list->items().empty(); })) {
    return false;
  }
  // A negative length counts from the end, and then every call matters.
  limit.by_equality = true;
  limit.at_least = 0;
  update.action = Action::kSelect;
  update.fold = Fold::kBest;
  update.operands = {ranking->score};
  update.greatest = ranking->greatest;
  update.later_wins = ranking->later_wins;
  update.limit = limit;
  return true;
}

}  // namespace chunkwise::analysis
