// Regions that do nothing once a test on one slot has closed: dedupe, the first n, new records.
#include <algorithm>

#include "analysis/edit.h"
#include "analysis/infer/inferrer.h"
#include "plan/prove/folds.h"
#include "plan/prove/risks.h"

namespace chunkwise::analysis {
namespace {

class GateFinder {
 public:
  GateFinder(Terms& terms, const Outcomes& outcomes, const Term* slot)
      : terms_(terms), slot_(slot), value_(outcomes.value_of(slot)) {}

  bool split(const Term* test, const Guard& guard, std::vector<Update>& updates) {
    if (test == terms_.boolean(false)) return true;
    Update update{.action = Action::kGate, .guard = guard, .test = test, .slots = {slot_}};
    if (match(update)) {
      // The cases share a sink, so a call of one must close the gate for the others.
      updates.push_back(std::move(update));
      return updates.front().test == test;
    }
    const Term* condition = Recogniser::record_condition(test);
    return condition != nullptr && std::ranges::all_of(std::array{true, false}, [&](bool truth) {
             Guard narrower = guard;
             narrower.emplace_back(condition, truth);
             return split(terms_.assume(test, condition, truth), narrower, updates);
           });
  }

 private:
  // A member that was refused for lack of room is refused again, since nothing leaves.
  const Term* without_cap(const Term* test) {
    const Term* capped = test;
    for_each_case(test, [&](const Guard& guard, const Term*) {
      for (const auto& [condition, truth] : guard) {
        const bool is_cap = condition->is(Op::kCompare) && condition->code.name.has(kOrders) &&
                            condition->parts[0]->is(Op::kCallLibrary, Operation::kLen) &&
                            condition->parts[1]->invariant &&
                            condition->parts[0]->parts[0]->is_slot() &&
                            slot_->is_within(condition->parts[0]->parts[0]);
        const bool room_when =
            is_cap && among(condition->code.name, {Operation::kLess, Operation::kLessOrEqual});
        if (!is_cap || terms_.assume(test, condition, !room_when) != terms_.boolean(false))
          continue;
        const Term* rest = terms_.assume(test, condition, room_when);
        if (rest->stateful) capped = rest;
      }
    });
    return capped;
  }

  bool match(Update& update) {
    const Term* test = without_cap(update.test);
    if (test->form != Form::kChoice || !test->parts[0]->stateful) return false;
    const Term* tree = value_;
    for (const auto& [condition, truth] : update.guard) {
      tree = terms_.assume(tree, condition, truth);
    }
    TermList values;
    for_each_case(tree, [&](const Guard&, const Term* leaf) {
      if (leaf != slot_) add_once(values, leaf);
    });

    const Term* condition = test->parts[0];
    if (const auto vacancy = Vacancy::of(condition);
        vacancy && vacancy->slot == slot_ &&
        test == terms_.tree_of({{condition, vacancy->vacant_when}})) {
      update.only_creates = vacancy->is_absence();
      if (test != update.test && !update.only_creates) return false;
      return std::ranges::all_of(values,
                                 [&](auto* value) { return vacancy->is_ended_by(terms_, value); });
    }
    if (values.size() != 1) return false;
    const Term* value = values[0];
    if (condition->is(Op::kCompare, Operation::kIn) && condition->parts[1] == slot_ &&
        test == terms_.tree_of({{condition, false}})) {
      update.more_keys = {condition->parts[0]};
      return value->changes({Operation::kAppend}) &&
             value->parts == TermList{slot_, condition->parts[0]} &&
             !condition->parts[0]->stateful &&
             terms_.object_kinds(slot_) == kinds_of(Kind::kList) &&
             terms_.heap().mutable_reach(condition->parts[0]->type).empty();
    }
    const Guard none;
    Recogniser recogniser(terms_, none);
    update.values = {value};
    const bool found =
        recogniser.is_first_few(update) || (!value->stateful && recogniser.is_best(update));
    update.values.clear();
    update.keep_displaced = true;
    return found;
  }

