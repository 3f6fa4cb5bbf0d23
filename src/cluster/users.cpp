#include "cluster/users.h"

#include <strings.h>

#include <algorithm>
#include <array>

#include "base/error.h"

namespace chunkwise {
namespace {

constexpr std::array<std::string_view, 4> kRightNames = {"none", "read", "write", "admin"};

}  // namespace

std::string_view name_of(Right right) {
  return kRightNames.at(static_cast<size_t>(right));
}

Right parse_right(std::string_view name) {
  const auto* found = std::ranges::find(kRightNames, name);
  if (found != kRightNames.end()) return static_cast<Right>(found - kRightNames.begin());
  throw Error(ErrorCode::kInvalidInput, "a right is none, read, write or admin, not '{}'", name);
}

TokenTerms UserInfo::terms_of(const std::string& digest) const {
  const auto found = terms.find(digest);
  return found == terms.end() ? TokenTerms{} : found->second;
}

bool UserInfo::has_lapsed_groups(int64_t now) const {
  return !issued_groups.empty() && std::ranges::none_of(terms, [&](const auto& token) {
    return token.second.issued != 0 && !token.second.has_expired(now) &&
           tokens.at(token.first) != kLabelWithoutGroups;
  });
}

std::string name_issued_token(const std::string& digest, int64_t issued) {
  return fmt::format("{} {}", digest, issued);
}

bool is_same_name(const std::string& a, const std::string& b) {
  if (a.size() != b.size()) return false;
  return a.find('@') == std::string::npos ? a == b : strcasecmp(a.c_str(), b.c_str()) == 0;
}

std::vector<const UserInfo*> Users::grantees(const UserInfo& user) const {
  std::vector<const UserInfo*> found{&user};
  for (const auto* groups : {&user.groups, &user.issued_groups}) {
    for (const std::string& name : *groups) {
      if (const UserInfo* group = named(name)) found.push_back(group);
    }
  }
  return found;
}

Right Users::right_on(const UserInfo& user, TableId table) const {
  if (user.admin) return Right::kAdmin;
  Right right = Right::kNone;
  for (const UserInfo* each : grantees(user)) {
    const auto given = each->rights.find(table);
    right = std::max(right, each->on_all_tables);
    if (given != each->rights.end()) right = std::max(right, given->second);
  }
  return right;
}

const UserInfo* Users::named(const std::string& name) const {
  const auto found = users_.find(name);
  return found == users_.end() ? nullptr : &found->second;
}

const UserInfo* Users::with_token(const std::string& digest) const {
  const auto found = names_by_token_.find(digest);
  return found == names_by_token_.end() ? nullptr : named(found->second);
}

const UserInfo* Users::with_account(const Account& account) const {
  const auto found = names_by_account_.find(account);
  return found == names_by_account_.end() ? nullptr : named(found->second);
}

bool Users::is_revoked(const std::string& user, const std::string& token) const {
  if (token.empty()) return false;
  const size_t space = token.find(' ');
  if (with_token(token.substr(0, space)) != nullptr) return false;
  const UserInfo* info = named(user);
  return space == std::string::npos || info == nullptr ||
         std::strtoll(&token[space], nullptr, 10) <= info->revoked_through;
}

bool Users::allows(const std::string& name, TableId table, Right right) const {
  if (is_retired(name)) return false;
  const UserInfo* user = named(name);
  if (user == nullptr || user->admin || right == Right::kNone) return true;
  return table && right_on(*user, table) >= right;
}

void Users::require(const std::string& name, TableId table, Right right) const {
  if (allows(name, table, right)) return;
  if (is_retired(name)) throw Error(ErrorCode::kDenied, "the user {} has been removed", name);
  throw Error(ErrorCode::kDenied, "{} no longer has the {} right that this needs", name,
              name_of(right));
}

void Users::apply(const UsersChange& change) {
  version_ = std::max(version_, change.version);
  for (const UserInfo& user : change.users) {
    remove(user.name);
    retired_.erase(user.name);
    users_.emplace(user.name, user);
    for (const auto& [digest, label] : user.tokens) {
      names_by_token_[digest] = user.name;
    }
    if (user.account) names_by_account_[user.account] = user.name;
  }
  for (const std::string& name : change.removed) {
    Account& account = retired_[name];
    if (const UserInfo* user = named(name)) account = user->account;
    if (change.removed_accounts.contains(name)) account = change.removed_accounts.at(name);
    if (account) retired_accounts_.insert(account);
    remove(name);
  }
}

UsersChange Users::as_change() const {
  UsersChange change{version_};
  for (const auto& [name, account] : retired_) {
    change.removed.push_back(name);
    if (account) change.removed_accounts[name] = account;
  }
  for (const auto& [name, user] : users_) {
    change.users.push_back(user);
  }
  return change;
}

void Users::remove(const std::string& name) {
  const auto removed = users_.extract(name);
  if (!removed) return;
  names_by_account_.erase(removed.mapped().account);
  for (const auto& [digest, label] : removed.mapped().tokens) {
    names_by_token_.erase(digest);
  }
}

}  // namespace chunkwise
