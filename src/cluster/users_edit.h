// A change of the users while it is being worked out. It keeps the chain from each token to those
// that it came from whole, whichever of them go. Not thread-safe.
#pragma once

#include <functional>

#include "cluster/layout.h"

namespace chunkwise {

// Among a token's earlier makers, before a user's name: it came from a token of the issuer that has
// only made room. That may sign on again, so the token still names it.
inline constexpr std::string_view kSignOnMark = "sign-on:";

class UsersEdit {
 public:
  using Choice = std::function<bool(const std::string& digest, const TokenTerms& terms)>;

  explicit UsersEdit(const Layout& layout);

  const Users& before() const { return before_; }
  // It makes one who is not there.
  UserInfo& user(const std::string& name);
  void remove(const std::string& name, const Account& account = {});

  // The digests of the user's tokens that are chosen.
  std::set<std::string> tokens_of(const std::string& name, const Choice& is_chosen) const;
  // Adds those that came from the user's `tokens`, or with `from_any` from any that the user has
  // ever had. It leaves out `spared` and what came from that, and says whether it met it.
  bool add_descendants(std::set<std::string>& tokens, const std::string& name, bool from_any,
                       const std::string& spared = "") const;
  // Those that came from them stay, and take their place in the chain.
  void drop_tokens(const std::set<std::string>& tokens);
  // The same for one that is not revoked.
  void make_room(const std::string& digest);
  // Those that came from the user's tokens of the issuer that have made room.
  std::set<std::string> made_by_signing_on(const std::string& name) const;

  // Of those who differ. Throws kLimitExceeded.
  UsersChange finish() &&;

 private:
  // Only an administrator makes tokens for others, and a removed user may have been one.
  bool may_have_made_for_others(const std::string& name) const;
  template <class Visit>
  void visit_tokens(const std::set<std::string>& makers, Visit visit) const;

  const Users& before_;
  bool keeps_makers_;  // Whether the log stores earlier makers.
  UsersByName changed_;
  AccountsByName removed_;
};

}  // namespace chunkwise
