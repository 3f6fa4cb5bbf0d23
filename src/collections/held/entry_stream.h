// One loop over a held collection. Like a loop over the table it runs as passes, and CPython gets
// only the entries that it must run itself. For the driver's thread only.
#pragma once

#include "frontend/remote/stand_in.h"
#include "pass/stream_context.h"

namespace chunkwise {

// Null if the collection must be filled instead.
std::unique_ptr<RecordStream> open_entry_stream(const StreamContext& context,
                                                const StandInView& view);

}  // namespace chunkwise
