#include "server/http/access.h"

#include <absl/strings/match.h>

#include "base/probe.h"

namespace chunkwise {
namespace {

// HTTP leaves the scheme's case free, and the number of spaces after it.
std::string_view token_in(std::string_view authorization) {
  const size_t space = authorization.find(' ');
  const size_t token = authorization.find_first_not_of(' ', space);
  if (token == authorization.npos ||
      !absl::EqualsIgnoreCase(std::string(authorization.substr(0, space)), "Bearer")) {
    throw Error(ErrorCode::kDenied,
                "the token is missing; send \"Authorization: Bearer \" and your token");
  }
  return authorization.substr(token);
}

}  // namespace

Access::Access(Env& env, const Credentials& credentials, StoreNode& store,
               const ServerSettings& settings)
    : env_(env),
      credentials_(credentials),
      store_(store),
      issuer_(env, settings.issuer),
      requests_per_second_(settings.user_requests_per_second) {}

Task<std::optional<std::string>> Access::sign_on(std::string_view authorization, Time deadline) {
  const std::string_view token = token_in(authorization);
  if (!issuer_.may_have_made(token)) co_return std::nullopt;
  const std::string digest = digest_of(token);
  if (users().with_token(digest) != nullptr) co_return std::nullopt;
  co_await renew(deadline);
  if (users().with_token(digest) != nullptr) co_return std::nullopt;
  const SignOn claims = co_await issuer_.verify(std::string(token));
  count_request(claims.user);
  while (users().with_token(digest) == nullptr) {
    if (users().is_retired(claims.user)) {
      throw Error(ErrorCode::kDenied, "the user {} has been removed", claims.user);
    }
    EditUser edit{.name = claims.user};
    if (const UserInfo* known = users().named(claims.user)) edit.before = *known;
    edit.after = signed_on(edit.before.value_or(UserInfo{claims.user}), digest, claims);
    Result<CommandResult> made = co_await attempt(store_.client().submit(edit, deadline));
    // The request itself has changed nothing yet, so its own outcome is not in doubt.
    if (!made && made.error().code() != ErrorCode::kStale &&
        made.error().code() != ErrorCode::kOutcomeUnknown) {
      made.take();
    }
    co_await renew(deadline);
  }
  co_return claims.user;
}

Task<std::string> Access::authenticate(std::string_view authorization, Time deadline) {
  std::string user = co_await identify(authorization, deadline);
  if (user == kRootUser) co_return user;
  const TokenTerms terms = users().named(user)->terms_of(digest_in(authorization));
  if (terms.has_expired(unix_seconds())) {
    throw Error(ErrorCode::kDenied, "the token expired at {}; {}",
                format_unix_seconds(terms.expires),
                terms.issued != 0 ? "sign on again" : "ask an administrator for a new one");
  }
  count_request(user);
  co_return user;
}

Task<std::string> Access::identify(std::string_view authorization, Time deadline) {
  const std::string_view token = token_in(authorization);
  if (is_root(token)) co_return std::string(kRootUser);

  const std::string digest = digest_of(token);
  if (!is_leased() || users().with_token(digest) == nullptr) co_await renew(deadline);
  const UserInfo* user = users().with_token(digest);
  if (user == nullptr) {
    throw Error(ErrorCode::kDenied,
                "the token is wrong, or has been revoked; ask an administrator for a new one");
  }
  renew_ahead();
  co_return user->name;
}

Task<bool> Access::is_in_doubt(std::string_view authorization) {
  const Result<std::string> user =
      co_await attempt(identify(authorization, env_.now() + kAccessLease));
  if (user.ok() || user.error().code() != ErrorCode::kUnavailable) co_return false;
  const std::string digest = digest_in(authorization);
  const UserInfo* known = users().with_token(digest);
  co_return known != nullptr && !known->terms_of(digest).has_expired(unix_seconds());
}

Task<> Access::keep_current(std::string user, Time deadline) {
  if (user != kRootUser && !is_leased()) co_await renew(deadline);
}

bool Access::is_admin(const std::string& user) const {
  const UserInfo* info = users().named(user);
  return user == kRootUser || (info != nullptr && info->admin);
}

Right Access::right_on(const std::string& user, TableId table) const {
  if (user == kRootUser) return Right::kAdmin;
  const UserInfo* info = users().named(user);
  return info == nullptr ? Right::kNone : users().right_on(*info, table);
}

Task<> Access::require_admin(std::string user, Time deadline) {
  if (!is_admin(user)) co_await renew(deadline);
  if (is_admin(user)) co_return;
  throw Error(ErrorCode::kDenied, "this is for the cluster's administrators, and {} is not one",
              user);
}

Task<> Access::require(std::string user, Right right, TableInfo table, Time deadline) {
  if (right_on(user, table.id) < right) co_await renew(deadline);
  if (right_on(user, table.id) >= right) co_return;
  throw Error(ErrorCode::kDenied,
              "{0} lacks the {1} right on the table '{2}'; its administrator can give it with "
              "`chunkwise grant {0} {1} {2}`",
              user, name_of(right), table.name);
}

std::string Access::digest_of(std::string_view token) const {
  return credentials_.sign("user token", token);
}

std::string Access::digest_in(std::string_view authorization) const {
  const std::string_view token = token_in(authorization);
  return is_root(token) ? "" : digest_of(token);
}

bool Access::is_root(std::string_view token) const {
  return credentials_.is_proof(token, "token", "");
}

Task<> Access::renew(Time deadline) {
  const Time asked = env_.now();
  co_await store_.client().refresh(deadline);
  current_at_ = std::max(current_at_.value_or(asked), asked);
}

void Access::renew_ahead() {
  if (!renewing_.empty() || env_.now() - current_at_.value_or(Time()) < kAccessLease / 2) return;
  renewing_.spawn([this]() -> Task<> { co_await attempt(renew(env_.now() + kAccessLease)); });
}

// A bucket that holds one second's requests.
void Access::count_request(const std::string& user) {
  const Time now = env_.now();
  Allowance& allowance = allowances_.try_emplace(user, requests_per_second_, now).first->second;
  const double earned = to_seconds(now - std::exchange(allowance.counted, now));
  allowance.requests =
      std::min(requests_per_second_, allowance.requests + earned * requests_per_second_);
  if (allowance.requests < 1) {
    CW_PROBE("server.rate_limited");
    throw Error(ErrorCode::kLimitExceeded,
                "{} has sent this node over {} requests a second (user_requests_per_second); slow "
                "down, or send larger batches",
                user, requests_per_second_);
  }
  --allowance.requests;
}

}  // namespace chunkwise
