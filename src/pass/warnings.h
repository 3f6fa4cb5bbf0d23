// Hands the job the warnings that packages gave in its pieces.
#pragma once

#include <span>

#include "runtime/link.h"

namespace chunkwise {

// For links whose guesses have held, of the loop at `line`. Those after a stop do not count.
void give_warnings(std::span<const Link> links, uint32_t line);

}  // namespace chunkwise
