// The rounds that count the members of held sets, by the sets that they are in
// (frontend/demands/set_formula.h). For the driver's thread only.
#pragma once

#include "frontend/demands/set_formula.h"
#include "pass/held_collection.h"

namespace chunkwise {

// Whether their leading keys have one type, grouping and order.
bool have_like_keys(const RowFormat& one, const RowFormat& other);

// The keys of `held`, by those of the `others` that have them. All have one grouping.
Census count_among(const HeldCollection& held, std::span<const HeldCollection::Ptr> others);

// `rows` has each member once or more for each set that it is in, by member and then by position.
// The `sets` have equal shares of its positions, in turn.
std::shared_ptr<SetFamily> family_of(const StreamContext& context, HeldCollection::Ptr rows,
                                     size_t sets);

}  // namespace chunkwise
