// Who a request is from, and what they may do. Users come from this node's view, under a lease: the
// view is trusted for kAccessLease after it was last known to be current. So a request costs no
// round trip, and a change holds on every node once that long has passed. For the node's thread
// only.
#pragma once

#include "ingest/store_node.h"
#include "io/real/real_env.h"
#include "server/settings.h"

namespace chunkwise {

inline constexpr Duration kAccessLease = 1s;

// Whose token a request has.
struct Bearer {
  std::string user;
  std::string digest;  // Empty for the cluster's own.
  int64_t issued = 0;  // These two as in TokenTerms.
  int64_t expires = 0;
  bool has_signed_on = false;  // With this request.
};

class Access {
 public:
  Access(Env& env, const Credentials& credentials, StoreNode& store,
         const ServerSettings& settings);

  // A token of the sign-on issuer is put in the log, if it is not there. Throws kDenied,
  // kLimitExceeded for a user who asks too often, or kUnavailable if the lease cannot be renewed by
  // the deadline. A token whose secret is being rotated out needs the lease too, if the request
  // `needs_log`.
  Task<Bearer> authenticate(std::string_view authorization, Time deadline, bool needs_log);
  // Throws kDenied if the token has been revoked since. It may have expired.
  Task<> confirm(const Bearer& bearer, std::string_view authorization, Time deadline);
  // The user's name, if the token is in the log now, expired or not. Throws kDenied or
  // kUnavailable.
  Task<std::string> identify(std::string_view authorization, Time deadline);
  // Whether the token was a user's when this node last knew, and the lease cannot be renewed now.
  Task<bool> is_in_doubt(std::string_view authorization);

  // Renews the lease if it has run out, and the user's rights depend on it.
  Task<> keep_current(std::string user, Time deadline);

  // These two go by the view as it is.
  bool is_admin(const std::string& user) const;
  Right right_on(const std::string& user, TableId table) const;

  // These two throw kDenied, after making sure that no newer grant would allow it.
  Task<> require_admin(std::string user, Time deadline);
  Task<> require(std::string user, Right right, TableInfo table, Time deadline);

  // What the log keeps in place of a token.
  std::string digest_of(std::string_view token) const;
  // By which the log can tell at a commit whether it has been revoked.
  std::string name_for_log(const Bearer& bearer) const;

 private:
  struct Allowance {
    double requests = 0;
    Time counted;
  };

  const Layout& layout() const { return store_.view().layout(); }
  const Users& users() const { return layout().users(); }
  bool is_leased() const { return current_at_ && env_.now() - *current_at_ < kAccessLease; }
  bool is_root(std::string_view token) const;
  Task<> hear_of_rotation(std::string_view token, Time deadline, bool needs_log);
  Task<Bearer> admit_known(std::string_view token, std::string digest, Time deadline);
  Task<Bearer> sign_on(std::string_view token, std::string digest, Time deadline);
  // `order` is called for each try.
  Task<> carry_out(std::function<UserOrder()> order, Time deadline);
  Task<> renew(Time deadline);
  void renew_ahead();
  void count_request(const std::string& user);

  Env& env_;
  const Credentials& credentials_;
  StoreNode& store_;
  Issuer issuer_;
  double requests_per_second_;
  std::optional<Time> current_at_;
  std::map<std::string, Allowance> allowances_;
  TaskGroup renewing_;
};

}  // namespace chunkwise
