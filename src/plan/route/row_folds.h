// Which of a log's rows the nodes may fold on their way. docs/internals/regrouping.md has the
// argument.
#pragma once

#include "plan/route/routes.h"

namespace chunkwise {

RowFolds find_row_folds(const Plan& plan, const Log& log, const LogRoute& route);

}  // namespace chunkwise
