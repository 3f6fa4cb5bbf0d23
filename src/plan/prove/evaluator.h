// Symbolic evaluation of a region: every way through it, and what each leaves in the driver's
// state.
#pragma once

#include <map>
#include <span>

#include "analysis/term.h"

namespace chunkwise::analysis {

// Registers that refer to containers in the driver's state, and those containers' slots.
using References = std::map<Register, const Term*>;

// Statements that run one after another. A jump out of them goes to their end.
struct RegionCode {
  std::vector<const Instruction*> statements;
  References references;  // At its start.
  IndexSet driver_variables;
  IndexSet tainted_registers;
};

struct Path {
  const Term* written(const Term* slot) const;  // Null if it is not.

  Guard decisions;
  std::vector<std::pair<const Term*, const Term*>> writes;  // Each slot and its last value.
  TermList accessed;                                        // Slots.
  TermList created;                                         // The slots that may be new, in order.
  TermList risks;         // The terms whose evaluation may raise, or insert in a defaultdict.
  References references;  // At its end.
  bool stops = false;     // It raises, or leaves the loop.
  bool wild = false;      // It could not be followed to its end.
  bool is_rough = false;  // Some values are unknown.
  bool may_raise_unseen = false;
};

// What is taken to be so at the region's start.
struct Premises {
  Guard assumed;
  // If the tree `when` is true, these slots hold these trees.
  const Term* when = nullptr;
  std::vector<std::pair<const Term*, const Term*>> preset;
};

class Outcomes {
 public:
  Outcomes(Terms& terms, const RegionCode& code, const Premises& premises = {});

  const std::vector<Path>& paths() const { return paths_; }
  bool any_wild() const;
  bool is_exact() const;

  // A tree over the paths' decisions.
  const Term* tree(const std::function<const Term*(const Path&)>& leaf) const;
  const Term* when(const std::function<bool(const Path&)>& holds) const;
  // What the slot holds afterwards; the slot itself where it is not written.
  const Term* value_of(const Term* slot) const;
  const Term* when_risked(const Term* risk) const;

  // Over all paths, in order of appearance.
  TermList written() const;
  TermList risks() const;

 private:
  const Term* subtree(std::span<const Path> paths, size_t depth,
                      const std::function<const Term*(const Path&)>& leaf) const;

  Terms* terms_;
  std::vector<Path> paths_;
};

inline bool includes(const TermList& terms, const Term* term) {
  return std::ranges::find(terms, term) != terms.end();
}

inline void add_once(TermList& terms, const Term* term) {
  if (!includes(terms, term)) terms.push_back(term);
}

}  // namespace chunkwise::analysis
