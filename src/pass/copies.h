// Values cross between the driver and the pieces as copies, which lose a NaN's identity and a set's
// order. Each of these throws PassFailed where that could show.
#pragma once

#include "pass/pass.h"
#include "runtime/link.h"

namespace chunkwise {

void refuse_given_nans(const Plan& plan);
void refuse_logged_copies(const Plan& plan, const Link& link);

}  // namespace chunkwise
