// Finds a list that a loop only appends to, and of which later code takes only the best few:
//
//   rows.sort(key=..., reverse=True); rows[:k]      sorted(rows, ...)[:k]      nlargest(k, rows,
//   ...)
//
// The pass then need not keep the other items, but only count them.
#pragma once

#include <optional>

#include "frontend/uses/order_uses.h"

namespace chunkwise {

struct Shortlist {
  const Node* limit = nullptr;  // A constant, or a parameter that is never assigned.
  const Node* key = nullptr;    // A lambda that only picks its argument apart; or null.
  bool greatest = false;
  bool sorts_all = true;
  std::vector<const Node*> lengths;  // The calls of len(), which must count the other items too.
};

// Whether nothing in this turn of the loop can run after the statement.
bool ends_turn(const Node& statement, const Node& loop);

// `k`, if the value is used as value[:k].
const Node* end_of_slice(const Node& value);

// `name` is a local of the loop's function.
std::optional<Shortlist> find_shortlist(const Node& loop, const std::string& name,
                                        const Resolver& resolve);

}  // namespace chunkwise
