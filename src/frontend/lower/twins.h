// Plain twins of the packages' values that a loop only compares with, searches, looks into or goes
// through, such as a `pd.Timestamp` bound or a series of rates. A step gets one if the inference
// shows the classes of its other operands, and cpython/package_support/twins.py knows that the
// twin then gives the same, with the same types. The loop can then be native code.
#pragma once

#include "frontend/lower/lower.h"

namespace chunkwise {

// Only for a loop that is lowered again whenever the driver has run any of its code.
void use_plain_twins(LiveLoop& loop);

}  // namespace chunkwise
