// What a region does to the driver's state, as updates that each have a fold.
#pragma once

#include <optional>
#include <vector>

#include "plan/prove/evaluator.h"
#include "program/operations.h"

namespace chunkwise::analysis {

enum class Action : uint8_t {
  kTouch,   // Reads a slot, which may raise or make a defaultdict insert.
  kCreate,  // Gives a slot its first value, and perhaps others theirs.
  kFill,    // Likewise, for a slot that is None or false.
  kSum,
  kLast,
  kAppend,  // Changes a container without looking at it.
  kSelect,  // Most calls change nothing: min, max, top-k, the first n, flags.
  kGate,    // The region's own code, which does nothing for the calls that the fold drops.
};

// How many calls of a group matter: ceil(`bound`) + `offset`, and `at_least`.
struct Limit {
  const Term* bound = nullptr;    // An invariant, or null for the length of the update's slot.
  const Term* counter = nullptr;  // A variable whose value at entry is taken off.
  int64_t offset = 0;
  int64_t at_least = 1;
  bool by_equality = false;  // Then a size that is already past the bound never meets it.
};

struct Update {
  Action action = Action::kTouch;
  Guard guard;  // On the record.

  // The handler: if the tree `test` is true, each slot gets its value, which is a tree too.
  const Term* test = nullptr;
  TermList slots;
  TermList values;

  Fold fold = Fold::kFirst;
  TermList more_keys;  // Groups go by the keys of the first slot, and by these.
  TermList operands;   // kSum: the addends. kBest: the score.
  std::optional<Limit> limit;
  bool greatest = true;
  bool later_wins = false;
  bool keep_displaced = false;
  bool subtracts = false;
  bool checks_ties = false;  // A heap whose layout would decide between equal entries.

  bool is_sole = false;  // No other update may so much as create its slots.
  // kCreate and kFill: the region's other updates of its slots are made only after it.
  bool comes_first = false;
  bool counts = false;  // kFill: its first slot is a count, which the region's sum raises from 0.
  // kGate: whether it is a test of membership, and the other slots that the code uses.
  bool only_creates = false;
  TermList replayed;
  TermList overwritten;         // Those of them that it writes.
  bool reads_anything = false;  // Of its first slot's variable.

  bool appends_one() const {
    return action == Action::kAppend && values[0]->changes({Operation::kAppend}) &&
           values[0]->parts[0] == slots[0];
  }
};

// A record-dependent term that a piece must evaluate if the tree `when` is true, to see it raise.
struct Check {
  const Term* when = nullptr;
  const Term* term = nullptr;
};

struct Proof {
  std::vector<Update> updates;  // In order.
  std::vector<Check> checks;
  TermList replaced;  // Slots that get a new object, though the updates change the old one.
  const Term* stops = nullptr;  // A tree.
  bool is_wild = false;         // A gate whose code could not be followed.
};

// Updates whose handlers, run in order, do exactly what the region does, or else raise.
std::optional<Proof> prove_updates(Terms& terms, const RegionCode& code, const Outcomes& outcomes);

// A test on one slot, outside of `excluded`, without which the region does nothing.
std::optional<Proof> prove_gate(Terms& terms, const RegionCode& code, const Outcomes& outcomes,
                                const IndexSet& excluded);

}  // namespace chunkwise::analysis
