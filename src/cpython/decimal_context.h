// Decimal arithmetic depends on the thread's context, so a worker takes on its driver's.
#pragma once

#include "program/value.h"

namespace chunkwise {

Value current_decimal_context();
void set_decimal_context(const Value& context);

}  // namespace chunkwise
