// Joins a loop that builds dicts with a later loop over the entries of one of them, so that the
// dicts are never made. docs/groups.md has the argument.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "analysis/plan.h"

namespace chunkwise {

// All that later code can see of a loop's work: dicts that start empty, and share nothing.
struct BuiltDicts {
  std::vector<VariableIndex> variables;
  std::vector<HeldShape> shapes;  // Their formats only say that there are keys and values.
  // Each is used at the leading key alone, or the only one at tuples that hold that key.
  bool at_leading_key = false;
  bool has_tuple_keys = false;
};

std::optional<BuiltDicts> find_built_dicts(const LoweredLoop& loop);

// How the two loops meet.
struct Seam {
  std::span<const uint32_t> classes;  // The reader's number for each class of the builder's.
  bool sorts_keys = false;            // As in a Fusion.
  VariableIndex source = 0;           // The builder's dict that the reader goes through.
  // The reader's variables that hold one of the builder's, with that one.
  std::vector<std::pair<VariableIndex, VariableIndex>> shared;
};

// Makes `reader`, whose `source` is that dict, a loop over the builder's table. The builder's
// variables follow its own, and then comes Fusion::mark. Says whether the reader leaves the dicts
// and their values as they were built, and keeps no part of them that could change.
bool fuse(LoweredLoop& reader, const LoweredLoop& builder, const BuiltDicts& built,
          const Seam& seam);

}  // namespace chunkwise
