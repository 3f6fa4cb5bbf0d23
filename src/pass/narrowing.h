// Turns a plan's conditions, with their live values, into the keys and blocks that a pass reads.
#pragma once

#include "base/round.h"
#include "cpython/interpreter.h"
#include "plan/plan.h"

namespace chunkwise {

struct Narrowing {
  // Either may be unbound.
  struct Limits {
    ColumnIndex column = 0;
    Value low;
    Value high;
  };

  KeySet keys;
  std::vector<ColumnBounds> bounds;
  std::vector<Limits> limits;  // The same, as values.
};

Narrowing narrow(const Plan& plan, const KeySet& keys, Interpreter& interpreter);

}  // namespace chunkwise
