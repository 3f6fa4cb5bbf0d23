// The files in a node's folder, and its marks. For the node's thread only.
//
// Names are relative, such as "log/000017"; folders appear as needed. A file holds a descriptor
// from a write until its sync or removal, unless it is in the scratch folder. An
// operation starts when it is called and is carried out even if its Future is dropped. Operations
// on one name run in the order of the calls. Failures throw kDiskFailure, or kOverloaded for want
// of descriptors or memory; after a failed write or sync, whatever was not yet synced in that file
// may be lost, even if a later sync succeeds. A crash loses or tears anything that was not synced.
// Checksums are the caller's.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/fields.h"
#include "io/clock.h"
#include "io/future.h"
#include "io/image.h"

namespace chunkwise {

struct FileInfo {
  std::string name;  // From the node's folder.
  uint64_t size = 0;
  bool is_unfinished = false;  // What a `replace` has left, if the listing could not remove it.
};

struct DiskSpace {
  uint64_t free_bytes = 0;
  uint64_t total_bytes = 0;
  uint64_t kept_bytes = 0;  // What data must leave free.
};

class Disk {
 public:
  static constexpr uint64_t kToEnd = UINT64_MAX;

  virtual ~Disk() = default;

  // These three create the file if need be, and are not durable until sync.
  virtual Future<> append(std::string name, Bytes bytes) = 0;
  virtual Future<> write(std::string name, uint64_t offset, Bytes bytes) = 0;
  virtual Future<> truncate(std::string name, uint64_t size) = 0;
  // Appends only to a file of `size` bytes; a missing one has 0. Throws kStale, having changed
  // nothing, unless it can tell that this is so.
  virtual Future<> extend(std::string name, uint64_t size, Bytes bytes) = 0;
  // Makes the file's existence and all earlier changes to it durable.
  virtual Future<> sync(std::string name) = 0;

  // These are atomic, and durable when they finish.
  virtual Future<> replace(std::string name, Bytes contents) = 0;
  virtual Future<> rename(std::string from, std::string to) = 0;  // Sync `from` first.
  virtual Future<> remove(std::string name) = 0;                  // It need not exist.

  // Shorter than `size` at the end of the file. None if there is no such file. Use `take()` on the
  // future to save a copy.
  virtual Future<std::optional<Bytes>> read(std::string name, uint64_t offset = 0,
                                            uint64_t size = kToEnd) = 0;
  // The file must not be given other bytes. The image outlives its removal or replacement.
  virtual Future<ImagePtr> map(std::string name) = 0;
  // The files in and below `folder`, sorted by name; none if it is missing. "" is all of them.
  virtual Future<std::vector<FileInfo>> list(std::string folder) = 0;
  virtual Future<DiskSpace> space() = 0;
  // A count that has risen if, since the first call, another hand may have put a file into that
  // subfolder. It does not wait.
  virtual uint64_t arrivals(std::string_view folder) = 0;

  // For how long it has been at work on its oldest unfinished operation, not counting any queue.
  virtual Duration longest_running() const = 0;
};

// A few small values in memory outside the node's folder. They survive a crash of the process and
// a rollback of the disk, but not a reboot. Each call is atomic and done when it returns.
class Marks {
 public:
  virtual ~Marks() = default;

  virtual std::optional<Bytes> get(const std::string& name) = 0;
  virtual void set(const std::string& name, std::string_view value) = 0;
};

}  // namespace chunkwise
