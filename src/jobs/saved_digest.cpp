#include "jobs/saved_digest.h"

#include <algorithm>
#include <map>

#include "base/codec.h"
#include "base/field_bytes.h"
#include "jobs/sha256.h"

namespace chunkwise::jobs {

// The columns go by their names, as a table that exists may have them in any order.
RecordsDigest digest_records(const Schema& schema, const RecordBatch& records) {
  records.validate(schema);
  const ColumnBatch rows = records.view(schema);
  std::map<Bytes, ColumnIndex> columns;
  for (const ColumnData& data : records.columns) {
    columns[encode(schema.columns[data.index].name) + encode(data.type)] = data.index;
  }
  RecordsDigest sum{};
  Sha256 digest;
  Bytes record;
  for (size_t row = 0; row < rows.size; ++row) {
    record.clear();
    for (const auto& [label, index] : columns) {
      const auto bytes = bytes_of_field(rows.columns[index], schema.columns[index].type, row);
      if (!bytes) continue;
      const auto size = static_cast<uint32_t>(bytes->size());
      record.append(label).append(reinterpret_cast<const char*>(&size), sizeof size).append(*bytes);
    }
    add_to(sum, digest.add(record).finish_as_words());
  }
  return sum;
}

void add_to(RecordsDigest& sum, const RecordsDigest& more) {
  std::ranges::transform(sum, more, sum.begin(), std::plus());
}

}  // namespace chunkwise::jobs
