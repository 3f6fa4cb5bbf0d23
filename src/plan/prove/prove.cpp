// Splits a region into updates: first the creation of entries, then a fold for each group of slots.
#include <algorithm>

#include "analysis/infer/inferrer.h"
#include "plan/prove/folds.h"
#include "plan/prove/risks.h"
#include "plan/prove/walker.h"

namespace chunkwise::analysis {
namespace {

bool mentions(const Term* term, const Term* slot) {
  if (term->is_slot()) return term->is_within(slot);
  return std::ranges::any_of(term->parts, [&](const Term* part) { return mentions(part, slot); });
}

bool are_nested(const TermList& slots) {
  return std::ranges::any_of(slots, [&](const Term* slot) {
    return std::ranges::any_of(
        slots, [&](const Term* other) { return other != slot && other->is_within(slot); });
  });
}

// The slots that the parts of a literal would have, if it were in `slot`.
TermList slots_in(Terms& terms, const Term* slot, const Term* literal) {
  TermList slots;
  for (size_t i = 0; i < literal->parts.size(); ++i) {
    if (literal->is(Op::kMakeTuple) || literal->is(Op::kMakeList)) {
      slots.push_back(terms.item(slot, terms.integer(static_cast<int64_t>(i))));
    } else if (literal->is(Op::kMakeObject)) {
      slots.push_back(terms.attribute(slot, literal->code.keywords[i]));
    } else if (literal->is(Op::kMakeDict) && i % 2 == 0) {
      slots.push_back(terms.item(slot, literal->parts[i]));
    }
  }
  return slots;
}

// Whether the object is of the literal's kind, and always has just these slots, in this order.
bool has_only(const Object& object, const Term* literal, const TermList& slots) {
  const Kind kind = literal->is(Op::kMakeTuple)  ? Kind::kTuple
                    : literal->is(Op::kMakeList) ? Kind::kList
                    : literal->is(Op::kMakeDict) ? Kind::kDict
                                                 : Kind::kObject;
  const auto is_part = [&](const Object::Part& part, const Term* slot) {
    return part.from_birth && part.key == (kind == Kind::kObject ? Value::str(slot->code.name)
                                                                 : slot->parts[1]->code.constant);
  };
  return object.kind == kind && !object.shifts && !object.loses_items && object.rest.empty() &&
         (kind != Kind::kObject || object.index == literal->code.index) &&
         std::ranges::equal(object.parts, slots, is_part);
}

class Prover {
 public:
  Prover(Terms& terms, const RegionCode& code, const Outcomes& outcomes)
      : terms_(terms), code_(code), outcomes_(outcomes), all_(outcomes) {}

  std::optional<Proof> run() {
    proof_.stops = outcomes_.when(&Path::stops);
    if (!outcomes_.is_exact() || proof_.stops->stateful) return std::nullopt;
    while (true) {
      std::vector<Update> updates = proof_.updates;
      if (recognise(outcomes_.written(), updates) &&
          account_for_risks(terms_, outcomes_, updates)) {
        proof_.updates = std::move(updates);
        break;
      }
      const auto vacancy = first_vacancy();
      if (!vacancy) return std::nullopt;
      extract_creation(*vacancy);
    }
    proof_.checks = checks_of(terms_, all_);
    if (!keeps_creation_order()) return std::nullopt;
    return std::move(proof_);
  }

 private:
  bool recognise(TermList slots, std::vector<Update>& updates) {
    if (are_nested(slots)) return false;
    while (!slots.empty()) {
      TermList group = {slots.front()};
      TermList trees;
      // Slots that read one another change together.
      for (size_t i = 0; i < group.size(); ++i) {
        trees.push_back(outcomes_.value_of(group[i]));
        for (const Term* other : slots) {
          if (mentions(trees[i], other) || mentions(outcomes_.value_of(other), group[i])) {
            add_once(group, other);
          }
        }
      }
      TermList ordered;
      std::ranges::copy_if(slots, std::back_inserter(ordered),
                           [&](auto* s) { return includes(group, s); });
      std::erase_if(slots, [&](const Term* slot) { return includes(group, slot); });
      std::ranges::transform(ordered, trees.begin(),
                             [&](auto* s) { return outcomes_.value_of(s); });

      const size_t count = updates.size();
      if (Recogniser(terms_, assumed_).recognise(ordered, trees, updates) &&
          std::all_of(updates.begin() + static_cast<ptrdiff_t>(count), updates.end(),
                      [&](const Update& update) { return creates_in_time(update); })) {
        continue;
      }
      updates.resize(count);
      const TermList parts = ordered.size() == 1 ? parts_of(ordered[0], trees[0]) : TermList{};
      if (parts.empty() || !recognise(parts, updates)) return false;
    }
    return true;
  }

