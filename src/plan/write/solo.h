// A loop that cannot be split, as one turn of a program that the driver runs in native code. It
// works on copies of all that the loop uses, so one that does not finish has changed nothing.
#pragma once

#include <variant>

#include "plan/plan.h"

namespace chunkwise {

struct SoloPlan {
  // It has no sinks. Its carry afterwards is unbound but for the variables in `results`.
  Program program;
  std::vector<Value> values;  // By variable, except the held ones:
  std::map<VariableIndex, HeldCopy> copies;

  struct Result {
    // Its object must take the new contents. It is then unbound only if it has not changed.
    bool in_place = false;
  };
  std::map<VariableIndex, Result> results;
  std::vector<VariableIndex> changes_elements;  // Of these held variables.
};

// The body of `loop` is a whole statement, and reads no record. Otherwise says why there is none.
std::variant<SoloPlan, std::string> plan_solo(const LoweredLoop& loop);

}  // namespace chunkwise
