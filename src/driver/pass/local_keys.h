// State at a key such as a card would be regrouped by that key, a row for each record. But if no
// two leading keys use the same card, each can keep a small dict of its own where its records are.
// That is proved first, by regrouping only the distinct pairs of a key and a leading key.
#pragma once

#include "driver/pass/outlets.h"

namespace chunkwise {

// Whether the route's cells may have VariableFacts::is_local in this pass, and would gain by that.
// `plan` is the pass's first stage. It makes scratch tables, and leaves no runs.
bool has_local_keys(const Plan& plan, const LogRoute& route, const Narrowing& narrowing,
                    TableLink& table, PassContext& context);

}  // namespace chunkwise
