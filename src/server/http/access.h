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

class Access {
 public:
  Access(Env& env, const Credentials& credentials, StoreNode& store,
         const ServerSettings& settings);

  // Puts a token of the sign-on issuer in the log, if it is not there. It is then one of its user's
  // like any other. Returns that user's name if it did, and throws as the next does.
  Task<std::optional<std::string>> sign_on(std::string_view authorization, Time deadline);
  // The user's name. Throws kDenied, kLimitExceeded for a user who asks too often, or kUnavailable
  // if the lease cannot be renewed by the deadline.
  Task<std::string> authenticate(std::string_view authorization, Time deadline);
  // The same, for a request that has been admitted. Its token may have expired since.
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
  // That of a request which has been authenticated. None for the cluster's own token.
  std::string digest_in(std::string_view authorization) const;

 private:
  struct Allowance {
    double requests = 0;
    Time counted;
  };

  const Users& users() const { return store_.view().layout().users(); }
  bool is_leased() const { return current_at_ && env_.now() - *current_at_ < kAccessLease; }
  bool is_root(std::string_view token) const;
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
