#include "cluster/state/draft_users.h"

#include <algorithm>
#include <ranges>

namespace chunkwise {
namespace {

bool has_tables(const Layout& layout, DraftId draft) {
  return std::ranges::count(layout.tables() | std::views::values, draft, &TableInfo::draft) > 0;
}

// What a publication does under protocol 6, on which the members of 0.6 must agree. This build's
// nodes then stage only users who are new, and whose rights they have already narrowed.
UsersChange import_as_of_06(const Users& known, const UsersByName& wanted) {
  UsersChange change;
  size_t total = known.all().size();
  for (const auto& [name, user] : wanted) {
    const UserInfo* existing = known.named(name);
    if (existing == nullptr && !known.is_retired(name)) {
      change.users.push_back(user);
      ++total;
    } else if (existing != nullptr && existing->tokens.empty()) {
      UserInfo& merged = change.users.emplace_back(*existing);
      merged.rights.insert(user.rights.begin(), user.rights.end());
      merged.groups.insert(user.groups.begin(), user.groups.end());
      merged.on_all_tables = std::max(merged.on_all_tables, user.on_all_tables);
    }
  }
  if (total > kMaxUsers) throw too_many_users_error();
  return change;
}

}  // namespace

void DraftUsers::stage(const StageUsers& stage, const Layout& layout) {
  if (!stage.draft || !has_tables(layout, stage.draft)) throw table_dropped_error();
  Staged staged{{stage.users, stage.removed}, stage.creators};
  if (const auto earlier = drafts_.find(stage.draft); earlier != drafts_.end()) {
    const auto& [saved, creators] = earlier->second;
    staged.saved.users.insert(saved.users.begin(), saved.users.end());
    staged.saved.removed.insert(saved.removed.begin(), saved.removed.end());
    staged.creators.insert(creators.begin(), creators.end());
  }
  if (staged.saved.users.size() > kMaxUsers) throw too_many_users_error();
  drafts_[stage.draft] = std::move(staged);
}

LayoutChange DraftUsers::publish(DraftId draft, LayoutChange change, const Layout& layout,
                                 Epoch epoch) const {
  const auto found = drafts_.find(draft);
  if (found == drafts_.end()) return change;
  const auto& [saved, creators] = found->second;
  const Users& known = layout.users();
  UsersChange imported = layout.protocol() >= kProtocolOf07
                             ? plan_import(layout, saved, /*is_restore=*/true).change
                             : import_as_of_06(known, saved.users);
  if (!imported.empty()) {
    imported.version = epoch;
    imported.users.insert(imported.users.begin(), change.users.users.begin(),
                          change.users.users.end());
    change.users = std::move(imported);
  }
  for (TableInfo& table : change.tables) {
    if (!creators.contains(table.id)) continue;
    const std::string& creator = creators.at(table.id);
    if (saved.users.contains(creator) || known.named(creator) != nullptr) table.creator = creator;
  }
  return change;
}

void DraftUsers::forget_ended(const Layout& layout) {
  std::erase_if(drafts_, [&](const auto& each) { return !has_tables(layout, each.first); });
}

}  // namespace chunkwise
