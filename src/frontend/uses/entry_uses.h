// What a function does with the entries of a dict that one of its loops has built.
#pragma once

#include <optional>

#include "frontend/uses/order_uses.h"

namespace chunkwise {

// Whether all that later code learns of the dict's values is their lengths.
bool values_only_measured(const Node& loop, std::string_view name, const Resolver& resolve);

// A guess at how the dicts are read. A wrong one makes the job start again.
struct EntryLoops {
  int count = 0;            // Of loops over one of them, and of lengths taken.
  bool sorts = false;       // One of those is a sort of all its values.
  bool sorts_keys = false;  // One of those goes through sorted() of its keys or items.
  bool returns = false;     // The function does nothing with its one dict but return it.
};

// None unless, after `line`, the function only goes through each dict or takes its length, and does
// neither in a loop.
std::optional<EntryLoops> find_entry_loops(const Node& function, uint32_t line, const Names& dicts);

// The same for the dict that a call on `line` returns.
std::optional<EntryLoops> find_entry_loops_of_result(const Node& function, uint32_t line);

}  // namespace chunkwise
