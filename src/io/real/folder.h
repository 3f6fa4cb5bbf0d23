// The operations of Disk on a real folder, as blocking calls. Thread-safe, if calls on one name do
// not overlap.
#pragma once

#include <map>
#include <mutex>
#include <set>

#include "io/disk.h"
#include "io/posix.h"
#include "io/real/reserve.h"

namespace chunkwise {

class Folder {
 public:
  // A subfolder whose name begins so belongs to another node of the machine, which may be running.
  static constexpr std::string_view kOtherNodePrefix = "node";

  // Creates it if need be, and locks it against other nodes.
  explicit Folder(const posix::Path& root);

  // A write at Disk::kToEnd appends.
  void write(const std::string& name, uint64_t offset, std::string_view bytes);
  void extend(const std::string& name, uint64_t size, std::string_view bytes);
  void truncate(const std::string& name, uint64_t size);
  void sync(const std::string& name);
  void replace(const std::string& name, std::string_view contents);
  void rename(const std::string& from, const std::string& to);
  void remove(const std::string& name);
  std::optional<Bytes> read(const std::string& name, uint64_t offset, uint64_t size) const;
  ImagePtr map(const std::string& name);
  std::vector<FileInfo> list(const std::string& folder);
  DiskSpace space() const;

 private:
  class FileImage;
  using OpenFile = std::shared_ptr<const Descriptor>;

  // A file stays open from a write until its sync, unless it is scratch. Linux reports a failure to
  // write pages back only to the descriptors that were open at the time.
  OpenFile open_to_write(const std::string& name);
  OpenFile take_unsynced(const std::string& name);  // Null if it is not open.

  // Throws unless the root, and each volume in it that has been listed, is still at its path.
  void require_root() const;
  void hold_if_volume(const std::string& folder);
  void require_no_volume(const std::string& folder) const;  // Throws if one has been there.
  // For a name that was not found. Throws if it is only out of reach, on a volume that is away.
  void require_absent(const posix::Path& name) const;

  // Also makes the folders above it.
  posix::Path prepare(const std::string& name);
  // Of a name's entry in its folder.
  bool is_durable(const std::string& name);
  void make_durable(const std::string& name);
  // To be called before a name stops meaning the file that it means now.
  void detach(const std::string& name);
  // For the temporary file of a `replace`. It removes one that has been left, and is true if that
  // is still there.
  bool stays_abandoned(const posix::Path& partial);

  posix::Path root_;
  Descriptor lock_;
  Reserve reserve_{root_};
  mutable std::mutex mutex_;
  std::map<std::string, OpenFile> volumes_;
  std::map<std::string, OpenFile> unsynced_;
  std::set<std::string> durable_names_;
  std::set<posix::Path> replacing_;  // The temporary files that are being written.
  std::map<std::string, std::weak_ptr<FileImage>> images_;
};

}  // namespace chunkwise
