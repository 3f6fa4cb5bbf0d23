// Rewrites that keep a loop's meaning and leave fewer cases for the rest of the analysis. Each
// expects a simplified body, and says whether it changed anything.
#pragma once

#include <optional>
#include <vector>

#include "analysis/edit.h"
#include "analysis/infer/inference.h"
#include "analysis/loop.h"

namespace chunkwise::analysis {

// Simplifies the loop and applies the rewrites below, while any applies. Those of one list
// are left to the caller.
void normalize(Loop& loop);

// A pure branch or inlined helper that repeats an earlier one gives way to that one's results.
bool reuse_branches(Loop& loop, const Inference& inference);

// A variable that every record writes before it reads becomes a register.
// `own` are those that the body assigns, and no other function uses.
bool promote_privates(Loop& loop, const IndexSet& own);

// Each part of a dict, list or object that is used only at constant keys becomes a variable.
bool split_records(Loop& loop, const Inference& inference);

// A lookup that relies on `except KeyError` gets a membership test.
bool test_before_lookups(Loop& loop, const Inference& inference);

// A defaultdict that is only looked into becomes a constant.
bool freeze_defaultdicts(Loop& loop, const Inference& inference);

// A dict whose values change, but never its keys, is searched and gone through as a constant.
bool freeze_keys(Loop& loop, const Inference& inference);

// A dict that only remembers a pure function of its key is not read.
bool recompute_memos(Loop& loop, const Inference& inference);

// `n or 0` on an int tests for None instead.
bool test_for_none(Loop& loop, const Inference& inference);

// `key in d.keys()` asks the dict itself.
bool skip_key_views(Loop& loop, const Inference& inference);

// The `update` of a Counter or a set becomes a loop over its items.
bool spell_out_updates(Loop& loop, const Inference& inference);

// Code that changes whichever of several containers a branch has chosen is copied into its sides.
bool separate_choices(Loop& loop, const Inference& inference);

// A loop over `enumerate`, `pairwise` or `combinations` of a list, or over the list without its
// first item or zipped with that, goes over the list itself.
bool spell_out_walks(Loop& loop, const Inference& inference);

// A loop over a set that never changes goes over a list of its items, in the driver's order.
void fix_set_orders(Loop& loop);

// CPython has short cuts for one set on both sides of an operator, which show in the result's
// order. Where two copies could be of one held set, equal ones leave the record to the driver.
void stop_at_twin_sets(Loop& loop);

// A list's newest item is appended only when it has stopped changing. Adds to the loop's deferrals,
// which the driver finishes after it has restored the carry.
bool defer_appends(Loop& loop, const Inference& inference, VariableIndex list);
void finish_deferrals(const Loop& loop, Builder& out);

// The length of a list that is only appended to is read from a counter.
bool count_appends(Loop& loop, const Inference& inference, VariableIndex list);

// An instruction that takes a variable's object as its argument at `position`.
struct Use {
  const Instruction* instruction = nullptr;
  size_t position = 0;

  bool is(Op op) const { return instruction->op == op && position == 0; }
  bool calls(std::initializer_list<Operation> methods) const;
  bool tests_membership() const;
  bool takes_length() const;
  // The key of a subscript, a membership test or a method.
  Register key() const { return instruction->arguments[1 - position]; }
};

// None if the variable is rebound, or if not all its uses can be seen.
std::optional<std::vector<Use>> uses_of(const Loop& loop, const Inference& inference,
                                        VariableIndex variable);

// Replaces each use's instruction with what `replace` writes.
void replace_uses(Loop& loop, const std::vector<Use>& uses,
                  const std::function<void(const Use&, Builder&)>& replace);

}  // namespace chunkwise::analysis
