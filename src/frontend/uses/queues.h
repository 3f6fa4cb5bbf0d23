// A loop that empties a queue is a loop over its items, and as such can be a pass:
//
//   while q:                    for x in <drain>(q):
//       x = q.popleft()             ...
//       ...
#pragma once

#include <unordered_map>

#include "frontend/source/syntax.h"

namespace chunkwise {

inline constexpr const char* kDrain = "<drain>";

// Changes the `ast` objects behind `tree`. Says whether it has, so that the tree is out of date.
bool rewrite_queue_loops(const std::unordered_map<PyObject*, const Node*>& origins);

bool is_drain(const Node* expression);

}  // namespace chunkwise
