// An empty file beside the secret, which says that the secret's cluster has been created. It is
// kept outside the data folder, since an emptied folder is just what a founder's first start finds.
// Its name has the cluster's id, so another cluster's credentials may be put in the same folder.
// A plain value.
#pragma once

#include <filesystem>

namespace chunkwise {

class FoundingRecord {
 public:
  explicit FoundingRecord(const std::filesystem::path& credentials);

  const std::filesystem::path& path() const { return path_; }

  // Makes the record, durably. False if it was there. Throws kDiskFailure.
  bool claim() const;

 private:
  std::filesystem::path path_;
};

}  // namespace chunkwise
