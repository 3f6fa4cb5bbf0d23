// The users that a restore brings. They wait with its draft, and appear when that is published or
// never. Not thread-safe.
#pragma once

#include "cluster/state/commands.h"

namespace chunkwise {

using UsersByName = std::map<std::string, UserInfo>;

// Those of `wanted` that are new to the cluster. If it `merges`, also those who exist without a
// token, with the rights of both. Throws kLimitExceeded.
std::vector<UserInfo> users_to_import(const Users& known, const UsersByName& wanted, bool merges);

inline Error too_many_users_error() {
  return {ErrorCode::kLimitExceeded, "a cluster can have {} users", kMaxUsers};
}

class DraftUsers {
 public:
  // These two throw their refusal, and then change nothing.
  void stage(const StageUsers& stage, const Layout& layout);
  // Adds the draft's users and its tables' creators to the change that publishes it.
  LayoutChange publish(DraftId draft, LayoutChange change, const Users& known, Epoch epoch) const;
  // Forgets those of drafts that have no table left.
  void forget_ended(const Layout& layout);

  CW_FIELDS(drafts_)

 private:
  struct Staged {
    UsersByName users;
    std::map<TableId, std::string> creators;

    CW_FIELDS(users, creators)
  };

  std::map<DraftId, Staged> drafts_;
};

}  // namespace chunkwise
