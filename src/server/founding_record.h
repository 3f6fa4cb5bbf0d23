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

  // Claims the record for `founder`, who may do so again until it ends its founding. False if the
  // record is another's, or that has ended. Throws kDiskFailure.
  bool begin_founding(const Address& founder) const;
  // Call it before the cluster can take a change. Throws kDiskFailure.
  void end_founding(const Address& founder) const;

 private:
  // A second name of the record's file, for as long as that founding lasts.
  FoundingRecord begun_by(const Address& founder) const;

  std::filesystem::path path_;
};

}  // namespace chunkwise
