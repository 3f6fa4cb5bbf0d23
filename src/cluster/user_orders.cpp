#include "cluster/user_orders.h"

#include <algorithm>
#include <ranges>

#include "cluster/users_edit.h"

namespace chunkwise {
namespace {

bool admits_its_members(const Layout& layout, const UserInfo* group) {
  if (group == nullptr || group->admits_nobody) return false;
  return group->on_all_tables != Right::kNone || std::ranges::any_of(group->rights, [&](auto& on) {
           return on.second != Right::kNone && layout.table(on.first) != nullptr;
         });
}

const std::string* find_same_name(const auto& by_name, const std::string& name) {
  auto found = by_name.find(name);
  if (found == by_name.end()) {
    found =
        std::ranges::find_if(by_name, [&](auto& each) { return is_same_name(each.first, name); });
  }
  return found == by_name.end() ? nullptr : &found->first;
}

class Planner {
 public:
  Planner(const Layout& layout, const UserOrder& order)
      : layout_(layout), name_(order.user), now_(order.now), edit_(layout) {}

  UsersPlan finish() && { return {std::move(edit_).finish(), note_}; }

  void operator()(const AddUser& add) {
    if (users().named(name_) != nullptr) {
      throw Error(ErrorCode::kInvalidInput,
                  "the user '{0}' exists; `chunkwise token add {0}` makes another token", name_);
    }
    if (users().is_retired(name_)) {
      throw Error(ErrorCode::kInvalidInput,
                  "a removed user was called '{}', and a new one would see that user's jobs; "
                  "choose another name",
                  name_);
    }
    edit_.user(name_).admin = add.admin;
    add_token(add.first);
  }

  void operator()(const GiveToken& give) {
    existing();
    add_token(give);
  }

  void operator()(const SignOn& sign_on) {
    if (user_signing_on(layout_, sign_on) != name_)
      throw Error(ErrorCode::kStale, "the users have changed");
    if (users().with_token(sign_on.digest) != nullptr) return;
    UserInfo& user = edit_.user(name_);
    if (sign_on.issued <= user.revoked_through) {
      throw Error(ErrorCode::kDenied, "the sign-on token has been revoked; sign on again{}",
                  user.revoked_through < now_
                      ? ""
                      : fmt::format(" in {} s", user.revoked_through + 1 - now_));
    }
    user.is_untouched |= users().named(name_) == nullptr;
    user.account = sign_on.account;
    add_token({sign_on.digest,
               std::string(sign_on.groups ? "sign-on" : kLabelWithoutGroups),
               {.expires = sign_on.expires,
                .issued = sign_on.issued,
                .is_of_account = static_cast<bool>(sign_on.account)}});
    if (!sign_on.groups || sign_on.issued < user.groups_issued) return;
    user.issued_groups = *sign_on.groups;
    user.groups_issued = sign_on.issued;
  }

  void operator()(const LapseGroups& /*lapse*/) {
    const UserInfo* user = users().named(name_);
    if (user != nullptr && user->has_lapsed_groups(now_)) edit_.user(name_).issued_groups.clear();
  }

  void operator()(const BindAccount& bind) {
    const UserInfo* holder = users().with_account(bind.account);
    if (!bind.if_has.empty()) {
      const UserInfo* user = users().with_token(bind.if_has);
      if (user == nullptr || user->account || holder != nullptr) return;
      if (!users().is_retired(bind.account)) edit_.user(user->name).account = bind.account;
      return;
    }
    UserInfo& user = existing();
    if (user.account == bind.account) return;
    if (holder != nullptr) {
      throw Error(ErrorCode::kInvalidInput,
                  "that account signs on as {}; first remove that user, or bind them to another",
                  holder->name);
    }
    user.account = bind.account;
    user.is_untouched = false;
    user.issued_groups.clear();
    user.revoked_through = std::max(user.revoked_through, user.groups_issued);
    auto ending = edit_.tokens_of(name_, [](auto&, auto& terms) { return terms.issued != 0; });
    ending.merge(edit_.made_by_signing_on(name_));
    edit_.add_descendants(ending, name_, /*from_any=*/false);
    revoke(ending);
  }

  void operator()(const RevokeTokens& order) {
    const bool takes_all = order.id == "all";
    // A removed user's tokens for others may have been kept.
    const bool is_gone = takes_all && !order.removes_user && users().is_retired(name_);
    if (!is_gone) existing();
    auto ending = edit_.tokens_of(name_, [&](const std::string& digest, auto&) {
      return takes_all || digest.substr(0, kTokenIdDigits) == order.id;
    });
    if (ending.empty() && !takes_all) {
      throw Error(ErrorCode::kInvalidInput,
                  "{} has no token with that id; `chunkwise token list` shows the ids. If it has "
                  "been replaced or is no longer listed, revoke `all`",
                  name_);
    }
    const bool has_spared =
        !order.keeps_made && edit_.add_descendants(ending, name_, takes_all, order.asker);
    revoke(ending);
    note_ = Revoked{ending.size(), has_spared}.as_note();
    if (order.removes_user) return edit_.remove(name_);
    if (!takes_all || is_gone) return;
    int64_t& through = edit_.user(name_).revoked_through;
    through = std::max(through, now_ + kIssuersLeeway);
  }

  void operator()(const SetGroup& set) {
    UserInfo& user = existing();
    user.is_untouched = false;
    if (set.joins) {
      user.groups.insert(set.group);
      if (user.groups.size() <= kMaxGroupsPerUser) return;
      throw Error(ErrorCode::kLimitExceeded, "a user can be in {} groups", kMaxGroupsPerUser);
    }
    if (user.has_lapsed_groups(now_)) user.issued_groups.erase(set.group);
    if (user.issued_groups.contains(set.group)) {
      throw Error(ErrorCode::kInvalidInput,
                  "the sign-on issuer puts {0} in {1}, so nothing was changed. Take them out "
                  "there, run `chunkwise token revoke {0} all`, and then run this again",
                  name_, set.group);
    }
    user.groups.erase(set.group);
  }

