// Other plans of a loop, for a pass that has found its state to be in the wrong place.
#pragma once

#include "plan/plan.h"

namespace chunkwise {

// Which of the state that has no fold the pieces are to carry. The rest is logged.
enum class Carrying : uint8_t {
  kBounded,
  kAll,          // In a relay (pass/relay.h).
  kAllIfSerial,  // Likewise, but the pass is given up if the state forgets or can be forecast.
  kScalars,
};

// Any but kBounded is only for a loop over the job's table that uses no held collection and closes
// no groups.
Plan plan_loop(const LoweredLoop& loop, Carrying carrying);

// Whether all that keeps the plan from being parallel is a carry that cannot be guessed.
bool has_serial_carry(const Plan& plan);

}  // namespace chunkwise
