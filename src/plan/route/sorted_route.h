// A list that is only wanted in sorted order can have its rows sorted as they are gathered, which
// spares a pass over all of them. Pure.
#pragma once

#include "plan/route/routes.h"

namespace chunkwise {

struct SortWish {
  VariableIndex list = 0;
  bool is_paired = false;  // Each item is its sort key and what is sorted.
  bool is_reversed = false;
};

// Does nothing unless the route makes that list, and its columns show that the keys are ordered.
void sort_rows(LogRoute& route, const Log& log, const SortWish& wish);

inline bool sorts_rows(const LogRoute& route) {
  return !route.outputs.empty() && route.outputs.front().order.has_value();
}

}  // namespace chunkwise
