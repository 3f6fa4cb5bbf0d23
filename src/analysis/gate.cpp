// Regions that do nothing once a test on one slot has closed: dedupe, the first n, new records.
#include <algorithm>

#include "analysis/edit.h"
#include "analysis/folds.h"
#include "analysis/risks.h"

namespace chunkwise::analysis {
namespace {

class GateFinder {
 public:
  GateFinder(Terms& terms, const Outcomes& outcomes, const Term* slot)
      : terms_(terms), slot_(slot), value_(outcomes.value_of(slot)) {}

  bool split(const Term* test, const Guard& guard, std::vector<Update>& updates) {
    if (test == terms_.boolean(false)) return true;
    Update update{.action = Action::kGate, .guard = guard, .test = test, .slots = {slot_}};
    if (match(update)) return updates.push_back(std::move(update)), true;
    const Term* condition = Recogniser::record_condition(test);
    return condition != nullptr && std::ranges::all_of(std::array{true, false}, [&](bool truth) {
             Guard narrower = guard;
             narrower.emplace_back(condition, truth);
             return split(terms_.assume(test, condition, truth), narrower, updates);
           });
  }

 private:
  bool match(Update& update) {
    const Term* test = update.test;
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
      return std::ranges::all_of(values,
                                 [&](auto* value) { return vacancy->is_ended_by(terms_, value); });
    }
    if (values.size() != 1) return false;
    const Term* value = values[0];
    if (condition->is(Op::kCompare, "in") && condition->parts[1] == slot_ &&
        test == terms_.tree_of({{condition, false}})) {
      update.more_keys = {condition->parts[0]};
      return value->changes("append") && value->parts == TermList{slot_, condition->parts[0]} &&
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
  if (proof.stops->stateful) return std::nullopt;
  const Term* acts =
      outcomes.when([](const Path& path) { return path.wild || !path.writes.empty(); });
  for (const Term* slot : outcomes.written()) {
    const Term* opens =
        outcomes.when([&](const Path& path) { return path.written(slot) != nullptr; });
    if (excluded.contains(slot->variable()) || !terms.equivalent(acts, opens) ||
        (proof.is_wild && count_writes(terms, code, slot->variable()) != 1)) {
      continue;
    }
    proof.updates.clear();
    if (!GateFinder(terms, outcomes, slot).split(opens, {}, proof.updates) ||
        !account_for_risks(terms, outcomes, proof.updates, opens)) {
      continue;
    }
    for (Update& update : proof.updates) {
      if (update.action != Action::kGate) continue;
      update.reads_anything = proof.is_wild;
      if (!proof.is_wild) update.replayed = slots_used(outcomes, slot);
      update.overwritten = outcomes.written();
    }
    proof.checks = checks_of(terms, outcomes, opens);
    return proof;
  }
  return std::nullopt;
}

}  // namespace chunkwise::analysis
