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

Error wrong_token_error() {
  return {ErrorCode::kDenied,
          "the token is wrong, or has been revoked; ask an administrator for a new one"};
}

}  // namespace

Access::Access(Env& env, const Credentials& credentials, StoreNode& store,
               const ServerSettings& settings)
    : env_(env),
      credentials_(credentials),
      store_(store),
      issuer_(env, settings.issuer),
      requests_per_second_(settings.user_requests_per_second) {}

Task<Bearer> Access::authenticate(std::string_view authorization, Time deadline, bool needs_log) {
  const std::string_view token = token_in(authorization);
  if (is_root(token)) {
    co_await hear_of_rotation(token, deadline, needs_log);
    if (is_root(token)) co_return Bearer{std::string(kRootUser)};
  }
  const std::string digest = digest_of(token);
  if (!is_leased() || users().with_token(digest) == nullptr) co_await renew(deadline);
  const bool is_known = users().with_token(digest) != nullptr;
  if (!is_known && !issuer_.may_have_made(token)) throw wrong_token_error();
  renew_ahead();
  const Bearer bearer =
      co_await (is_known ? admit_known(token, digest, deadline) : sign_on(token, digest, deadline));
  const UserInfo* user = users().named(bearer.user);
  if (user != nullptr && user->has_lapsed_groups(unix_seconds())) {
    co_await carry_out([&] { return UserOrder{bearer.user, unix_seconds(), LapseGroups{}}; },
                       deadline);
  }
  co_return bearer;
}

// A node that has missed the end of a secret learns of it from the first peer that has not.
Task<> Access::hear_of_rotation(std::string_view token, Time deadline, bool needs_log) {
  if (is_leased() || !credentials_.is_rotating() || !secrets_match(token, credentials_.token()))
    co_return;
  Result<> heard =
      co_await attempt(renew(needs_log ? deadline : std::min(deadline, env_.now() + kAccessLease)));
  if (needs_log && is_root(token)) heard.take();
}

Task<Bearer> Access::admit_known(std::string_view token, std::string digest, Time deadline) {
  const UserInfo& user = *users().with_token(digest);
  const TokenTerms terms = user.terms_of(digest);
  if (terms.has_expired(unix_seconds())) {
    throw Error(ErrorCode::kDenied, "the token expired at {}; {}",
                format_unix_seconds(terms.expires),
                terms.issued != 0 ? "sign on again" : "ask an administrator for a new one");
  }
  count_request(user.name);
  const Bearer bearer{user.name, digest, terms.issued, terms.expires};
  if (terms.issued == 0 || terms.is_of_account || !takes_orders(layout())) co_return bearer;
  // It signed on before the log could keep accounts.
  const BindAccount bind{Issuer::account_in(token), digest};
  co_await carry_out([&] { return UserOrder{bearer.user, unix_seconds(), bind}; }, deadline);
  const UserInfo* bound = users().named(bearer.user);
  const bool is_barred = users().is_retired(bind.account) && !users().with_account(bind.account);
  if (bound == nullptr || is_barred || (bound->account && bound->account != bind.account))
    throw Error(ErrorCode::kDenied, "the sign-on token is not of the account of {}", bearer.user);
  co_return bearer;
}

Task<Bearer> Access::sign_on(std::string_view token, std::string digest, Time deadline) {
  SignOn claims = co_await issuer_.verify(std::string(token));
  claims.digest = digest;
  Bearer bearer{"", digest, claims.issued, claims.expires, /*has_signed_on=*/true};
  co_await carry_out(
      [&] {
        SignOn known = claims;
        if (!takes_orders(layout())) known.account = {};
        const std::string user = user_signing_on(layout(), known);
        if (std::exchange(bearer.user, user) != user) count_request(user);
        return UserOrder{user, unix_seconds(), std::move(known)};
      },
      deadline);
  co_return bearer;
}

Task<> Access::carry_out(std::function<UserOrder()> order, Time deadline) {
  if (plan_order(layout(), order()).change.empty()) co_return;
  co_await store_.wait_for_seeds(deadline);
  while (const std::optional<Command> command = command_for(layout(), order()).command) {
    Result<CommandResult> made = co_await attempt(store_.client().submit(*command, deadline));
    // The request itself has changed nothing yet, so its own outcome is not in doubt.
    if (!made && made.error().code() != ErrorCode::kStale &&
        made.error().code() != ErrorCode::kOutcomeUnknown) {
      made.take();
    }
    co_await renew(deadline);
    if (made) co_return;
  }
}

Task<> Access::confirm(const Bearer& bearer, std::string_view authorization, Time deadline) {
  if (bearer.issued == 0) {
    co_await identify(authorization, deadline);
    co_return;
  }
  co_await keep_current(bearer.user, deadline);
  if (users().is_revoked(bearer.user, name_issued_token(bearer.digest, bearer.issued)))
    throw wrong_token_error();
  renew_ahead();
}

Task<std::string> Access::identify(std::string_view authorization, Time deadline) {
  const std::string_view token = token_in(authorization);
  if (is_root(token)) co_return std::string(kRootUser);

  const std::string digest = digest_of(token);
  if (!is_leased() || users().with_token(digest) == nullptr) co_await renew(deadline);
  const UserInfo* user = users().with_token(digest);
  if (user == nullptr) throw wrong_token_error();
  renew_ahead();
  co_return user->name;
}

Task<bool> Access::is_in_doubt(std::string_view authorization) {
  const Result<std::string> user =
      co_await attempt(identify(authorization, env_.now() + kAccessLease));
  if (user.ok() || user.error().code() != ErrorCode::kUnavailable) co_return false;
  const std::string digest = digest_of(token_in(authorization));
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

std::string Access::name_for_log(const Bearer& bearer) const {
  if (bearer.issued == 0 || !takes_orders(layout())) return bearer.digest;
  return name_issued_token(bearer.digest, bearer.issued);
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
