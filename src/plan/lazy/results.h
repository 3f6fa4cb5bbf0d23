// Whether some of the collections that a loop fills could be computed later, from copies of the
// values that its variables had at its entry. docs/internals/lazy-collections.md has the argument.
#pragma once

#include <optional>
#include <vector>

#include "analysis/loop.h"

namespace chunkwise {

// A dict, set or list that starts empty, and shares nothing with any other variable.
struct LazyResult {
  VariableIndex variable = 0;
  HeldShape shape;              // It has no rows. Its format boxes keys and values.
  bool is_mutable = false;      // One of its values or items may be.
  bool at_leading_key = false;  // It is used at that key alone,
  bool has_tuple_keys = false;  // or at tuples that hold it.
  bool is_filter = false;       // It is a list, to which only the turn's own record is appended.

  bool is_list() const { return shape.empty.kind() == Kind::kList; }
  bool is_set() const { return shape.empty.kind() == Kind::kSet; }
};

struct LoopResults {
  std::vector<LazyResult> lazy;
  analysis::IndexSet written;  // All the variables that the loop changes.
  bool has_others = false;     // Later code may see more of its work than the lazy results.
  bool always_finishes = false;
  bool is_separable =
      false;  // Each entry depends only on the records with its key as their leading one.

  analysis::IndexSet variables() const;
  // Whether all their entries are complete when a leading key ends.
  bool end_with_leading_keys() const;
};

// For code that pieces cannot run, which the driver would run in the loop's turn.
bool stops_for_code(const Program& program);

// None unless all of `variables` can be lazy.
std::optional<LoopResults> find_results(const LoweredLoop& loop,
                                        const analysis::IndexSet& variables);

namespace analysis {

struct Inference;

// Whether one mutable object may be in two places inside these variables.
bool has_repeats(const Loop& loop, const Inference& inference, const IndexSet& variables);

// The same loop, in a form in which the uses of its variables show. It may have more constants.
Loop simplified(const LoweredLoop& lowered);
// `lowered`, with the program and variables of `loop`, which `simplified` made from it.
LoweredLoop with_program_of(Loop loop, LoweredLoop lowered);

}  // namespace analysis
}  // namespace chunkwise
