#include "ingest/disk_share.h"

namespace chunkwise {

Task<> require_disk_share(Env& env, const Layout& layout, const ReplicaStore& store, TableId table,
                          std::string writer, bool only_deletes) {
  const TableInfo* info = layout.table(table);
  if (info == nullptr || !layout.users().has_quota(writer) ||
      !layout.users().has_quota(info->creator)) {
    co_return;
  }
  const std::string creator = info->creator;
  const auto is_theirs = [&](TableId id) {
    const TableInfo* other = layout.table(id);
    return other != nullptr && other->creator == creator;
  };
  uint64_t taken = 0;
  uint64_t largest = 0;
  for (const ReplicaPtr& replica : store.replicas()) {
    if (!is_theirs(replica->label().table)) continue;
    taken += replica->bytes();
    largest = std::max(largest, replica->bytes());
  }
  for (const auto& [id, part] : store.staged()) {
    if (is_theirs(part->label().table)) taken += part->image()->size();
  }
  // A disk that hangs must not hold up writes that other nodes can store.
  auto space = co_await within(100ms, attempt(env.disk().space()));
  if (!space || !*space || (*space)->total_bytes == 0) co_return;
  const auto [free, total, kept] = **space;
  // On a small disk, a flush and a merge would take the rest. Writes stop a little before deletes.
  const uint64_t needed = kept + store.memory_bytes() + largest + (only_deletes ? 0 : total / 16);
  if (taken <= free * (only_deletes ? 3 : 1) && (needed <= free || taken < total / 4)) co_return;
  // Otherwise something else has filled this disk, and another node may take the write.
  const bool is_their_doing = taken >= (total - free) / 3;
  throw Error(
      is_their_doing ? ErrorCode::kLimitExceeded : ErrorCode::kUnavailable,
      "the tables that {} has made take {} MiB on {}, which leaves too little of its disk free; "
      "{}drop a table, add nodes, or have an administrator make the table",
      creator, taken >> 20, env.address(), only_deletes ? "" : "delete records, ");
}

}  // namespace chunkwise
