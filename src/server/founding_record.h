// Empty files beside the secret, which say what a data folder cannot once it has been emptied or
// put back. Their names have the cluster's id, so another cluster's credentials may be put in the
// same folder. Plain values.
#pragma once

#include <filesystem>

#include "io/network.h"

namespace chunkwise {

class FoundingRecord {
 public:
  // That the secret's cluster has been created.
  explicit FoundingRecord(const std::filesystem::path& credentials);
  // That `node` has had seeds, and so may have let others join.
  static FoundingRecord of_seeds(const std::filesystem::path& credentials, const Address& node);

  const std::filesystem::path& path() const { return path_; }

  // Makes the record, durably. False if it was there. Throws kDiskFailure.
  bool claim() const;
  bool exists() const;
  // Throws kDiskFailure.
  void remove() const;

 private:
  std::filesystem::path path_;
};

}  // namespace chunkwise
