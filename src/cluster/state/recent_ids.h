// The order in which a bounded memory of the log forgets: the oldest id of the user who has most.
// So one user's flood pushes out only that user's. The user "" stands for any: what is forgotten of
// it may have been anybody's, and the other way round. Not thread-safe.
#pragma once

#include <map>
#include <set>
#include <string>

#include "base/ids.h"

namespace chunkwise {

template <class Key>
class RecentIds {
 public:
  size_t size() const { return size_; }

  // No id of the user's with a later epoch has been forgotten.
  Epoch forgotten_through(const std::string& user) const {
    if (user.empty()) return forgotten_through_;
    Epoch through;
    for (const auto found : {accounts_.find(user), accounts_.find("")}) {
      if (found != accounts_.end()) through = std::max(through, found->second.forgotten_through);
    }
    return through;
  }

  void add(const std::string& user, Key id, Epoch epoch) {
    edit(user, [&](Account& account) { account.by_age.emplace(epoch, id); });
  }

  void remove(const std::string& user, Key id, Epoch epoch) {
    edit(user, [&](Account& account) { account.by_age.erase({epoch, id}); });
  }

  Key forget_one() {
    Key id;
    edit(std::string(by_size_.rbegin()->second), [&](Account& account) {
      const auto [epoch, oldest] = account.by_age.extract(account.by_age.begin()).value();
      account.forgotten_through = std::max(account.forgotten_through, epoch);
      forgotten_through_ = std::max(forgotten_through_, epoch);
      id = oldest;
    });
    return id;
  }

  template <class Archive>
  void serialize(Archive& archive) {
    if (archive.format() > 3) {
      archive(accounts_, by_size_, size_, forgotten_through_);
    } else {
      edit("", [&](Account& account) {
        archive(account);
        forgotten_through_ = account.forgotten_through;
      });
    }
  }

 private:
  struct Account {
    std::set<std::pair<Epoch, Key>> by_age;
    Epoch forgotten_through;

    CW_FIELDS(by_age, forgotten_through)
  };

  void edit(const std::string& user, const auto& change) {
    Account& account = accounts_[user];
    by_size_.erase({account.by_age.size(), user});
    size_ -= account.by_age.size();
    change(account);
    size_ += account.by_age.size();
    if (!account.by_age.empty()) {
      by_size_.emplace(account.by_age.size(), user);
    } else if (!account.forgotten_through) {
      accounts_.erase(user);
    }
  }

  std::map<std::string, Account> accounts_;
  std::set<std::pair<uint64_t, std::string>> by_size_;
  uint64_t size_ = 0;
  Epoch forgotten_through_;
};

}  // namespace chunkwise
