// Keeps state at local keys in place although a few of them are *shared*: they come with several
// leading keys, their *owners*. The owners' records alone are run first, to find what each leaves
// for the next. The pass then starts every owner from that.
#pragma once

#include "pass/outlets.h"
#include "plan/route/local_keys.h"

namespace chunkwise {

// `shared` is what LocalKeys::checker lists for the records in `narrowing`. The plan is right for
// those if its pass does not stop. Throws as Rounds does.
std::optional<Plan> hand_on_shared_keys(const Plan& plan, const LocalKeys& local,
                                        std::span<const Value> shared, const Narrowing& narrowing,
                                        PassContext& context);

}  // namespace chunkwise
