#include "analysis/survey.h"

#include "analysis/route/sides.h"

namespace chunkwise::analysis {
namespace {

Loop with_source(const LoweredLoop& lowered) {
  Loop loop(lowered);
  if (lowered.source) read_source(loop, *lowered.source);
  return loop;
}

}  // namespace

Survey::Survey(const LoweredLoop& lowered)
    : loop(with_source(lowered)), inference(loop, AtRefusal::kPathGoesOn) {}

bool Survey::changes_object_in(VariableIndex variable) const {
  return inference.reach[variable].intersects(inference.mutated);
}

}  // namespace chunkwise::analysis
