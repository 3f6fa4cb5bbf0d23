// Keeps room on a disk for the files at the top of a node's folder: the commit log and the
// manifest, without which nothing can be dropped. The node's own data stops short of the disk's
// end. Against other programs, a file holds some room until it is needed. Thread-safe.
#pragma once

#include <mutex>

#include "io/disk.h"
#include "io/posix.h"

namespace chunkwise {

class Reserve {
 public:
  static constexpr std::string_view kFile = "reserve";

  // Data that is being rewritten may go further than new data, since that frees its old place.
  enum class Data : uint8_t { kNew, kRewritten };

  explicit Reserve(const posix::Path& root) : path_(root / kFile) {}

  // What new data leaves free of a disk of this size.
  static uint64_t margin(uint64_t disk_bytes);
  // Throws kDiskFailure if `bytes` more of data in `file` would leave too little of `space`.
  void admit(const posix::Path& file, uint64_t bytes, Data data, DiskSpace space);
  // From now on it holds enough to replace a file of this size.
  void cover(uint64_t file_bytes);
  // Gives up the room that it holds, until data is admitted again.
  void release();

 private:
  posix::Path path_;
  std::mutex mutex_;
  uint64_t largest_file_ = 0;
  uint64_t held_ = 0;
};

}  // namespace chunkwise
