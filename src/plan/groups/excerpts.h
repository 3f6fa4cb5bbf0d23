// Loops that are cut out of a finished piece program, to be planned afresh for one hot key. There
// the program's carry is ordinary state, which may be regrouped or held like any other.
//
// An excerpt has no sinks. It appends each call to a *list of calls*, which is a variable after the
// program's own; sinks that may change the same variable share one. Pure.
#pragma once

#include "analysis/liveness.h"
#include "plan/plan.h"

namespace chunkwise {

class Excerpts {
 public:
  explicit Excerpts(const Plan& plan, const Program& program);

  // False if some function would see another carry in the driver than in a piece.
  bool is_possible() const { return is_possible_; }

  // The program's variables, and then the lists of calls.
  size_t variable_count() const { return base_.variables.size(); }
  VariableIndex first_list() const { return program_.variables.size(); }

  // The carried variables that the program's closing or its finish reads.
  analysis::IndexSet read_at_end() const;

  // For the rest of the records of `key`. See analysis::body_within_key.
  Program within_key(const Value& key, std::span<const Value> values) const;

  // A kForEach of `function`, as a loop over a held collection. It stops where it would be left.
  struct Turn {
    Program program;
    std::vector<Register> registers;  // Those that have become variables, after all others.
    analysis::IndexSet read_later;    // Of those.
  };
  // Each item is the one of the source's `fields` (see LoweredLoop::source), or their tuple.
  Turn turn_of(const Function& function, const Instruction& loop,
               std::span<const uint32_t> fields) const;

  // A sink would have copied a call's arguments, and a list does not. So an excerpt may run only if
  // it changes none of them afterwards.
  bool arguments_are_final(const LoweredLoop& excerpt) const;

  // An item of a list of calls has its sink first, and that one's arguments from this position on.
  size_t first_argument(SinkIndex sink) const { return places_[sink].first_argument; }

  // Reads a held list of calls, and makes them to the program's own sinks.
  Program replay_of(VariableIndex list, const HeldShape& held) const;

 private:
  struct Place {
    VariableIndex list = 0;
    size_t first_argument = 1;
  };

  void share_out_sinks();
  Program with_body(Function body) const;

  const Program& program_;
  Program base_;
  std::vector<Place> places_;               // By sink.
  std::map<VariableIndex, size_t> widths_;  // Of each list's items.
  bool is_possible_ = true;
};

}  // namespace chunkwise