  // An attribute that starts as its class's default is created by the first call that writes it. A
  // fold that looks at the value before it writes may drop or move that call.
  bool creates_in_time(const Update& update) const {
    return update.fold == Fold::kSum || update.fold == Fold::kLast || update.fold == Fold::kAll ||
           std::ranges::none_of(update.slots,
                                [&](const Term* slot) { return may_be_default(terms_, slot); });
  }

  // A tuple, list or record that is rebuilt from its own parts is as good as one changed in place.
  TermList parts_of(const Term* slot, const Term* tree) {
    TermList parts;
    bool fits = (slot->type.kinds & ~kNone) == 0;
    bool reads_itself = false;
    for_each_case(tree, [&](const Guard&, const Term* leaf) {
      if (leaf == slot) return;
      parts = slots_in(terms_, slot, leaf);
      reads_itself |= leaf->stateful;
      fits &= !parts.empty() && std::ranges::all_of(slot->type.objects, [&](uint32_t id) {
        return has_only(terms_.heap()[id], leaf, parts);
      });
    });
    const bool is_mutable = std::ranges::any_of(
        slot->type.objects, [&](uint32_t id) { return terms_.heap()[id].is_mutable; });
    if (!fits || !reads_itself || may_be_shared(slot) ||
        (is_mutable && terms_.loop().facts[slot->variable()].elements_escape &&
         (terms_.is_held(slot) || !terms_.entry_values(slot).empty()))) {
      return {};
    }
    proof_.replaced.push_back(slot);
    return parts;
  }

  // Whether another variable may have the slot's object too, as one that entries start from has.
  bool may_be_shared(const Term* slot) const {
    const std::vector<IndexSet>& reach = terms_.inference().reach;
    return std::ranges::any_of(slot->type.objects, [&](uint32_t id) {
      bool is_shared = false;
      for (VariableIndex other = 0; other < reach.size(); ++other) {
        is_shared |= other != slot->variable() && reach[other].contains(id);
      }
      return is_shared && terms_.heap()[id].is_mutable;
    });
  }

  std::optional<Vacancy> first_vacancy() const {
    for (size_t depth = 0;; ++depth) {
      bool deeper = false;
      for (const Path& path : outcomes_.paths()) {
        if (depth >= path.decisions.size()) continue;
        deeper = true;
        const auto vacancy = Vacancy::of(path.decisions[depth].first);
        if (vacancy && !includes(kept_whole_, vacancy->condition)) return vacancy;
      }
      if (!deeper) return std::nullopt;
    }
  }

  // Guesses the value that a new entry starts from, and checks that the region does the same to a
  // vacant slot as to one that has just been given that value.
  void extract_creation(const Vacancy& vacancy) {
    Premises vacant{.assumed = assumed_};
    Premises filled = vacant;
    vacant.assumed.emplace_back(vacancy.condition, vacancy.vacant_when);
    filled.assumed.emplace_back(vacancy.condition, !vacancy.vacant_when);
    const Outcomes first(terms_, code_, vacant);
    Outcomes later(terms_, code_, filled);
    const Term* when =
        first.when([&](const Path& path) { return path.written(vacancy.slot) != nullptr; });
    const bool counts =
        !vacancy.is_absence() && !vacancy.is_none() && only_counts(vacancy.slot, first, later);

    for (const bool prefers_default : {true, false}) {
      if (!first.is_exact() || !later.is_exact() || when->stateful) break;
      Premises preset = filled;
      preset.when = when;
      if (!guess(vacancy, counts, first, later, prefers_default, preset) ||
          !are_same(first, Outcomes(terms_, code_, preset))) {
        continue;
      }
      add_creation(vacancy, preset, counts, comes_first(preset, later));
      assumed_ = filled.assumed;
      outcomes_ = std::move(later);
      return;
    }
    // A fold may yet account for this test, once the others are out of its way.
    kept_whole_.push_back(vacancy.condition);
  }

  // Whether the slot is a count, which the region raises alike whether or not it was 0.
  bool only_counts(const Term* slot, const Outcomes& first, const Outcomes& later) {
    bool holds =
        slot->type.only(kInts) && terms_.equivalent(first.value_of(slot), later.value_of(slot));
    for_each_case(first.value_of(slot), [&](const Guard&, const Term* leaf) {
      const auto addends = addends_of(leaf, slot);
      holds &= addends && std::ranges::all_of(*addends, [&](const Addend& addend) {
                 return addend.term == terms_.integer(1) && !addend.negated;
               });
    });
    return holds;
  }

  // Whether the region changes the slots only for records that get as far as creating them.
  bool comes_first(const Premises& preset, const Outcomes& later) {
    const Term* changes = later.when([&](const Path& path) {
      return std::ranges::any_of(path.writes, [&](const auto& write) {
        return std::ranges::any_of(
            preset.preset, [&](const auto& set) { return write.first->is_within(set.first); });
      });
    });
    return terms_.and_not(changes, preset.when) == terms_.boolean(false);
  }

