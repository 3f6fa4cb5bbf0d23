#include "cluster/state/draft_users.h"

#include <algorithm>
#include <ranges>

namespace chunkwise {
namespace {

bool has_tables(const Layout& layout, DraftId draft) {
  return std::ranges::count(layout.tables() | std::views::values, draft, &TableInfo::draft) > 0;
}

}  // namespace

std::vector<UserInfo> users_to_import(const Users& known, const UsersByName& wanted, bool merges) {
  std::vector<UserInfo> users;
  size_t total = known.all().size();
  for (const auto& [name, user] : wanted) {
    const UserInfo* existing = known.named(name);
    if (existing == nullptr && !known.is_retired(name)) {
      users.push_back(user);
      ++total;
    } else if (existing != nullptr && merges && existing->tokens.empty()) {
      UserInfo& merged = users.emplace_back(*existing);
      merged.rights.insert(user.rights.begin(), user.rights.end());
      merged.groups.insert(user.groups.begin(), user.groups.end());
      merged.on_all_tables = std::max(merged.on_all_tables, user.on_all_tables);
    }
  }
  if (total > kMaxUsers) throw too_many_users_error();
  return users;
}

void DraftUsers::stage(const StageUsers& stage, const Layout& layout) {
  if (!stage.draft || !has_tables(layout, stage.draft)) throw table_dropped_error();
  Staged staged{stage.users, stage.creators};
  if (const auto earlier = drafts_.find(stage.draft); earlier != drafts_.end()) {
    staged.users.insert(earlier->second.users.begin(), earlier->second.users.end());
    staged.creators.insert(earlier->second.creators.begin(), earlier->second.creators.end());
  }
  if (staged.users.size() > kMaxUsers) throw too_many_users_error();
  drafts_[stage.draft] = std::move(staged);
}

LayoutChange DraftUsers::publish(DraftId draft, LayoutChange change, const Users& known,
                                 Epoch epoch) const {
  const auto found = drafts_.find(draft);
  if (found == drafts_.end()) return change;
  const auto& [users, creators] = found->second;
  for (UserInfo& user : users_to_import(known, users, /*merges=*/true)) {
    change.users.version = epoch;
    change.users.users.push_back(std::move(user));
  }
  for (TableInfo& table : change.tables) {
    if (!creators.contains(table.id)) continue;
    const std::string& creator = creators.at(table.id);
    if (users.contains(creator) || known.named(creator) != nullptr) table.creator = creator;
  }
  return change;
}

void DraftUsers::forget_ended(const Layout& layout) {
  std::erase_if(drafts_, [&](const auto& each) { return !has_tables(layout, each.first); });
}

}  // namespace chunkwise
