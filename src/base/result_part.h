// A large result on its way from a driver, a part at a time. Plain values.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/record_batch.h"

namespace chunkwise {

// Makes a job's result a new table, with a record for each entry.
struct SaveAs {
  std::string table;
  std::vector<std::string> columns;  // In place of the usual names, if there are any.
  std::vector<std::string> key;      // Likewise.

  // A client that loses its node sends the job again, as a later attempt of the same call.
  uint64_t call = 0;  // 0 if the client does not say.
  uint64_t attempt = 0;

  CW_FIELDS(table, columns, key, call, attempt)
};

// A job's value is the bytes of its parts, and then those of its outcome.
struct ResultPart {
  bool first = false;    // Any parts before it are void: the job has started again.
  uint64_t entries = 0;  // Through this part.
  uint64_t total_entries = 0;
  Bytes bytes;
  // In place of bytes, for a result that is being saved.
  Schema schema;
  RecordBatch records;

  CW_FIELDS(first, entries, total_entries, bytes, schema, records)
};

using SendPart = std::function<void(const ResultPart&)>;

}  // namespace chunkwise
