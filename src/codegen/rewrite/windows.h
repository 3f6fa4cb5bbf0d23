// A sliding window that is only counted, as windows.cpp finds it.
#pragma once

#include <map>

#include "codegen/rewrite/rewrite.h"

namespace chunkwise::codegen {

struct SlidingWindow {
  size_t append = 0;  // Places in their block.
  size_t loop = 0;
  size_t test = 0;
  VariableIndex variable = 0;
  Register deque = 0;
  Register time = 0;
  Register is_old = 0;                    // The loop's condition.
  std::map<Register, Instruction> steps;  // All that it is computed from.
  Instruction limit;
  std::string relation;  // Of the length to the limit.

  // Adds the loop's condition to `out`, for another item and time.
  Register write_is_old(Function& function, Block& out, Register item, Register time) const;
};

// `block` is the window's own in the program's body, as the analysis made it. See scout.cpp.
std::optional<Scout> make_scout(const Program& program, const Block& block,
                                const SlidingWindow& window);

}  // namespace chunkwise::codegen