  bool guess(const Vacancy& vacancy, bool counts, const Outcomes& first, const Outcomes& later,
             bool prefers_default, Premises& preset) {
    TermList slots = counts ? TermList{} : TermList{vacancy.slot};
    for (const Term* slot : first.written()) {
      if (!terms_.equivalent(first.value_of(slot), later.value_of(slot))) add_once(slots, slot);
    }
    if (are_nested(slots)) return false;
    for (const Term* slot : slots) {
      const bool is_beside = slot->parent() == nullptr || slot->parent()->form == Form::kRoot ||
                             vacancy.slot->is_within(slot->parent());
      const Term* start =
          terms_.map(preset.when, [&](const Term*) { return first.value_of(slot); });
      start = prune(unwind(start, slot, later, prefers_default), slot);
      if (!is_beside || start->stateful ||
          !std::ranges::is_permutation(slot->keys(), vacancy.slot->keys())) {
        return false;
      }
      preset.preset.emplace_back(slot, start);
    }
    return counts || vacancy.is_ended_by(terms_, preset.preset[0].second);
  }

  // Drops the cases in which the slot is not written.
  const Term* prune(const Term* tree, const Term* slot) {
    if (tree->form != Form::kChoice) return tree;
    const Term* then = prune(tree->parts[1], slot);
    const Term* otherwise = prune(tree->parts[2], slot);
    return then == slot        ? otherwise
           : otherwise == slot ? then
                               : terms_.choice(tree->parts[0], then, otherwise);
  }

  // What the slot may have held, if one ordinary update left `value` in it. Only a guess.
  const Term* unwind(const Term* value, const Term* slot, const Outcomes& later,
                     bool prefers_default, const Guard& guard = {}) {
    const Term* step = later.value_of(slot);
    for (const auto& [condition, truth] : guard) {
      step = terms_.assume(step, condition, truth);
    }
    const Term* condition = value->form == Form::kChoice ? value->parts[0] : nullptr;
    if (condition == nullptr && step->form == Form::kChoice && !step->parts[0]->stateful) {
      condition = step->parts[0];
    }
    if (condition != nullptr) {
      const auto side = [&](bool truth) {
        Guard narrower = guard;
        narrower.emplace_back(condition, truth);
        return unwind(terms_.assume(value, condition, truth), slot, later, prefers_default,
                      narrower);
      };
      const Term* then = side(true);
      const Term* otherwise = side(false);
      // The comparison of a score with its default is no condition on what the default is.
      const bool is_contest = prefers_default && condition->is(Op::kCompare) &&
                              condition->code.name.has(kOrders) && !ever_decides(later, condition);
      if (is_contest && weight(then) != weight(otherwise)) {
        return weight(then) < weight(otherwise) ? then : otherwise;
      }
      return terms_.choice(condition, then, otherwise);
    }
    if (value == slot) return value;
    if (step->is(Op::kBinary) && value->is(Op::kBinary) &&
        (!slot->type.objects.empty() || step->code.name.has(kBitwise)))
      return value->parts[0];
    if (const auto addends = addends_of(step, slot)) {
      if (!addends->empty()) return unwind_sum(value, *addends);
    }
    if (prefers_default && step->form == Form::kChoice && value->is(Op::kCallLibrary) &&
        among(value->code.name, {Operation::kMin, Operation::kMax})) {
      const auto fixed = std::ranges::find_if(value->parts, &Term::invariant);
      if (fixed != value->parts.end()) return *fixed;
    }
    return unwind_literal(value, slot, step, later, prefers_default, guard);
  }

  const Term* unwind_literal(const Term* value, const Term* slot, const Term* step,
                             const Outcomes& later, bool prefers_default, const Guard& guard) {
    if (value->form != Form::kOperation) return value;
    const auto is_used = [&](const Term* part) {
      return std::ranges::any_of(later.paths(), [&](const Path& path) {
        return std::ranges::count(path.decisions, terms_.has(part), &Guard::value_type::first) != 0;
      });
    };
    bool grows = false;
    bool is_replaced = step != slot;
    for_each_case(step, [&](const Guard&, const Term* leaf) {
      grows |= leaf->form == Form::kChanged;
      is_replaced &= leaf == slot || !leaf->stateful;
    });
    const Op op = value->code.op;
    const size_t stride = op == Op::kMakeDict ? 2 : 1;
    if (op < Op::kMakeTuple || op > Op::kMakeObject || op == Op::kMakeSlice) return value;
    if (is_replaced) return value;
    TermList parts;
    for (size_t i = 0; i < value->parts.size(); i += stride) {
      const bool by_key = op == Op::kMakeDict || op == Op::kMakeSet;
      const Term* part = op == Op::kMakeObject
                             ? terms_.attribute(slot, value->code.keywords[i])
                             : terms_.item(slot, by_key ? value->parts[i]
                                                        : terms_.integer(static_cast<int64_t>(i)));
      if ((by_key && is_used(part)) || (grows && i + 1 == value->parts.size())) continue;
      if (op == Op::kMakeDict) parts.push_back(value->parts[i]);
      const Term* item = value->parts[i + stride - 1];
      parts.push_back(op == Op::kMakeSet ? item
                                         : unwind(item, part, later, prefers_default, guard));
    }
    const Term* literal = terms_.make(Form::kOperation, value->code, parts);
    literal->type.merge(value->type);
    return literal;
  }

