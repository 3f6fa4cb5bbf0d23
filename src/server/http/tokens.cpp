#include "server/http/tokens.h"

#include <absl/strings/ascii.h>
#include <absl/time/clock.h>

#include <algorithm>
#include <ranges>

#include "base/error.h"

namespace chunkwise {
namespace {

constexpr size_t kMaxUserNameBytes = 64;
constexpr size_t kMaxGroupNameBytes = 200;

void drop(UserInfo& user, const std::string& digest) {
  user.tokens.erase(digest);
  user.terms.erase(digest);
}

}  // namespace

int64_t unix_seconds() {
  return absl::ToUnixSeconds(absl::Now());
}

std::string format_unix_seconds(int64_t time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixSeconds(time), absl::UTCTimeZone());
}

void validate_user_name(const std::string& name) {
  const auto allowed = [](char c) {
    return absl::ascii_isalnum(c) || std::string_view("_-.@+'").find(c) != std::string_view::npos;
  };
  if (name.empty() || name.size() > kMaxUserNameBytes || !absl::ascii_isalnum(name.front()) ||
      !std::ranges::all_of(name, allowed)) {
    throw Error(ErrorCode::kInvalidInput,
                "a user's name is up to {} ASCII letters and digits, with _ - . + ' and @ after "
                "the first",
                kMaxUserNameBytes);
  }
  if (name == kRootUser) {
    throw Error(ErrorCode::kInvalidInput,
                "'{}' stands for the cluster's own token, and cannot be changed", name);
  }
}

std::string group_named(const std::string& name) {
  if (name.empty() || name.size() > kMaxGroupNameBytes ||
      std::ranges::any_of(name, absl::ascii_iscntrl)) {
    throw Error(ErrorCode::kInvalidInput, "a group's name is one line of up to {} bytes",
                kMaxGroupNameBytes);
  }
  return std::string(kGroupPrefix) + name;
}

void validate_grantee(const std::string& name) {
  if (!name.starts_with(kGroupPrefix)) return validate_user_name(name);
  group_named(name.substr(kGroupPrefix.size()));
}

void add_token_to(UserInfo& user, const std::string& digest, std::string label, TokenTerms terms) {
  if (user.tokens.size() >= kMaxTokensPerUser) {
    auto spare = user.terms | std::views::filter([&, now = unix_seconds()](const auto& token) {
                   const TokenTerms& old = token.second;
                   return old.has_expired(now) || (old.issued != 0 && terms.issued != 0);
                 });
    const auto first =
        std::ranges::min_element(spare, {}, [](const auto& token) { return token.second.expires; });
    if (first == spare.end()) {
      throw Error(ErrorCode::kLimitExceeded, "a user can have {} tokens; revoke some",
                  kMaxTokensPerUser);
    }
    drop(user, std::string(first->first));
  }
  user.tokens.emplace(digest, std::move(label));
  user.terms.emplace(digest, std::move(terms));
}

UserInfo signed_on(UserInfo user, const std::string& digest, const SignOn& sign_on) {
  if (sign_on.issued <= user.revoked_through) {
    throw Error(ErrorCode::kDenied, "the sign-on token has been revoked; sign on again");
  }
  add_token_to(user, digest, "sign-on", {.expires = sign_on.expires, .issued = sign_on.issued});
  if (sign_on.issued >= user.groups_issued) {
    user.issued_groups = sign_on.groups;
    user.groups_issued = sign_on.issued;
  }
  return user;
}

std::vector<UserInfo> revoked(const Users& users, const Revocation& revocation) {
  const bool takes_all = revocation.id == "all";
  std::vector<std::string> ending;
  for (const auto& [digest, label] : users.named(revocation.user)->tokens) {
    if (takes_all || digest.substr(0, kTokenIdDigits) == revocation.id) ending.push_back(digest);
  }
  if (ending.empty() && !takes_all) {
    throw Error(ErrorCode::kInvalidInput,
                "{} has no token with that id; `chunkwise token list` shows the ids",
                revocation.user);
  }
  std::multimap<std::string, std::string> made;
  for (const auto& [name, user] : users.all()) {
    for (const auto& [digest, terms] : user.terms) {
      if (revocation.keeps_made || digest == revocation.asker) continue;
      // Its maker may have expired, and been dropped.
      if (takes_all && terms.maker == revocation.user) ending.push_back(digest);
      made.emplace(terms.made_with, digest);
    }
  }
  std::map<std::string, UserInfo> changed;
  const auto edited = [&](const UserInfo& user) -> UserInfo& {
    return changed.try_emplace(user.name, user).first->second;
  };
  while (!ending.empty()) {
    const std::string digest = ending.back();
    ending.pop_back();
    UserInfo& user = edited(*users.with_token(digest));
    user.revoked_through = std::max(user.revoked_through, user.terms_of(digest).issued);
    drop(user, digest);
    while (auto child = made.extract(digest)) {
      ending.push_back(child.mapped());
    }
  }
  if (takes_all) {
    int64_t& through = edited(*users.named(revocation.user)).revoked_through;
    through = std::max(through, unix_seconds());
  }
  const auto after = changed | std::views::values;
  return {after.begin(), after.end()};
}

}  // namespace chunkwise
