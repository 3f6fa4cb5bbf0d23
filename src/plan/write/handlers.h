// Writes the functions that the driver runs for a sink.
#pragma once

#include "plan/prove/claims.h"

namespace chunkwise::analysis {

// A sink as one site needs it. Sites whose handlers come out the same can share one.
struct Handler {
  Sink sink;  // Without the indexes of its functions.
  Function function;
  std::optional<Function> limit;
  std::optional<Function> peek;

  TermList key_slots;   // The slots on the way whose keys come first among the arguments.
  TermList arguments;   // The keys, then the operands. A sum's first operand is its first addend.
  TermList never_none;  // A piece stops unless that is so.
  TermList never_nan;   // Likewise.

  bool is_like(const Handler& other) const;
};

// `prelude` are updates on the way to the site's slot, which the handler runs first. `as_keys` says
// for each step of that way whether to pass its key even if it is a constant.
Handler write_handler(Terms& terms, const Site& site, const std::vector<const Site*>& prelude,
                      const std::vector<bool>& as_keys);

// Whether the slot's key holds a set whose order may be seen.
bool is_set_key(const Terms& terms, const Term* slot);

// The region's own code, with every call kept.
Handler write_logged_handler(Terms& terms, const Region& region);

}  // namespace chunkwise::analysis
