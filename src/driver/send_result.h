// Sends a job's result to its node, in parts if it is large. For the driver's thread only.
#pragma once

#include "base/job.h"
#include "driver/entry_stream.h"

namespace chunkwise {

using SendPart = std::function<void(ResultPart)>;

// Whether the entries can be encoded a few at a time.
bool can_stream(const EntryStream& entries, ResultFormat format);

// These two return the bytes that come after the parts. They throw what encode_result does.
Bytes stream_entries(const EntryStream& entries, ResultFormat format, const SendPart& send);
Bytes send_encoded(py::handle value, ResultFormat format, const SendPart& send);

// Sends a record for each entry. Throws kInvalidInput for entries that do not make a table.
void save_entries(const EntryStream& entries, const SaveAs& save_as, const SendPart& send);

}  // namespace chunkwise
