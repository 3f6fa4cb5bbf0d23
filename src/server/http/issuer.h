// The OpenID Connect issuer through which users sign on: checks its tokens against the keys that it
// publishes. For the node's thread only.
#pragma once

#include "io/env.h"
#include "io/settings.h"
#include "io/sync.h"
#include "server/http/tokens.h"

namespace chunkwise {

struct IssuerSettings {
  std::string url;
  std::string audience;
  std::string user_claim = "email";
  std::string groups_claim = "groups";
  std::string ca_file;
  std::string domains;
  bool trusts_emails = false;

  void declare(Settings& settings);
  // Throws kInvalidInput.
  void check() const;
};

class Issuer {
 public:
  Issuer(Env& env, const IssuerSettings& settings) : env_(env), settings_(settings) {}

  // Whether there is an issuer, and the token has the form of one of its own.
  bool may_have_made(std::string_view token) const;
  // For a token that was verified when it was put in the log.
  static Account account_in(std::string_view token);
  // Without the digest. Throws kDenied, or kUnavailable if the issuer's keys are not to be had.
  Task<SignOn> verify(std::string token);

 private:
  // Unless they were last asked for less than `age` ago.
  Task<> fetch_keys(Duration age);

  Env& env_;
  const IssuerSettings& settings_;
  std::vector<std::string> keys_;  // Each a JSON Web Key.
  std::optional<Time> asked_at_;
  Time fetched_at_;
  std::string trouble_;  // Why the last fetch failed, if it did.
  Semaphore fetching_{1};
};

}  // namespace chunkwise
