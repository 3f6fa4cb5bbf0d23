// Counts the records of a load that have the key of an earlier one. The keys' hashes wait in a
// temporary file, so memory does not grow with the load. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <span>
#include <vector>

#include "io/posix.h"

namespace chunkwise {

struct Repeats {
  uint64_t count = 0;
  // Some that came more than once. Two keys can have one by chance, so they prove nothing.
  absl::flat_hash_set<uint64_t> hashes;
};

class RepeatCounter {
 public:
  // One page's hashes, in ascending order. Throws kDiskFailure.
  void add(std::span<const uint64_t> hashes);
  Repeats find() const;

 private:
  void spill();

  std::vector<size_t> page_sizes_;
  std::vector<uint64_t> waiting_;  // The last pages, which a small load never writes.
  size_t spilled_pages_ = 0;
  std::string path_;
  Descriptor file_;
};

}  // namespace chunkwise
