// Small state that never forgets its start is cheaper to move than the records that change it. So
// it is *relayed*: the pieces run one after another, and each hands the carry to the next.
// docs/internals/in-order.md compares that with the other ways.
#pragma once

#include "pass/rounds.h"

namespace chunkwise {

// For the first piece of a relay.
Leg first_leg();

// Whether a pilot finds a guess of the carry to be useless. Throws CarryGrew.
bool needs_relay(const Rounds& rounds, Knowledge& known);

}  // namespace chunkwise
