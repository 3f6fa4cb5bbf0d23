// Recognises folds in the trees that say what some slots hold after a region.
// docs/internals/splitting.md has the argument for each.
#pragma once

#include "plan/prove/update.h"
#include "program/operations.h"

namespace chunkwise::analysis {

// A condition that says a slot has no value yet: it is absent, None, false or 0.
struct Vacancy {
  const Term* condition = nullptr;
  const Term* slot = nullptr;
  bool vacant_when = false;

  static std::optional<Vacancy> of(const Term* condition);
  bool is_absence() const { return condition->form == Form::kHas; }
  bool is_none() const { return condition->is(Op::kCompare, Operation::kIs); }
  // Whether no case of the tree leaves the slot vacant.
  bool is_ended_by(const Terms& terms, const Term* tree) const;
};

// `slot` plus or minus each of some record-dependent terms in turn.
struct Addend {
  const Term* term = nullptr;
  bool negated = false;
};
std::optional<std::vector<Addend>> addends_of(const Term* value, const Term* slot);

// The entry that `value` adds to `list` by one of the `calls`, or null.
const Term* pushed(const Term* value, const Term* list,
                   std::initializer_list<Operation> calls = {Operation::kHeapPush});

class Recogniser {
 public:
  // `assumed` says which slots are known to be there.
  Recogniser(Terms& terms, const Guard& assumed) : terms_(terms), assumed_(assumed) {}

  // Appends an update for each case of the record in which the slots change.
  bool recognise(const TermList& slots, const TermList& trees, std::vector<Update>& updates);

  // Each of these fills in an update whose `test`, `slots` and `values` are set.
  bool is_best(Update& update);
  bool is_first_few(Update& update);

  // The first condition on the record by which to split the tree into cases; null if none.
  static const Term* record_condition(const Term* tree);

 private:
  // `size` + `offset` < `bound`, if the condition's truth is `room_when`.
  struct Room {
    Limit limit;
    bool room_when = true;
  };
  // The condition is true if `score` beats `held`.
  struct Contest {
    const Term* score = nullptr;
    const Term* held = nullptr;
    bool greatest = true;
    bool later_wins = false;
  };

  bool split(const TermList& slots, const TermList& trees, const Guard& guard,
             std::vector<Update>& updates);
  bool match(Update& update);
  bool is_sum(Update& update);
  bool split_parity(Update update, std::vector<Update>& updates);
  bool is_append(Update& update);
  bool is_flag(Update& update);
  bool factor_test(Update& update);

  // best.cpp
  bool is_heap(Update& update);
  bool is_heap_turnover(Update& update, const Term* tree, const Term* entry);

  bool holds_heaps(const Term* slot, Limit& limit) const;
  std::optional<Room> room_in(const Term* condition, const Term* slot) const;
  std::optional<Contest> contest_in(const Term* tree, const Term* kept) const;
  void settle_creation(Update& update) const;

  // sorted_top.cpp
  bool is_sorted_top(Update& update);

  Terms& terms_;
  const Guard& assumed_;
};

}  // namespace chunkwise::analysis
