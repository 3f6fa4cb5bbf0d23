// A question (source/effects.h) may change an iterator or a defaultdict just by reading it, which
// only the inference can rule out. So a job that has such a question runs as plain Python once
// CPython is to run a model that may ask it more or less often than the library would.
// For the driver's thread only.
#pragma once

#include "frontend/hooks/table_object.h"
#include "frontend/lower/lower.h"
#include "plan/plan.h"

namespace chunkwise {

// As review_nest.
void review_questions(const Nest& nest, const LiveLoop* loop, const Plan* plan);

// For the loop that the running frame begins. Null if none of its items needs a review.
LoopLink::ItemReview review_of_items();

}  // namespace chunkwise
