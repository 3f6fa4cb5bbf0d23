// Tells a sector that cannot be read from a read that happened to fail. For the node's thread only.
#pragma once

#include "io/env.h"

namespace chunkwise {

// Calls `read`, which gives a Future, until that succeeds or has failed a few times.
template <class Read>
Task<Result<ValueOf<std::invoke_result_t<Read&>>>> reread(Env& env, Read read) {
  constexpr int kAttempts = 5;
  for (int attempts = 1;; ++attempts) {
    auto result = co_await attempt(read());
    if (result || attempts == kAttempts) co_return result;
    co_await env.sleep(100ms);
  }
}

}  // namespace chunkwise
