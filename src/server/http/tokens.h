// The rules for users' names, groups and tokens, as edits of the users. Times are Unix seconds.
// Pure, apart from the clock.
#pragma once

#include <optional>

#include "cluster/users.h"

namespace chunkwise {

// The holder of the cluster's own token. It is not in the log, so it works without a leader.
inline constexpr std::string_view kRootUser = "admin";
// A token's id is the start of its digest.
inline constexpr size_t kTokenIdDigits = 12;
// The end of the year 9999.
inline constexpr int64_t kLastExpiry = 253'402'300'799;

// What a verified token of the issuer says.
struct SignOn {
  std::string user;
  std::set<std::string> groups;
  int64_t issued = 0;
  int64_t expires = 0;
};

int64_t unix_seconds();
std::string format_unix_seconds(int64_t time);

// These throw kInvalidInput.
void validate_user_name(const std::string& name);
// The name under which the group has its rights.
std::string group_named(const std::string& name);
// A user's name, or a group's.
void validate_grantee(const std::string& name);

// Makes room by dropping one that has expired, or for the issuer's token an older one of those.
// Throws kLimitExceeded.
void add_token_to(UserInfo& user, const std::string& digest, std::string label, TokenTerms terms);

// The user with the issuer's token and groups. Throws kDenied if it counts as revoked.
UserInfo signed_on(UserInfo user, const std::string& digest, const SignOn& sign_on);

struct Revocation {
  std::string user;
  std::string id;  // Or "all".
  // The digest of the token that asks. It outlasts its maker, so that one can replace the other.
  std::string asker;
  bool keeps_made = false;
};

// The users who lose tokens, as they are afterwards. Throws kInvalidInput for an unknown id.
std::vector<UserInfo> revoked(const Users& users, const Revocation& revocation);

}  // namespace chunkwise
