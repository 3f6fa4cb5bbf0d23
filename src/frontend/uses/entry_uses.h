// What a function does with the entries of a dict that one of its loops has built.
#pragma once

#include "frontend/uses/order_uses.h"

namespace chunkwise {

// Whether all that later code learns of the dict's values is their lengths.
bool values_only_measured(const Node& loop, std::string_view name, const Resolver& resolve);

}  // namespace chunkwise
