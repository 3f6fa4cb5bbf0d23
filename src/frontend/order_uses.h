// Whether code after a loop can see the order inside a heap or a set. If it cannot, the merge need
// not rebuild that order.
#pragma once

#include <functional>
#include <string>

#include "frontend/syntax.h"

namespace chunkwise {

// Gives the library's name for the function of a call, or nothing.
using Resolver = std::function<std::string(const Node&)>;

// For the list in a local: more than that it is a heap of certain items.
bool heap_order_seen_after(const Node& loop, std::string_view name, const Resolver& resolve);

// What is known of a value that may be or hold sets. No key or member of one is itself a set.
enum class OrderHolder : uint8_t { kUnknown, kSet, kDict, kDictOfSets };

bool set_order_seen_after(const Node& loop, std::string_view name, OrderHolder holder,
                          const Resolver& resolve);

}  // namespace chunkwise
