// Turns a plan's conditions, with their live values, into the keys and blocks that a pass reads.
#pragma once

#include "base/round.h"
#include "cpython/interpreter.h"
#include "plan/plan.h"

namespace chunkwise {

struct Narrowing {
  KeySet keys;
  std::vector<ColumnBounds> bounds;
};

Narrowing narrow(const Plan& plan, const KeySet& keys, Interpreter& interpreter);

}  // namespace chunkwise