  void operator()(const SetRight& set) {
    const bool is_group = name_.starts_with(kGroupPrefix);
    const bool is_new = is_group && users().named(name_) == nullptr;
    // Each takes a user's place.
    if (is_new && !set.is_by_admin && !has_members(name_))
      throw Error(ErrorCode::kInvalidInput, "no user is in '{}'", name_);
    UserInfo& user = is_new ? edit_.user(name_) : existing();
    user.is_untouched = false;
    if (is_group && !admits_its_members(layout_, &user)) user.admits_nobody = true;
    Right& right = set.table ? user.rights[set.table] : user.on_all_tables;
    if (std::exchange(right, set.right) > set.right && set.raises)
      throw Error(ErrorCode::kStale, "the right has changed");
    std::erase_if(user.rights, [&](const auto& on) {
      return on.second == Right::kNone || layout_.table(on.first) == nullptr;
    });
    if (!is_group || !set.is_by_admin) return;
    user.admits_nobody =
        set.right == Right::kNone && (user.admits_nobody || has_only_users_tables(user));
  }

 private:
  const Users& users() const { return layout_.users(); }

  UserInfo& existing() {
    if (users().named(name_) == nullptr) throw no_user_error(name_);
    return edit_.user(name_);
  }

  // Their makers may have given the rights that it has left.
  bool has_only_users_tables(const UserInfo& group) const {
    return group.on_all_tables == Right::kNone &&
           std::ranges::none_of(group.rights | std::views::keys, [&](TableId table) {
             const std::string& creator = layout_.table(table)->creator;
             const UserInfo* maker = users().named(creator);
             return maker != nullptr ? maker->admin : creator.empty();
           });
  }

  bool has_members(const std::string& group) const {
    return std::ranges::any_of(users().all() | std::views::values, [&](const UserInfo& user) {
      return user.groups.contains(group) || user.issued_groups.contains(group);
    });
  }

  // An issuer's token also takes the place of another of those, which can sign on again.
  void add_token(GiveToken token) {
    UserInfo& user = edit_.user(name_);
    if (user.tokens.size() >= kMaxTokensPerUser) {
      auto spare = user.terms | std::views::filter([&](const auto& old) {
                     return old.second.has_expired(now_) ||
                            (old.second.issued != 0 && token.terms.issued != 0);
                   });
      const auto first =
          std::ranges::min_element(spare, {}, [](const auto& old) { return old.second.expires; });
      if (first == spare.end()) {
        throw Error(ErrorCode::kLimitExceeded, "a user can have {} tokens; revoke some",
                    kMaxTokensPerUser);
      }
      edit_.make_room(std::string(first->first));
    }
    user.tokens.emplace(token.digest, std::move(token.label));
    user.terms.emplace(token.digest, std::move(token.terms));
  }

  void revoke(const std::set<std::string>& tokens) {
    for (const std::string& digest : tokens) {
      UserInfo& user = edit_.user(users().with_token(digest)->name);
      user.revoked_through = std::max(user.revoked_through, user.terms_of(digest).issued);
    }
    edit_.drop_tokens(tokens);
  }

  const Layout& layout_;
  const std::string& name_;
  int64_t now_;
  UsersEdit edit_;
  std::optional<uint64_t> note_;
};

}  // namespace

UsersPlan plan_order(const Layout& layout, const UserOrder& order) {
  Planner planner(layout, order);
  std::visit(planner, order.what);
  return std::move(planner).finish();
}

std::string user_signing_on(const Layout& layout, const SignOn& sign_on) {
  const Users& users = layout.users();
  if (const UserInfo* bound = users.with_account(sign_on.account)) return bound->name;
  if (users.is_retired(sign_on.account))
    throw Error(ErrorCode::kDenied, "this account's user has been removed");
  if (sign_on.name.empty())
    throw Error(ErrorCode::kDenied, "the sign-on token {}", sign_on.why_unnamed);
  if (users.named(sign_on.name) == nullptr) {
    if (const std::string* removed = find_same_name(users.retired(), sign_on.name))
      throw Error(ErrorCode::kDenied, "the user {} has been removed", *removed);
  }
  if (const std::string* name = find_same_name(users.all(), sign_on.name)) {
    if (!users.named(*name)->account) return *name;
    throw Error(ErrorCode::kDenied,
                "the user {0} signs on with another account. If this one is theirs now, an "
                "administrator can give its subject to `chunkwise user bind {0}`",
                *name);
  }
  const auto admits = [&](auto& group) { return admits_its_members(layout, users.named(group)); };
  if (sign_on.is_of_domain || (sign_on.groups && std::ranges::any_of(*sign_on.groups, admits)))
    return sign_on.name;
  throw Error(ErrorCode::kDenied,
              "{0} has not been admitted{1}. An administrator can run `chunkwise user add {0}`, "
              "grant a right to one of their groups, or name their domain in sign_on_domains",
              sign_on.name, sign_on.groups ? "" : ", and has too many groups for a token to list");
}

Error no_user_error(const std::string& name) {
  return {ErrorCode::kInvalidInput, "there is no user '{}'", name};
}

Error too_many_users_error() {
  return {ErrorCode::kLimitExceeded, "a cluster can have {} users; remove some", kMaxUsers};
}

}  // namespace chunkwise
