// `flag ? yes : no`, for a flag of 0 or 1 that cannot be predicted. Inside a loop the compiler
// would make a branch of that, and of any plain arithmetic that it can see through.
#pragma once

#include <concepts>

namespace chunkwise {

template <std::unsigned_integral T>
[[gnu::always_inline]] inline T choose(T flag, T yes, T no) {
  T mask = -flag;
  asm("" : "+r"(mask));  // NOLINT(hicpp-no-assembler): it only hides where the mask comes from.
  return no ^ ((yes ^ no) & mask);
}

}  // namespace chunkwise
