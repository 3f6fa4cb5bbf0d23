// Ends a compilation. The program then runs in the Python engine, and the receipt says why.
#pragma once

#include <stdexcept>

namespace chunkwise::codegen {

struct Unsupported : std::runtime_error {
  using std::runtime_error::runtime_error;
};

}  // namespace chunkwise::codegen
