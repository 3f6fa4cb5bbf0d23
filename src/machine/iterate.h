// Python's iterators over cells. They are lazy, so they see changes as CPython's do, or give up.
#pragma once

#include <vector>

#include "machine/machine.h"

namespace chunkwise::codegen {

// A kView's number. Its one item is the dict.
enum class View : uint8_t { kKeys, kValues, kItems };

// iter(iterable).
Cell iterate(Machine& machine, Cell iterable);
// Unbound at the end.
Cell next_item(Machine& machine, Cell iterator);

Cell make_enumerate(Machine& machine, Cell iterable, int64_t start);
Cell make_zip(Machine& machine, std::span<const Cell> iterables);
Cell make_pairwise(Machine& machine, Cell iterable);
Cell make_islice(Machine& machine, Cell iterable, int64_t start, int64_t stop);
Cell make_reversed(Machine& machine, Cell sequence);

// Whether the caller's result can depend on the order of a set's items.
enum class SetOrder : uint8_t { kMatters, kIgnored };

// All the items. The span is valid until `iterable` changes or the heap is swept.
std::span<const Cell> items_of(Machine& machine, Cell iterable, SetOrder = SetOrder::kMatters);

}  // namespace chunkwise::codegen
