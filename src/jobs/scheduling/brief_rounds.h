// Which rounds get brief programs (base/brief_programs.h). A wrong guess costs only time.
#pragma once

#include "base/round.h"
#include "cluster/layout.h"

namespace chunkwise::jobs {

// Whether it reads a small table, or a few values of the leading key that each lie in one range.
// `records` is a rough figure for the stored table. Of a scratch table, the driver's mark tells.
bool reads_few_records(const RoundRequest& request, const Layout& layout, const TableInfo& table,
                       uint64_t records);

}  // namespace chunkwise::jobs
