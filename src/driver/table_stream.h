// One reading of the table by a job. When a loop asks for a record, this runs a pass over all that
// remain if it can, and hands CPython only the records that it must run itself.
#pragma once

#include "driver/table_reader.h"
#include "pass/stream_context.h"

namespace chunkwise {

std::unique_ptr<RecordStream> open_stream(const StreamContext& context);

}  // namespace chunkwise
