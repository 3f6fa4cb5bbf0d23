#include "cluster/users_edit.h"

#include <algorithm>

#include "base/protocol.h"
#include "cluster/user_orders.h"

namespace chunkwise {

UsersEdit::UsersEdit(const Layout& layout)
    : before_(layout.users()), keeps_makers_(layout.protocol() >= kProtocolOf07) {}

UserInfo& UsersEdit::user(const std::string& name) {
  if (const auto found = changed_.find(name); found != changed_.end()) return found->second;
  const UserInfo* known = before_.named(name);
  return changed_[name] = known != nullptr ? *known : UserInfo{name};
}

void UsersEdit::remove(const std::string& name, const Account& account) {
  removed_[name] = account;
}

bool UsersEdit::may_have_made_for_others(const std::string& name) const {
  const UserInfo* known = before_.named(name);
  return known == nullptr || known->admin;
}

// At least all that these users may have made.
template <class Visit>
void UsersEdit::visit_tokens(const std::set<std::string>& makers, Visit visit) const {
  const auto visit_user = [&](const UserInfo& holder) {
    for (const auto& [digest, terms] : holder.terms) {
      if (!terms.maker.empty()) visit(holder, digest, terms);
    }
  };
  if (std::ranges::any_of(makers, [&](auto& name) { return may_have_made_for_others(name); })) {
    for (const auto& [name, holder] : before_.all()) {
      visit_user(holder);
    }
    return;
  }
  for (const std::string& name : makers) {
    visit_user(*before_.named(name));
  }
}

std::set<std::string> UsersEdit::tokens_of(const std::string& name, const Choice& is_chosen) const {
  std::set<std::string> chosen;
  const UserInfo* holder = before_.named(name);
  if (holder == nullptr) return chosen;
  for (const auto& [digest, label] : holder->tokens) {
    if (is_chosen(digest, holder->terms_of(digest))) chosen.insert(digest);
  }
  return chosen;
}

bool UsersEdit::add_descendants(std::set<std::string>& tokens, const std::string& name,
                                bool from_any, const std::string& spared) const {
  std::vector<std::string_view> unvisited(tokens.begin(), tokens.end());
  bool has_spared = false;
  const auto add = [&](const std::string& digest) {
    if (tokens.contains(digest)) return;
    has_spared |= digest == spared;
    if (digest != spared) unvisited.emplace_back(*tokens.insert(digest).first);
  };
  std::multimap<std::string_view, const std::string*> children;
  visit_tokens({name}, [&](const UserInfo&, const std::string& digest, const TokenTerms& terms) {
    if (from_any && (terms.maker == name || terms.earlier_makers.contains(name))) add(digest);
    if (!terms.made_with.empty()) children.emplace(terms.made_with, &digest);
  });
  while (!unvisited.empty()) {
    const auto [first, last] = children.equal_range(unvisited.back());
    unvisited.pop_back();
    std::for_each(first, last, [&](const auto& child) { add(*child.second); });
  }
  return has_spared;
}

void UsersEdit::drop_tokens(const std::set<std::string>& tokens) {
  std::set<std::string> holders;
  for (const std::string& digest : tokens) {
    UserInfo& holder = user(before_.with_token(digest)->name);
    holder.tokens.erase(digest);
    holder.terms.erase(digest);
    holders.insert(holder.name);
  }
  visit_tokens(holders, [&](const UserInfo& holder, const std::string& digest, const auto& old) {
    if (!tokens.contains(old.made_with) || !user(holder.name).terms.contains(digest)) return;
    TokenTerms& terms = user(holder.name).terms.at(digest);
    while (tokens.contains(terms.made_with)) {
      const UserInfo& owner = *before_.with_token(terms.made_with);
      // Its owner would be forgotten. A chain that ends at no token shows as not traced.
      if (!keeps_makers_ && owner.name != terms.maker) break;
      TokenTerms gone = owner.terms_of(terms.made_with);
      terms.earlier_makers.merge(gone.earlier_makers);
      if (!gone.maker.empty()) terms.earlier_makers.insert(gone.maker);
      terms.made_with = gone.made_with;
    }
  });
}

void UsersEdit::make_room(const std::string& digest) {
  const UserInfo& owner = *before_.with_token(digest);
  if (owner.terms_of(digest).issued == 0) return drop_tokens({digest});
  user(owner.name).tokens.erase(digest);
  user(owner.name).terms.erase(digest);
  visit_tokens({owner.name}, [&](const UserInfo& holder, const std::string& made, const auto& old) {
    if (!keeps_makers_ || old.made_with != digest) return;
    user(holder.name).terms.at(made).earlier_makers.insert(std::string(kSignOnMark) + owner.name);
  });
}

std::set<std::string> UsersEdit::made_by_signing_on(const std::string& name) const {
  const std::string mark = std::string(kSignOnMark) + name;
  std::set<std::string> made;
  visit_tokens({name}, [&](const UserInfo&, const std::string& digest, const TokenTerms& terms) {
    if (terms.earlier_makers.contains(mark)) made.insert(digest);
  });
  return made;
}

UsersChange UsersEdit::finish() && {
  UsersChange change;
  size_t added = 0;
  for (auto& [name, after] : changed_) {
    const UserInfo* known = before_.named(name);
    if (removed_.contains(name) || (known != nullptr && *known == after)) continue;
    added += known == nullptr ? 1 : 0;
    change.users.push_back(std::move(after));
  }
  if (added > 0 && before_.all().size() + added > kMaxUsers) throw too_many_users_error();
  for (const auto& [name, account] : removed_) {
    change.removed.push_back(name);
    if (account) change.removed_accounts[name] = account;
  }
  return change;
}

}  // namespace chunkwise
