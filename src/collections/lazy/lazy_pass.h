// Runs a loop over the table in its turn, but leaves as a recipe those of its collections that gain
// by it. For the driver's thread only.
#pragma once

#include <functional>

#include "frontend/lower/lower.h"
#include "pass/stream_context.h"

namespace chunkwise {

class Sweep;

// Of a loop whose pass has been committed.
struct PassOutcome {
  std::optional<Key> stop;  // As in a PassResult.
};

struct PlannedLoop {
  const StreamContext& context;
  const Nest& nest;
  LiveLoop& loop;
  const Plan& plan;
  const KeySet& keys;
  size_t receipt = 0;
  Sweep* sweep = nullptr;  // If the loop is one.
  Holding holding;         // For each try.
  // Runs that plan or another on the loop's variables.
  std::function<Tried<PassOutcome>(const Plan&, Holding)> run;
};

Tried<PassOutcome> run_lazily(const PlannedLoop& planned);

}  // namespace chunkwise
