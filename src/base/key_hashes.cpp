#include "base/key_hashes.h"

#include "base/checksum.h"
#include "base/key.h"

namespace chunkwise {

std::vector<uint64_t> key_hashes(const Schema& schema, const RecordBatch& records) {
  std::vector<uint64_t> hashes(records.size);
  const ColumnBatch view = records.view(schema);
  Bytes key;
  for (size_t row = 0; row < view.size; ++row) {
    key.clear();
    append_key(key, schema, view, row);
    hashes[row] = checksum(key);
  }
  return hashes;
}

}  // namespace chunkwise
