#include "cluster/user_import.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "cluster/users_edit.h"

namespace chunkwise {
namespace {

constexpr size_t kMostNamedInWarning = 20;

class Importer {
 public:
  Importer(const Layout& layout, bool is_restore)
      : layout_(layout),
        edit_(layout),
        is_restore_(is_restore),
        is_live_(is_restore && std::ranges::any_of(layout.tables() | std::views::values,
                                                   [](auto& table) { return !table.draft; })) {}

  UserImport finish() && {
    result_.change = std::move(edit_).finish();
    return std::move(result_);
  }

  void bring(const UserInfo& saved) {
    const UserInfo* known = users().named(saved.name);
    if (known == nullptr) return add(saved);
    if (saved.account && known->account != saved.account) {
      return warn("{} is left alone, as this cluster has a user of that name, with {} account",
                  saved.name, known->account ? "another" : "no");
    }
    keep_revocation(*known, saved.revoked_through);
    if (known->is_untouched && is_restore_) return give_rights(saved);
    if (const std::string more = beyond(saved, *known); !more.empty()) {
      warn("{} is left alone, as this cluster has one of that name. The backup also has: {}",
           saved.name, more);
    }
  }

  void remove(const std::string& name, const Account& account) {
    if (users().is_retired(name)) return;
    const UserInfo* known = users().named(name);
    if (known == nullptr) known = users().with_account(account);
    if (known == nullptr) {
      if (is_live_) warn("{} is removed in the backup, and so can no longer be a user here", name);
      return edit_.remove(name, account);
    }
    // They may have signed on to the new cluster while it was being restored.
    if (!known->is_untouched || !is_restore_ || is_live_) {
      return warn(
          "{} is left alone, though the backup has them as removed; if they are the same person, "
          "run `chunkwise user remove {}`",
          known->name, known->name);
    }
    edit_.remove(name, account);
    edit_.remove(known->name, known->account ? known->account : account);
  }

 private:
  const Users& users() const { return layout_.users(); }

  template <class... Args>
  void warn(fmt::format_string<Args...> format, Args&&... args) {
    result_.warnings.push_back(fmt::format(format, std::forward<Args>(args)...));
  }

  void add(const UserInfo& saved) {
    if (users().is_retired(saved.name) || users().is_retired(saved.account))
      return warn("{} is left out, as this cluster has removed that user", saved.name);
    if (const UserInfo* other = users().with_account(saved.account))
      return warn("{} is left out, as their account is that of {} here", saved.name, other->name);
    if (saved.account && !accounts_.insert(saved.account).second)
      throw Error(ErrorCode::kInvalidInput, "{} has another user's account", saved.name);
    // Their name stays free, since only a new user can be made an administrator.
    if (saved.admin && is_live_) {
      return warn(
          "{} is left out, as this cluster has other tables and a restore makes nobody their "
          "administrator; `chunkwise user add {} --admin` does",
          saved.name, saved.name);
    }
    UserInfo& user = edit_.user(saved.name);
    user.account = saved.account;
    user.revoked_through = saved.revoked_through;
    user.admits_nobody = saved.admits_nobody || (is_live_ && saved.name.starts_with(kGroupPrefix));
    give_rights(saved);
  }

  void give_rights(const UserInfo& saved) {
    UserInfo& user = edit_.user(saved.name);
    ++result_.added;
    user.is_untouched = false;  // An older backup may have a right that this one has lowered.
    user.rights.insert(saved.rights.begin(), saved.rights.end());
    for (const std::string& group : saved.groups) {
      if (!is_live_ || users().named(group) == nullptr) user.groups.insert(group);
    }
    if (!is_live_) {
      user.admin |= saved.admin;
      user.on_all_tables = std::max(user.on_all_tables, saved.on_all_tables);
    }
    if (const std::string more = beyond(saved, user); !more.empty()) {
      warn(
          "{} has rights only on the restored tables, as this cluster has others. The backup also "
          "has: {}",
          saved.name, more);
    }
  }

  void keep_revocation(const UserInfo& known, int64_t through) {
    if (through <= known.revoked_through) return;
    if (is_live_) {
      return warn(
          "{} keeps their tokens, though the backup has a later revocation; if it holds here too, "
          "run `chunkwise token revoke {} all`",
          known.name, known.name);
    }
    edit_.user(known.name).revoked_through = through;
    auto ending = edit_.tokens_of(known.name, [&](auto&, const TokenTerms& terms) {
      return terms.issued != 0 && terms.issued <= through;
    });
    if (ending.empty()) return;
    edit_.add_descendants(ending, known.name, /*from_any=*/false);
    edit_.drop_tokens(ending);
  }

  // What `saved` has and `user` lacks.
  std::string beyond(const UserInfo& saved, const UserInfo& user) const {
    if (user.admin) return "";
    std::vector<std::string> more;
    if (saved.admin) more.emplace_back("administrator");
    if (saved.on_all_tables > user.on_all_tables)
      more.push_back(fmt::format("{} *", name_of(saved.on_all_tables)));
    std::ranges::set_difference(saved.groups, user.groups, std::back_inserter(more));
    for (const auto& [id, right] : saved.rights) {
      const TableInfo* table = layout_.table(id);
      const Right own = user.rights.contains(id) ? user.rights.at(id) : Right::kNone;
      if (table != nullptr && right > std::max(own, user.on_all_tables))
        more.push_back(fmt::format("{} {}", name_of(right), table->name));
    }
    if (more.size() > kMostNamedInWarning) {
      more[kMostNamedInWarning] = fmt::format("and {} more", more.size() - kMostNamedInWarning);
      more.resize(kMostNamedInWarning + 1);
    }
    return fmt::to_string(fmt::join(more, ", "));
  }

  const Layout& layout_;
  UsersEdit edit_;
  bool is_restore_;
  bool is_live_;
  std::set<Account> accounts_;  // Of those that it has added.
  UserImport result_;
};

}  // namespace

UserImport plan_import(const Layout& layout, const SavedUsers& saved, bool is_restore) {
  Importer importer(layout, is_restore);
  for (const auto& [name, user] : saved.users) {
    importer.bring(user);
  }
  for (const auto& [name, account] : saved.removed) {
    importer.remove(name, account);
  }
  return std::move(importer).finish();
}

}  // namespace chunkwise