  const Term* unwind_sum(const Term* value, std::vector<Addend> addends) {
    for (; !addends.empty(); addends.pop_back()) {
      const auto [addend, negated] = addends.back();
      if (value->is_integer() && addend->is_integer()) {
        value = terms_.operation({.op = Op::kBinary, .name = negated ? "+" : "-"}, {value, addend});
      } else if (value->is(Op::kBinary) && includes(value->parts, addend)) {
        value = value->parts[value->parts[1] == addend ? 0 : 1];
      } else if (value == addend) {
        value = addend->type.only(kInts) ? terms_.integer(0) : terms_.constant(Value::real(-0.0));
      }
    }
    return value;
  }

  static bool ever_decides(const Outcomes& outcomes, const Term* condition) {
    return std::ranges::any_of(outcomes.paths(), [&](const Path& path) {
      return std::ranges::count(path.decisions, condition, &Guard::value_type::first) != 0;
    });
  }

  // How much of the term varies with the record.
  static size_t weight(const Term* term) {
    size_t total = term->invariant ? 0 : 1;
    for (const Term* part : term->parts) {
      total += weight(part);
    }
    return total;
  }

  bool are_same(const Outcomes& left, const Outcomes& right) {
    if (!right.is_exact() ||
        !terms_.equivalent(left.when(&Path::stops), right.when(&Path::stops))) {
      return false;
    }
    for (const TermList& slots : {left.written(), right.written()}) {
      for (const Term* slot : slots) {
        if (!terms_.equivalent(left.value_of(slot), right.value_of(slot))) return false;
      }
    }
    // The handlers may raise where the region would not, but never the other way round.
    return std::ranges::all_of(left.risks(), [&](const Term* risk) {
      return !risk->stateful || terms_.and_not(left.when_risked(risk), right.when_risked(risk)) ==
                                    terms_.boolean(false);
    });
  }

  void add_creation(const Vacancy& vacancy, const Premises& preset, bool counts, bool is_first) {
    const Term* test = terms_.tree_of({{vacancy.condition, vacancy.vacant_when}});
    for_each_case(preset.when, [&](const Guard& guard, const Term* leaf) {
      if (leaf != terms_.boolean(true)) return;
      Update update{.action = vacancy.is_absence() ? Action::kCreate : Action::kFill,
                    .guard = guard,
                    .test = test,
                    .comes_first = is_first,
                    .counts = counts};
      if (counts) update.slots = update.values = {vacancy.slot};
      for (auto [slot, start] : preset.preset) {
        for (const auto& [condition, truth] : guard) {
          start = terms_.assume(start, condition, truth);
        }
        update.slots.push_back(slot);
        update.values.push_back(start);
      }
      proof_.updates.push_back(std::move(update));
    });
  }

  // Entries of one dict must be created in the region's order.
  bool keeps_creation_order() const {
    const auto position = [&](const Term* slot) {
      size_t at = 0;
      for (const Update& update : proof_.updates) {
        for (const Term* written : update.slots) {
          if (written->is_within(slot)) return at;
          ++at;
        }
      }
      return at;
    };
    return std::ranges::all_of(all_.paths(), [&](const Path& path) {
      for (size_t i = 0; i < path.created.size(); ++i) {
        for (size_t j = 0; j < i; ++j) {
          const Term* parent = path.created[i]->parent();
          if (parent != nullptr && parent == path.created[j]->parent() &&
              position(path.created[i]) < position(path.created[j])) {
            return false;
          }
        }
      }
      return true;
    });
  }

  Terms& terms_;
  const RegionCode& code_;
  Outcomes outcomes_;  // With what is assumed so far.
  const Outcomes& all_;
  Guard assumed_;
  TermList kept_whole_;
  Proof proof_;
};

}  // namespace

std::optional<Proof> prove_updates(Terms& terms, const RegionCode& code, const Outcomes& outcomes) {
  return Prover(terms, code, outcomes).run();
}

}  // namespace chunkwise::analysis
