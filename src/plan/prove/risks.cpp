#include "plan/prove/risks.h"

#include <algorithm>

namespace chunkwise::analysis {
namespace {

// Whether evaluating the term, which is not a tree, evaluates `risk`.
bool evaluates(const Term* term, const Term* risk) {
  if (term == risk) return true;
  if (term->form == Form::kHas) {
    const Term* parent = term->parts[0]->parent();
    return parent != nullptr && evaluates(parent, risk);
  }
  return std::ranges::any_of(term->parts, [&](const Term* part) { return evaluates(part, risk); });
}

// `then` says the same of each leaf.
const Term* when_evaluated(Terms& terms, const Term* tree, const Term* risk,
                           const std::function<const Term*(const Term*)>& then) {
  if (tree->form != Form::kChoice) return then(tree);
  if (evaluates(tree->parts[0], risk)) return terms.boolean(true);
  const Term* condition = tree->parts[0];
  const Term* if_true =
      terms.assume(when_evaluated(terms, tree->parts[1], risk, then), condition, true);
  return terms.choice(
      condition, if_true,
      terms.assume(when_evaluated(terms, tree->parts[2], risk, then), condition, false));
}

const Term* when_evaluated(Terms& terms, const Update& update, const Term* risk) {
  const Term* by_writes = terms.boolean(false);
  for (size_t i = 0; i < update.values.size(); ++i) {
    const Term* slot = update.slots[i];
    by_writes = terms.either(
        by_writes, when_evaluated(terms, update.values[i], risk, [&](const Term* leaf) {
          const bool navigates = slot->parent() != nullptr && evaluates(slot->parent(), risk);
          return terms.boolean(leaf != slot && (navigates || evaluates(leaf, risk)));
        }));
  }
  if (update.action == Action::kTouch) by_writes = terms.boolean(evaluates(update.slots[0], risk));
  const Term* by_handler = when_evaluated(terms, update.test, risk, [&](const Term* leaf) {
    return leaf == terms.boolean(true) ? by_writes : leaf;
  });
  return terms.map(terms.tree_of(update.guard), [&](const Term* leaf) {
    return leaf == terms.boolean(true) ? by_handler : leaf;
  });
}

const Term* when_unseen(Terms& terms, const Outcomes& outcomes, const Term* risk,
                        const Term* ignored) {
  const Term* when = outcomes.when_risked(risk);
  return ignored == nullptr ? when : terms.and_not(when, ignored);
}

}  // namespace

bool account_for_risks(Terms& terms, const Outcomes& outcomes, std::vector<Update>& updates,
                       const Term* ignored) {
  const auto is_creation = [](const Update& update) {
    return update.action == Action::kCreate || update.action == Action::kFill;
  };
  auto position = std::ranges::find_if_not(updates, is_creation) - updates.begin();
  for (const Term* risk : outcomes.risks()) {
    if (!risk->stateful) continue;
    const Term* unseen = when_unseen(terms, outcomes, risk, ignored);
    for (const Update& update : updates) {
      if (unseen == terms.boolean(false)) break;
      unseen = terms.and_not(unseen, when_evaluated(terms, update, risk));
    }
    if (unseen == terms.boolean(false)) continue;
    const Term* when = outcomes.when_risked(risk);
    if (!risk->is_slot() || when->stateful) return false;
    for_each_case(when, [&](const Guard& guard, const Term* leaf) {
      if (leaf != terms.boolean(true)) return;
      updates.insert(updates.begin() + position++,
                     Update{.guard = guard, .test = terms.boolean(true), .slots = {risk}});
    });
  }
  return true;
}

std::vector<Check> checks_of(Terms& terms, const Outcomes& outcomes, const Term* ignored) {
  std::vector<Check> checks;
  for (const Term* risk : outcomes.risks()) {
    if (risk->stateful) continue;
    const Term* when = terms.in_any_state(when_unseen(terms, outcomes, risk, ignored));
    if (when != terms.boolean(false)) checks.push_back({when, risk});
  }
  return checks;
}

}  // namespace chunkwise::analysis