  Terms& terms_;
  const Term* slot_;
  const Term* value_;
};

// Code that does nothing for a score that is worse than the one held, whatever it does on a tie:
// a second column breaks the tie, say, or all the winners are listed.
class TieFinder {
 public:
  TieFinder(Terms& terms, const Outcomes& outcomes, const Term* slot)
      : terms_(terms), outcomes_(outcomes), slot_(slot) {}

  bool find(const Term* acts, const Term* opens, std::vector<Update>& updates) {
    TermList values;
    for_each_case(outcomes_.value_of(slot_), [&](const Guard&, const Term* leaf) {
      if (leaf != slot_) add_once(values, leaf);
    });
    if (values.size() != 1 || values[0]->stateful) return false;
    const Term* guard = terms_.in_any_state(acts);
    const Term* filled_acts = acts;
    for (const Path& path : outcomes_.paths()) {
      for (const auto& [condition, truth] : path.decisions) {
        note_contest(condition, values[0]);
        const auto vacancy = Vacancy::of(condition);
        if (!vacancy || !opens->contains(condition)) continue;
        if (!is_ended(*vacancy) ||
            !terms_.equivalent(terms_.assume(opens, condition, vacancy->vacant_when), guard)) {
          return false;
        }
        opens = terms_.assume(opens, condition, !vacancy->vacant_when);
        filled_acts = terms_.assume(filled_acts, condition, !vacancy->vacant_when);
      }
    }
    for (const bool greatest : {true, false}) {
      if (score_ == nullptr || given(filled_acts, !greatest) != terms_.boolean(false) ||
          !terms_.equivalent(given(opens, greatest), guard)) {
        continue;
      }
      for_each_case(guard, [&](const Guard& conditions, const Term* leaf) {
        if (leaf != terms_.boolean(true)) return;
        updates.push_back({.action = Action::kGate,
                           .guard = conditions,
                           .test = acts,
                           .slots = {slot_},
                           .fold = Fold::kBest,
                           .operands = {score_},
                           .greatest = greatest,
                           .later_wins = true,
                           .keep_displaced = true});
      });
      return true;
    }
    return false;
  }

 private:
  void note_contest(const Term* condition, const Term* value) {
    if (score_ != nullptr || !condition->is(Op::kCompare)) return;
    const size_t side = condition->parts[0]->stateful ? 0 : 1;
    const Term* score = condition->parts[1 - side];
    if (score->stateful ||
        !terms_.is_same_value(terms_.substitute(condition->parts[side], {slot_}, {value}), score))
      return;
    held_ = condition->parts[side];
    score_ = score;
  }

  // Whether the vacant slot has a value once the score's has, and for good.
  bool is_ended(const Vacancy& vacancy) const {
    return std::ranges::is_permutation(vacancy.slot->keys(), slot_->keys()) &&
           std::ranges::all_of(outcomes_.paths(), [&](const Path& path) {
             const Term* value = path.written(vacancy.slot);
             return value == nullptr ? path.written(slot_) == nullptr
                                     : vacancy.is_ended_by(terms_, value);
           });
  }

  // The tree, given that the score is above the one held, or else below it.
  const Term* given(const Term* tree, bool is_above) const {
    if (tree->form != Form::kChoice) return tree;
    const Term* condition = tree->parts[0];
    const Term* then = given(tree->parts[1], is_above);
    const Term* otherwise = given(tree->parts[2], is_above);
    const bool mirrored = condition->parts == TermList{held_, score_};
    if (!condition->is(Op::kCompare) ||
        (!mirrored && condition->parts != TermList{score_, held_}) ||
        !condition->code.name.has(kOrders | kEquates)) {
      return terms_.choice(condition, then, otherwise);
    }
    const Name& relation = condition->code.name;
    const bool holds = relation.has(kEquates)
                           ? relation == Operation::kNotEqual
                           : among(relation, {Operation::kGreater, Operation::kGreaterOrEqual}) ==
                                 (is_above != mirrored);
    return holds ? then : otherwise;
  }

