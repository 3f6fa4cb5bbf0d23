#include "base/key_hashes.h"

#include "base/checksum.h"
#include "base/key.h"

namespace chunkwise {

std::vector<uint64_t> key_hashes(const Schema& schema, const RecordBatch& records) {
  return PageKeys::of(schema, records, true).hashes;
}

PageKeys PageKeys::of(const Schema& schema, const RecordBatch& records, bool keeps_hashes) {
  PageKeys found;
  const ColumnBatch view = records.view(schema);
  Key key;
  Key before;
  for (size_t row = 0; row < view.size; ++row, std::swap(key, before)) {
    key.bytes.clear();
    append_key(key.bytes, schema, view, row);
    if (keeps_hashes) found.hashes.push_back(checksum(key.bytes));
    found.repeats += key == before;
    if (!found.ends) found.ends = {key, key};
    if (key < found.ends->first) found.ends->first = key;
    if (key > found.ends->second) found.ends->second = key;
  }
  return found;
}

}  // namespace chunkwise
