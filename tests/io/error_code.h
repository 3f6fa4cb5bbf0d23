#pragma once

#include "io/task.h"

namespace chunkwise {

// The code of the Error that `action` throws, if it throws one.
template <class Action>
std::optional<ErrorCode> error_code_of(Action action) {
  auto result = capture(action);
  if (result) return std::nullopt;
  return result.error().code();
}

}  // namespace chunkwise
