// What can be asked of the users. An order says what is wanted, and the log's state works out the
// change as it commits, so no other change can make it stale. Times are Unix seconds, by the clock
// of the node that asks. Plain values.
#pragma once

#include <optional>
#include <variant>

#include "base/error.h"
#include "cluster/layout.h"

namespace chunkwise {

// How far the issuer's clock may be ahead of a node's.
inline constexpr int64_t kIssuersLeeway = 60;

// A user with 32 makes room by dropping one that has expired.
struct GiveToken {
  std::string digest;
  std::string label;
  TokenTerms terms;

  CW_FIELDS(digest, label, terms)
};

struct AddUser {
  bool admin = false;
  GiveToken first;

  CW_FIELDS(admin, first)
};

// What a token of the issuer says, once it has been verified. It makes the user if need be.
struct SignOn {
  Account account;
  std::string name;                             // Empty if the token has none that can be trusted,
  std::string why_unnamed;                      // and then why.
  bool is_of_domain = false;                    // Of one that is admitted.
  std::optional<std::set<std::string>> groups;  // None if they are too many to list.
  std::string digest;
  int64_t issued = 0;
  int64_t expires = 0;

  CW_FIELDS(account, name, why_unnamed, is_of_domain, groups, digest, issued, expires)
};

// Clears the issuer's groups, if they have lapsed.
struct LapseGroups {
  template <class Archive>
  void serialize(Archive& /*archive*/) {}
};

// With `if_has`, only for a user who has that token and no account. Otherwise the issuer's tokens
// end, as they may be another account's.
struct BindAccount {
  Account account;
  std::string if_has;

  CW_FIELDS(account, if_has)
};

// The tokens that came from those that end go too, unless it `keeps_made`. The token that asks
// outlasts its maker, so that one can replace the other.
struct RevokeTokens {
  std::string id;     // Or "all".
  std::string asker;  // A digest.
  bool keeps_made = false;
  bool removes_user = false;

  CW_FIELDS(id, asker, keeps_made, removes_user)
};

struct SetGroup {
  std::string group;
  bool joins = true;

  CW_FIELDS(group, joins)
};

// It makes a group that has had no right yet.
struct SetRight {
  TableId table;  // None for all.
  Right right = Right::kNone;
  bool raises = false;  // Then it gets kStale if it would lower the right.
  bool is_by_admin = false;

  CW_FIELDS(table, right, raises, is_by_admin)
};

// From protocol 7. Its outcome's note is the plan's, for RevokeTokens.
struct UserOrder {
  static constexpr std::string_view kName = "UserOrder";
  std::string user;
  int64_t now = 0;
  std::variant<AddUser, GiveToken, SignOn, LapseGroups, BindAccount, RevokeTokens, SetGroup,
               SetRight>
      what;

  CW_FIELDS(user, now, what)
};

// What a revocation has done, as the note of its outcome.
struct Revoked {
  uint64_t tokens = 0;
  bool has_spared_asker = false;

  static Revoked from_note(uint64_t note) { return {note / 2, note % 2 == 1}; }
  uint64_t as_note() const { return 2 * tokens + (has_spared_asker ? 1 : 0); }
};

struct UsersPlan {
  UsersChange change;  // With no version.
  std::optional<uint64_t> note;
};

// Throws its refusal.
UsersPlan plan_order(const Layout& layout, const UserOrder& order);

// The name of the user that it signs on as. Throws kDenied.
std::string user_signing_on(const Layout& layout, const SignOn& sign_on);

Error no_user_error(const std::string& name);
Error too_many_users_error();

}  // namespace chunkwise
