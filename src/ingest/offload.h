// Work on records runs on the node's thread when it is small, since a hand-over would cost more.
#pragma once

#include "io/env.h"

namespace chunkwise {

// `function` must own all that it uses, as for Env::offload.
template <class Function>
Task<std::invoke_result_t<Function&>> offload_if_large(Env& env, uint64_t bytes, Function function,
                                                       Haste haste = Haste::kWrite) {
  constexpr uint64_t kLargeBytes = 256 << 10;
  if (bytes < kLargeBytes) co_return function();
  co_return co_await env.offload(std::move(function), haste);
}

}  // namespace chunkwise
