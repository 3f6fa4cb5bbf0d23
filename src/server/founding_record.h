// An empty file beside the secret, which says that the secret's cluster has been created. It is
// kept outside the data folder, since an emptied folder is just what a founder's first start finds.
// A plain value.
#pragma once

#include <filesystem>

namespace chunkwise {

class FoundingRecord {
 public:
  explicit FoundingRecord(const std::filesystem::path& credentials)
      : path_(credentials / "founded") {}

  const std::filesystem::path& path() const { return path_; }

  // Makes the record, durably. False if it was there. Throws kDiskFailure.
  bool claim() const;

 private:
  std::filesystem::path path_;
};

}  // namespace chunkwise
