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

Access::Access(RealEnv& env, StoreNode& store, uint32_t requests_per_second)
    : env_(env),
      store_(store),
      root_token_(env.credentials().token()),
      requests_per_second_(requests_per_second) {}

Task<std::string> Access::authenticate(std::string_view authorization, Time deadline) {
  std::string user = co_await identify(authorization, deadline);
  if (user != kRootUser) count_request(user);
  co_return user;
}

Task<std::string> Access::identify(std::string_view authorization, Time deadline) {
  const std::string_view token = token_in(authorization);
  if (secrets_match(token, root_token_)) co_return std::string(kRootUser);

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
  co_return !user.ok() && user.error().code() == ErrorCode::kUnavailable &&
      users().with_token(digest_of(token_in(authorization))) != nullptr;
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
  return info == nullptr ? Right::kNone : info->right_on(table);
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
  return env_.credentials().sign("user token", token);
}

std::string Access::digest_in(std::string_view authorization) const {
  const std::string_view token = token_in(authorization);
  return secrets_match(token, root_token_) ? "" : digest_of(token);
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
