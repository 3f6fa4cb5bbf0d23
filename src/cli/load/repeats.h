// Counts the records of a load that have the key of an earlier one. The keys' hashes wait in a
// temporary file, so memory does not grow with the load. Not thread-safe.
#pragma once

#include <span>
#include <vector>

#include "io/posix.h"

namespace chunkwise {

class RepeatCounter {
 public:
  // One page's hashes, in ascending order. Throws kDiskFailure.
  void add(std::span<const uint64_t> hashes);
  uint64_t count() const;

 private:
  void spill();

  std::vector<size_t> page_sizes_;
  std::vector<uint64_t> waiting_;  // The last pages, which a small load never writes.
  size_t spilled_pages_ = 0;
  std::string path_;
  Descriptor file_;
};

}  // namespace chunkwise
