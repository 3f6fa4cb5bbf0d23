// The cluster's users: their tokens, and what each may do with each table. They are part of the
// layout, so every node has them. Plain values.
#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"

namespace chunkwise {

inline constexpr size_t kMaxUsers = 10'000;
inline constexpr size_t kMaxTokensPerUser = 32;
// Of those that administrators give, and again of the issuer's.
inline constexpr size_t kMaxGroupsPerUser = 256;

// Each includes those before it.
enum class Right : uint8_t { kNone, kRead, kWrite, kAdmin };

std::string_view name_of(Right right);
// Throws kInvalidInput.
Right parse_right(std::string_view name);

// A group's rights are kept as those of a user with this before its name, who has no token.
inline constexpr std::string_view kGroupPrefix = "group:";

// A token's id is the start of its digest.
inline constexpr size_t kTokenIdDigits = 12;
// The label of an issuer's token that says that its user has too many groups to list.
inline constexpr std::string_view kLabelWithoutGroups = "sign-on, with too many groups to list";

// Who a user is at the sign-on issuer. Unlike an address, it is never changed or given to another.
struct Account {
  std::string issuer;
  std::string subject;

  explicit operator bool() const { return !subject.empty(); }
  auto operator<=>(const Account&) const = default;
  CW_FIELDS(issuer, subject)
};

// Times are Unix seconds, and zero is none.
struct TokenTerms {
  int64_t expires = 0;
  int64_t issued = 0;     // If it is the sign-on issuer's.
  std::string maker;      // The user who asked for it,
  std::string made_with;  // and the digest of their token, or once that has gone of its maker's.
  std::set<std::string> earlier_makers;  // Those of the tokens between the two, which have gone.
  bool is_of_account = false;            // The issuer's, and checked against its user's account.

  bool has_expired(int64_t now) const { return expires != 0 && expires <= now; }

  bool operator==(const TokenTerms&) const = default;
  template <class Archive>
  void serialize(Archive& archive) {
    archive(expires, issued, maker, made_with);
    if (archive.format() > 5) archive(earlier_makers, is_of_account);
  }
};

struct UserInfo {
  std::string name;
  bool admin = false;  // Of the cluster, and so of every table.
  // Labels, by the token's digest. The token itself is kept nowhere.
  std::map<std::string, std::string> tokens;
  // By id, so that a right does not pass to a later table of the same name.
  std::map<TableId, Right> rights;
  Right on_all_tables = Right::kNone;
  std::map<std::string, TokenTerms> terms;  // By digest. A token of 0.5 has none.
  std::set<std::string> groups;             // Those that an administrator gave.
  std::set<std::string> issued_groups;      // Those in the issuer's newest token,
  int64_t groups_issued = 0;                // and its time.
  int64_t revoked_through = 0;  // No token that was issued until then can be signed on with.
  Account account;              // From their first sign-on.
  // A sign-on has made them, and neither a person nor a restore has set their rights or groups.
  bool is_untouched = false;
  bool admits_nobody = false;  // A group to which no administrator has given a right.

  TokenTerms terms_of(const std::string& digest) const;
  // The issuer's groups count only while a token that could list them does.
  bool has_lapsed_groups(int64_t now) const;

  bool operator==(const UserInfo&) const = default;
  template <class Archive>
  void serialize(Archive& archive) {
    archive(name, admin, tokens, rights, on_all_tables);
    if (archive.format() > 4) archive(terms, groups, issued_groups, groups_issued, revoked_through);
    if (archive.format() > 5) archive(account, is_untouched, admits_nobody);
  }
};

using UsersByName = std::map<std::string, UserInfo>;
using AccountsByName = std::map<std::string, Account>;

struct UsersChange {
  Epoch version;  // None if nothing changes.
  std::vector<UserInfo> users;
  std::vector<std::string> removed;
  AccountsByName removed_accounts;  // Of those, if they are no users until now.

  bool empty() const { return users.empty() && removed.empty(); }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(version, users, removed);
    if (archive.format() > 5) archive(removed_accounts);
  }
};

// How a request that is under way names the issuer's token. Newer ones may push that out of its
// user's tokens meanwhile, which is no revocation. Only for protocol 7 and later.
std::string name_issued_token(const std::string& digest, int64_t issued);

// Addresses that differ only in case are the same.
bool is_same_name(const std::string& a, const std::string& b);

class Users {
 public:
  // The epoch of the last change.
  Epoch version() const { return version_; }
  // Whether a user of this name has been removed. Jobs and audit events are owned by name.
  bool is_retired(const std::string& name) const { return retired_.contains(name); }
  bool is_retired(const Account& account) const { return retired_accounts_.contains(account); }
  const AccountsByName& retired() const { return retired_; }
  const UsersByName& all() const { return users_; }
  const UserInfo* named(const std::string& name) const;
  const UserInfo* with_token(const std::string& digest) const;
  const UserInfo* with_account(const Account& account) const;
  // The user, and those of their groups that have been given rights.
  std::vector<const UserInfo*> grantees(const UserInfo& user) const;
  // The highest of those's.
  Right right_on(const UserInfo& user, TableId table) const;
  // `token` is a digest, or from `name_issued_token`, or empty for the cluster's own.
  bool is_revoked(const std::string& user, const std::string& token) const;
  // Whether the user may take only a share of the cluster's tables and loads.
  bool has_quota(const std::string& name) const {
    const UserInfo* user = named(name);
    return user != nullptr && !user->admin;
  }
  // With no table, kAdmin is for administrators. A name that no user has had stands for the
  // cluster's own token.
  bool allows(const std::string& name, TableId table, Right right) const;
  // Throws kDenied unless it does.
  void require(const std::string& name, TableId table, Right right) const;

  // The user must exist.
  std::map<TableId, Right>& rights_of(const std::string& name) { return users_.at(name).rights; }
  void apply(const UsersChange& change);
  UsersChange as_change() const;

 private:
  void remove(const std::string& name);

  Epoch version_;
  UsersByName users_;
  AccountsByName retired_;
  std::set<Account> retired_accounts_;
  std::map<Account, std::string> names_by_account_;
  std::map<std::string, std::string> names_by_token_;
};

}  // namespace chunkwise
