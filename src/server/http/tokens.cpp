#include "server/http/tokens.h"

#include <absl/strings/ascii.h>
#include <absl/time/clock.h>

#include <algorithm>

#include "base/error.h"

namespace chunkwise {
namespace {

constexpr size_t kMaxUserNameBytes = 64;
constexpr size_t kMaxGroupNameBytes = 200;
constexpr size_t kMaxSubjectBytes = 255;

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

void validate_subject(const std::string& subject) {
  if (!subject.empty() && subject.size() <= kMaxSubjectBytes) return;
  throw Error(ErrorCode::kInvalidInput, "a subject has 1 to {} bytes", kMaxSubjectBytes);
}

void require_accounts(const Layout& layout) {
  if (takes_orders(layout)) return;
  throw Error(ErrorCode::kInvalidInput,
              "this cluster cannot keep users' accounts until its upgrade is finished; run "
              "`chunkwise finish-upgrade` first");
}

UserCommand command_for(const Layout& layout, const UserOrder& order) {
  if (takes_orders(layout)) return {order};
  auto [change, note] = plan_order(layout, order);
  if (change.empty()) return {std::nullopt, note};
  const UserInfo* known = layout.users().named(order.user);
  const auto is_the_user = [&](const UserInfo& user) { return user.name == order.user; };
  // An administrator's token may be making one for any user.
  const bool needs_all_users =
      !std::ranges::all_of(change.users, is_the_user) ||
      (std::holds_alternative<RevokeTokens>(order.what) && (known == nullptr || known->admin));
  if (needs_all_users) {
    change.version = layout.users().version();
    return {ChangeUsers{std::move(change)}, note};
  }
  EditUser edit{order.user};
  if (known != nullptr) edit.before = *known;
  if (!change.users.empty()) edit.after = std::move(change.users.front());
  return {std::move(edit), note};
}

}  // namespace chunkwise
