// A node's manifest on its disk. One that cannot be read is put aside and tried again, since
// the sector may come back. For the node's thread only.
#pragma once

#include "io/env.h"
#include "storage/manifest.h"

namespace chunkwise {

class ManifestFile {
 public:
  struct Loaded {
    Manifest manifest;
    bool is_whole = false;  // Otherwise files that it does not name may hold data too.
  };

  explicit ManifestFile(Env& env) : env_(env) {}

  // Throws kDiskFailure, and kInvalidInput for another cluster's or an unknown format.
  Task<Loaded> load();
  // One at a time. Throws kDiskFailure.
  Task<> save(Manifest manifest);
  // The one that was put aside, if it could not be read before and can be now.
  Task<std::optional<Manifest>> read_aside();
  bool has_unread_aside() const { return aside_ == Aside::kUnreadable; }
  // The next save removes it. All that is saved from now on must include it, or make up for it.
  void release_aside() { aside_ = Aside::kReleased; }
  bool exists() const { return checksum_.has_value(); }
  // Whether the disk still has what was last loaded or saved. Not during a save.
  Task<bool> is_intact();

 private:
  std::optional<Manifest> parse(const std::optional<Bytes>& file) const;

  Env& env_;
  std::optional<uint64_t> checksum_;  // None if there is no file to expect.
  enum class Aside : uint8_t { kNone, kUnreadable, kReleased } aside_ = Aside::kNone;
};

}  // namespace chunkwise
