// Sends a job's result to its node, in parts if it is large. For the driver's thread only.
#pragma once

#include "base/job.h"
#include "cpython/records.h"
#include "driver/result/result_entries.h"

namespace chunkwise {

// Whether the entries can be encoded a few at a time.
bool can_stream(const ResultEntries& entries, ResultFormat format);

// These two return the bytes that come after the parts. They throw what encode_result does.
Bytes stream_entries(const ResultEntries& entries, ResultFormat format, const SendPart& send);
Bytes send_encoded(py::handle value, ResultFormat format, const RecordClass& records,
                   const SendPart& send);

// Sends a record for each entry. Throws kInvalidInput for entries that do not make a table.
void save_entries(const ResultEntries& entries, const SaveAs& save_as, const SendPart& send);

}  // namespace chunkwise
