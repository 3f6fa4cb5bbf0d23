// The log keeps each change to the layout whole until it is trimmed, and changes use no credit. So
// every node adds them up, in accounts that keep one user's from holding up another's. Plain
// values.
#pragma once

#include <deque>

#include "base/error.h"
#include "cluster/layout.h"

namespace chunkwise {

struct ChangeAccount {
  std::string user;  // Empty for all administrators.
  bool is_for_rights = false;

  // For the tables and tags that the user has made.
  static ChangeAccount of_maker(const std::string& user, const Layout& layout) {
    return {layout.users().has_quota(user) ? user : ""};
  }
  // A grant repeats all of a user's rights. Strangers can make one, so it has an account apart.
  static ChangeAccount of_rights(const std::string& user) { return {user, true}; }

  Error refusal() const;
  auto operator<=>(const ChangeAccount&) const = default;
};

class ChangeAccounts {
 public:
  // `layout` has taken the change.
  void add(const LayoutChange& change, const Layout& layout);
  void trim(Epoch through);

  bool has_room(const ChangeAccount& account, uint64_t node_memory) const;

 private:
  struct Entry {
    Epoch epoch;
    ChangeAccount account;
    uint64_t bytes = 0;
  };

  std::deque<Entry> entries_;
  std::map<ChangeAccount, uint64_t> bytes_;
};

}  // namespace chunkwise
