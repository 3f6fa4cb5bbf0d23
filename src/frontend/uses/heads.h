// Finds that only the start of a sequence is read, and how much of it, before the sequence is made:
//
//   rows[:k]      rows[page * size : (page + 1) * size]      rows[0]
//
// The bounds are sums and products of constants and of parameters that are never assigned, perhaps
// through locals that are assigned once.
#pragma once

#include <optional>
#include <unordered_map>

#include "frontend/source/syntax.h"

namespace chunkwise {

struct Head {
  // The start and then the end, in postfix. A `v` takes the next of `leaves`, and a digit is
  // itself.
  std::string steps;
  std::vector<const Node*> leaves;  // Constants and parameters.

  bool operator==(const Head& other) const;
};

// If `value` is used as one of the above. The parameters are those of `function`.
std::optional<Head> head_of(const Node& value, const Node& function);
// The first `count` items.
std::optional<Head> head_of_length(const Node& count, const Node& function);

// Its end, or 0 if that is no positive int or the start counts from the back. Runs no job code.
int64_t end_of_head(std::string_view steps, std::span<PyObject* const> leaves);

// Rewrites a list that is made, sorted and cut in two or three statements as one expression,
// sorted([...])[...], which is the form that the hooks know. Returns whether it changed any.
bool join_sorted_heads(const std::unordered_map<PyObject*, const Node*>& origins);

}  // namespace chunkwise
