// Proves that a loop runs to its end, whatever the records are.
#pragma once

#include "analysis/infer/inference.h"

namespace chunkwise::analysis {

class Taint;

// Whether no record can make it raise or stop. It goes further than Behaviour::may_raise: it knows
// which keys are surely in which dicts, and what a defaultdict's factory does. With `only`, the
// body's untainted code may raise.
bool always_finishes(const Loop& loop, const Inference& inference, const Taint* only = nullptr);

}  // namespace chunkwise::analysis
