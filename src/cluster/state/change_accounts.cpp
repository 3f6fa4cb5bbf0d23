#include "cluster/state/change_accounts.h"

#include "cluster/layout_size.h"

namespace chunkwise {
namespace {

std::optional<ChangeAccount> account_of(const LayoutChange& change, const Layout& layout) {
  const TableInfo* table = change.ranges.empty() ? nullptr : layout.table(change.ranges[0].table);
  if (!change.tables.empty()) table = &change.tables.front();
  if (table != nullptr) return ChangeAccount::of_maker(table->creator, layout);
  if (!change.tags.empty()) return ChangeAccount::of_maker(change.tags.front().owner, layout);
  if (!change.users.users.empty()) return ChangeAccount::of_rights(change.users.users.front().name);
  return std::nullopt;
}

}  // namespace

Error ChangeAccount::refusal() const {
  std::string what = "the tables and tags that administrators have made";
  if (!user.empty()) what = fmt::format("the tables and tags that {} has made", user);
  if (is_for_rights) what = fmt::format("the rights of {}", user);
  return {ErrorCode::kUnavailable,
          "{} have had too many large changes in a short time; try again in half a minute", what};
}

void ChangeAccounts::add(const LayoutChange& change, const Layout& layout) {
  const std::optional<ChangeAccount> account = account_of(change, layout);
  if (!account) return;
  if (entries_.empty() || entries_.back().epoch != change.epoch ||
      entries_.back().account != *account)
    entries_.push_back({change.epoch, *account, 0});
  const uint64_t bytes = described_bytes(change);
  entries_.back().bytes += bytes;
  bytes_[*account] += bytes;
}

void ChangeAccounts::trim(Epoch through) {
  for (; !entries_.empty() && entries_.front().epoch <= through; entries_.pop_front()) {
    const Entry& entry = entries_.front();
    bytes_[entry.account] -= entry.bytes;
    if (bytes_[entry.account] == 0) bytes_.erase(entry.account);
  }
}

bool ChangeAccounts::has_room(const ChangeAccount& account, uint64_t node_memory) const {
  constexpr uint64_t kMemoryPerByte = 32;
  const auto found = bytes_.find(account);
  return found == bytes_.end() || found->second <= node_memory / kMemoryPerByte;
}

}  // namespace chunkwise
