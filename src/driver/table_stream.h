// One reading of the table by a job. When a loop asks for a record, this runs a pass over all that
// remain if it can, and hands CPython only the records that it must run itself.
#pragma once

#include <map>
#include <memory>

#include "driver/result/explain.h"
#include "driver/table_reader.h"
#include "frontend/hooks/hooks.h"
#include "frontend/lower/sealed.h"
#include "pass/pass.h"

namespace chunkwise {

// The job must run again from the top, because a failed pass had changed its objects.
struct StartOver {};

// What failed passes have taught, by the id of each one's innermost loop, or 0, and the analyst's
// line. It outlasts a run of the job, and its process.
using Setbacks = std::map<std::pair<uint32_t, uint32_t>, Strategy::Lasting>;

// What the streams of one run of a job share.
struct StreamContext {
  TableLink& table;
  const JobSource& source;
  const RecordClass& records;
  Setbacks& setbacks;
  std::vector<PassReceipt>& receipts;
  Explanation* explanation = nullptr;
  const StreamContext* home = nullptr;  // For a second table, that of the job's own.

  mutable Knowledge known;
  // What stand-ins refer to, for a part of a pass that has ended (hot/workspace.h).
  mutable std::vector<std::shared_ptr<const void>> retained;
};

std::unique_ptr<RecordStream> open_stream(const StreamContext& context);

}  // namespace chunkwise
