// Changes to a copy of a piece program that make its native code quicker. None can be seen from
// outside a kernel, so the other engine and the driver keep the program as it was.
#pragma once

#include <set>

#include "machine/abi.h"

namespace chunkwise::codegen {

// A program whose filter finds the rows that a sliding window needs. It is never run.
struct Scout {
  Program program;
  ScoutPlan plan;
};

struct RewrittenProgram {
  Program program;
  // They catch up on what the body has put off, and run before a kernel returns.
  std::vector<FunctionIndex> settlers;
  std::optional<Scout> scout;
  std::map<VariableIndex, PartsPlan> parts;
};

// All but those that only the driver calls, to which nothing in the program refers.
std::set<FunctionIndex> functions_of_pieces(const Program& program);

// The parts of a small object, dict or list in the carry become variables. See parts.cpp.
void take_carry_apart(RewrittenProgram& rewritten);

// An empty container that one branch alone uses, as with `setdefault(key, [])`, is made there.
void delay_empty_containers(Function& function);

// Trims a sliding window only as far as its one test needs. See windows.cpp.
void trim_windows_lazily(RewrittenProgram& rewritten);

inline RewrittenProgram rewrite(const Program& program) {
  RewrittenProgram rewritten{program};
  for (Function& function : rewritten.program.functions)
    delay_empty_containers(function);
  take_carry_apart(rewritten);
  trim_windows_lazily(rewritten);
  return rewritten;
}

}  // namespace chunkwise::codegen
