// What a backup's users become in the cluster that restores it. It never raises a right on a table
// that is there already, changes nobody whose rights or groups have been set, and keeps every
// removal and revocation of both.
#pragma once

#include "cluster/layout.h"

namespace chunkwise {

struct SavedUsers {
  UsersByName users;
  AccountsByName removed;
};

struct UserImport {
  UsersChange change;  // With no version.
  uint64_t added = 0;
  std::vector<std::string> warnings;  // Of each who gets less, or keeps more, than the backup has.
};

// It `is_restore` unless an administrator gives the users by themselves, with rights on the tables
// that are there. Throws kLimitExceeded.
UserImport plan_import(const Layout& layout, const SavedUsers& saved, bool is_restore);

}  // namespace chunkwise
