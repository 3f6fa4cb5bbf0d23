// The rules for users' and groups' names, and how an order for the users reaches the log. Times are
// Unix seconds. Pure, apart from the clock.
#pragma once

#include <optional>

#include "cluster/state/commands.h"

namespace chunkwise {

// The holder of the cluster's own token. It is not in the log, so it works without a leader.
inline constexpr std::string_view kRootUser = "admin";
// The end of the year 9999.
inline constexpr int64_t kLastExpiry = 253'402'300'799;

int64_t unix_seconds();
std::string format_unix_seconds(int64_t time);

// These throw kInvalidInput.
void validate_user_name(const std::string& name);
// The name under which the group has its rights.
std::string group_named(const std::string& name);
// A user's name, or a group's.
void validate_grantee(const std::string& name);

// Throws kInvalidInput unless an issuer could send it.
void validate_subject(const std::string& subject);

// Whether the log can keep accounts, and work out orders.
inline bool takes_orders(const Layout& layout) {
  return layout.protocol() >= kProtocolOf07;
}

// Throws kInvalidInput unless it does.
void require_accounts(const Layout& layout);

struct UserCommand {
  std::optional<Command> command;  // None if there is nothing to do.
  std::optional<uint64_t> note;    // Unless the log gives it.
};

// The order itself. Under protocol 6 it is the change that this layout leads to, which gets kStale
// if that is out of date; it may then throw the order's refusal.
UserCommand command_for(const Layout& layout, const UserOrder& order);

}  // namespace chunkwise
