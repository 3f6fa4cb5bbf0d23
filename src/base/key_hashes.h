// Finds records with equal keys, at eight bytes a record. Two keys share a hash by chance about
// once in 4,000 sets of 100 million.
#pragma once

#include <optional>

#include "base/key.h"
#include "base/record_batch.h"

namespace chunkwise {

// A hash of each record's key, in the records' order. Throws kInvalidInput for a None or NaN key.
std::vector<uint64_t> key_hashes(const Schema& schema, const RecordBatch& records);

// What a save must know of one page's keys.
struct PageKeys {
  // Throws as key_hashes does.
  static PageKeys of(const Schema& schema, const RecordBatch& records, bool keeps_hashes);

  std::optional<std::pair<Key, Key>> ends;  // The least and the greatest.
  uint64_t repeats = 0;                     // How many records have the key of the one before.
  std::vector<uint64_t> hashes;

  CW_FIELDS(ends, repeats, hashes)
};

}  // namespace chunkwise