  Terms& terms_;
  const Outcomes& outcomes_;
  const Term* slot_;
  const Term* score_ = nullptr;
  const Term* held_ = nullptr;
};

size_t count_writes(const Terms& terms, const RegionCode& code, VariableIndex variable) {
  size_t count = 0;
  for (const Instruction* statement : code.statements) {
    for_each_within(*statement, [&](const Instruction& instruction) {
      const Behaviour& behaviour = terms.inference().of(instruction);
      const bool only_fills = behaviour.mutated.empty() && behaviour.stores.empty();
      if (!only_fills && terms.inference().writes_of(instruction).contains(variable)) ++count;
    });
  }
  return count;
}

// The outcomes follow no handler, but a gate's code is replayed with its own, and one of them could
// leave the gate open.
bool catches(const RegionCode& code) {
  bool found = false;
  for (const Instruction* statement : code.statements) {
    for_each_within(*statement, [&](const Instruction& inner) { found |= inner.op == Op::kTry; });
  }
  return found;
}

// Whether the term uses the slot's value, other than to find a slot inside it.
bool reads_whole(const Term* term, const Term* slot) {
  if (term->is_slot() || term->form == Form::kHas) return term == slot;
  return std::ranges::any_of(term->parts,
                             [&](const Term* part) { return reads_whole(part, slot); });
}

// The slots that the code uses, but for those on the way to others and the gate's own.
TermList slots_used(const Outcomes& outcomes, const Term* gate) {
  TermList accessed;
  for (const Path& path : outcomes.paths()) {
    for (const Term* slot : path.accessed) {
      add_once(accessed, slot);
    }
  }
  const TermList written = outcomes.written();
  TermList slots;
  for (const Term* slot : accessed) {
    const auto is_beyond = [&](const Term* other) {
      return other != slot && other->is_within(slot);
    };
    const auto is_read_whole = [&](const Term* term) { return reads_whole(term, slot); };
    bool whole = includes(written, slot) || std::ranges::none_of(accessed, is_beyond);
    for (const Path& path : outcomes.paths()) {
      whole |=
          std::ranges::any_of(path.risks,
                              [&](auto* risk) { return risk != slot && is_read_whole(risk); }) ||
          std::ranges::any_of(path.decisions, is_read_whole, &Guard::value_type::first) ||
          std::ranges::any_of(path.writes, is_read_whole, [](auto& write) { return write.second; });
    }
    if (whole && slot != gate) slots.push_back(slot);
  }
  return slots;
}

}  // namespace

std::optional<Proof> prove_gate(Terms& terms, const RegionCode& code, const Outcomes& outcomes,
                                const IndexSet& excluded) {
  Proof proof{.stops = outcomes.when(&Path::stops), .is_wild = outcomes.any_wild()};
  if (proof.stops->stateful || catches(code)) return std::nullopt;
  const Term* acts = outcomes.when(
      [](const Path& path) { return path.wild || path.may_raise_unseen || !path.writes.empty(); });
  for (const Term* slot : outcomes.written()) {
    const Term* opens =
        outcomes.when([&](const Path& path) { return path.written(slot) != nullptr; });
    if (excluded.contains(slot->variable()) ||
        (proof.is_wild && count_writes(terms, code, slot->variable()) != 1)) {
      continue;
    }
    proof.updates.clear();
    bool found = terms.equivalent(acts, opens) &&
                 GateFinder(terms, outcomes, slot).split(opens, {}, proof.updates);
    if (!found) {
      proof.updates.clear();
      found = !proof.is_wild && TieFinder(terms, outcomes, slot).find(acts, opens, proof.updates);
    }
    if (!found || !account_for_risks(terms, outcomes, proof.updates, acts)) continue;
    for (Update& update : proof.updates) {
      if (update.action != Action::kGate) continue;
      update.reads_anything = proof.is_wild;
      if (!proof.is_wild) update.replayed = slots_used(outcomes, slot);
      update.overwritten = outcomes.written();
    }
    proof.checks = checks_of(terms, outcomes, acts);
    return proof;
  }
  return std::nullopt;
}

}  // namespace chunkwise::analysis
