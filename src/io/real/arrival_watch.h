// Notices files that come into some subfolders by another hand: they are copied or moved there, or
// the subfolder is replaced or mounted. The kernel has noted that before the other's call returns,
// so no check can be late. It waits for no disk. For one thread.
#pragma once

#include <functional>
#include <map>

#include "io/posix.h"

namespace chunkwise {

class ArrivalWatch {
 public:
  // Whether this process is at work on a file whose name, from the root, starts so.
  using IsOwn = std::function<bool(std::string_view)>;

  ArrivalWatch(posix::Path root, IsOwn is_own)
      : root_(std::move(root)), is_own_(std::move(is_own)) {}

  // As Disk::arrivals.
  uint64_t count(std::string_view folder);
  // Call it before that file becomes its own, and before it stops being so.
  void settle(std::string_view name);

 private:
  struct Watched {
    std::optional<std::pair<uint64_t, uint64_t>> identity;  // None while it is missing.
    int watch = -1;
    uint64_t count = 0;
  };

  void read_events();
  // False if it is the folder that it was, or is missing.
  bool follow(const std::string& name, Watched& folder);

  posix::Path root_;
  IsOwn is_own_;
  Descriptor events_;
  std::map<std::string, Watched, std::less<>> folders_;
};

}  // namespace chunkwise
