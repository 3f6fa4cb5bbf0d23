#include "ingest/disk_share.h"

#include <ranges>

#include "base/protocol.h"
#include "cluster/state/state.h"

namespace chunkwise {
namespace {

constexpr uint64_t kAllowedBytes = 1 << 20;
constexpr Duration kAllowedTime = 10s;
// A holder that hangs must not hold up writes that the others can take.
constexpr Duration kPatience = 300ms;
constexpr uint64_t kMostRoomBesideDrafts = uint64_t{1} << 30;

// About half of what it takes once the log has it too (cluster/state/loads.cpp).
uint64_t memory_of(const Segment& part) {
  return 1000 + (part.blocks().empty() ? 0 : 6 * part.blocks().front().first_key.bytes.size());
}

}  // namespace

struct DiskShares::CheckShare {
  static constexpr std::string_view kMethod = "ingest.check_disk_share";
  using Reply = Empty;

  std::string creator;  // Empty for all the tables in drafts.
  bool only_deletes = false;
  bool is_page = false;

  CW_FIELDS(creator, only_deletes, is_page)
};

DiskShares::DiskShares(Env& env, const ClusterView& view, LogClient& log, const PeerHealth& health,
                       const ReplicaStore& store, const ChunkHolder& holder)
    : env_(env),
      view_(view),
      log_(log),
      health_(health),
      store_(store),
      holder_(holder),
      service_(env.rpc()) {
  service_.serve<CheckShare>([this](CheckShare check) -> Task<Empty> {
    co_await check_own_disk(std::move(check));
    co_return Empty{};
  });
}

Task<> DiskShares::require(TableId table, const WriteBatch& batch, std::string writer,
                           bool is_page) {
  const Layout& layout = view_.layout();
  const TableInfo* info = layout.table(table);
  if (info == nullptr) co_return;
  if (!layout.users().has_quota(writer) || !layout.users().has_quota(info->creator)) {
    if (is_page && info->draft) co_await require_room_beside_drafts(bytes_by_holder(table, batch));
    co_return;
  }
  const auto rows = std::views::iota(size_t{0}, batch.size());
  const CheckShare check{
      info->creator, std::ranges::all_of(rows, [&](size_t row) { return batch.is_delete(row); }),
      is_page};
  const std::map<NodeId, uint64_t> holders = bytes_by_holder(table, batch);
  co_await check_own_disk(check);
  std::vector<Task<>> checks;
  for (const auto& [node, bytes] : holders) {
    if (node != view_.self()) checks.push_back(check_holder(node, bytes, check));
  }
  co_await when_all(std::move(checks));
}

std::map<NodeId, uint64_t> DiskShares::bytes_by_holder(TableId table,
                                                       const WriteBatch& batch) const {
  std::map<NodeId, uint64_t> holders;
  const uint64_t bytes = batch.byte_size();
  for (size_t row = 0; row < batch.size();) {
    const Range& range = view_.layout().range_at(table, Key{Bytes(batch.key(row))});
    const size_t end = range.keys.end ? batch.lower_bound(*range.keys.end) : batch.size();
    for (const Holder& holder : range.holders) {
      holders[holder.node] += bytes * (end - row) / batch.size();
    }
    row = end;
  }
  return holders;
}

// One small disk among large ones stops nothing, as its ranges move.
Task<> DiskShares::require_room_beside_drafts(std::map<NodeId, uint64_t> holders) {
  // A node of 0.6 would take the question for one about the administrator's tables.
  if (protocol_in_force() < kProtocolOf07)
    std::erase_if(holders, [&](const auto& holder) { return holder.first != view_.self(); });
  Completions<> checks;
  for (const auto& [node, bytes] : holders) {
    checks.add(node == view_.self() ? check_own_disk({}) : check_holder(node, bytes, {}));
  }
  for (size_t refusals = 0; checks.pending() > 0;) {
    auto check = co_await checks.next();
    if (!check.result && ++refusals == majority_of(holders.size())) check.result.take();
  }
}

Task<> DiskShares::check_holder(NodeId node, uint64_t bytes, CheckShare check) {
  if (view_.layout().node(node) == nullptr || health_.state(node) >= PeerState::kSilent) co_return;
  if (env_.now() - tidied_ > kAllowedTime) {
    tidied_ = env_.now();
    std::erase_if(allowances_, [&](const auto& entry) { return entry.second.until < tidied_; });
  }
  const std::tuple key(node, check.creator, check.only_deletes, check.is_page);
  if (Allowance& left = allowances_[key]; bytes < left.bytes && env_.now() < left.until) {
    left.bytes -= bytes;
    co_return;
  }
  const bool is_page = check.is_page;
  Result<Empty> answer =
      co_await attempt(env_.rpc().call(view_.address_of(node), std::move(check), kPatience));
  if (!answer && (answer.error().code() == ErrorCode::kLimitExceeded ||
                  (is_page && answer.error().code() == ErrorCode::kOverloaded))) {
    allowances_.erase(key);
    answer.take();
  }
  allowances_[key] = {kAllowedBytes, env_.now() + kAllowedTime};
}

bool DiskShares::has_made(const std::string& creator, TableId table) const {
  const TableInfo* info = view_.layout().table(table);
  return info != nullptr &&
         (creator.empty() ? static_cast<bool>(info->draft) : info->creator == creator);
}

// The log counts only open loads. The parts of a page that was refused or repeated also stay for a
// while, and so do those that have committed.
Task<> DiskShares::check_own_memory(std::string creator) {
  const uint64_t quarter = env_.memory().limit() / 4;
  uint64_t logged = 0;
  uint64_t stray = 0;
  std::map<ChunkId, uint64_t> doubtful;
  for (const auto& [id, part] : store_.staged()) {
    if (!has_made(creator, part->label().table)) continue;
    if (holder_.is_in_log(ChunkId{id})) {
      logged += memory_of(*part);
    } else {
      stray += doubtful[ChunkId{id}] = memory_of(*part);
    }
  }
  if (stray > quarter) {
    const auto ids = std::views::keys(doubtful);
    const LogReply reply = co_await log_.query(
        encode(Question(AskNeededParts{{ids.begin(), ids.end()}})), env_.now() + kAllowedTime);
    for (const ChunkId id : decode<AskNeededParts::Answer>(reply.bytes)) {
      stray -= doubtful.at(id);
      logged += doubtful.at(id);
    }
  }
  if (stray <= quarter && stray + 2 * logged <= 3 * quarter) co_return;
  throw Error(stray > quarter ? ErrorCode::kLimitExceeded : ErrorCode::kOverloaded,
              "recent loads into the tables that {} has made have as many parts on {} as "
              "node_memory_bytes has room for; try again in a few minutes, with larger pages",
              creator, env_.address());
}

Task<> DiskShares::check_own_disk(CheckShare check) {
  const auto& [creator, only_deletes, is_page] = check;
  if (is_page) co_await check_own_memory(creator);
  uint64_t taken = 0;
  uint64_t largest = 0;
  for (const ReplicaPtr& replica : store_.replicas()) {
    if (!has_made(creator, replica->label().table)) continue;
    taken += replica->bytes();
    largest = std::max(largest, replica->bytes());
  }
  for (const auto& [id, part] : store_.staged()) {
    if (has_made(creator, part->label().table)) taken += part->image()->size();
  }
  // A disk that hangs must not hold up writes that other nodes can store.
  auto space = co_await within(100ms, attempt(env_.disk().space()));
  if (!space || !*space || (*space)->total_bytes == 0) co_return;
  const auto [free, total, kept] = **space;
  if (creator.empty()) {
    const uint64_t room = std::min(total / 16, kMostRoomBesideDrafts);
    if (free >= kept + room || taken < room) co_return;
    throw Error(
        ErrorCode::kLimitExceeded,
        "the tables that are being restored or loaded take {} MiB on {} so far, and more "
        "would leave no room for writes to others; drop a table, or add nodes or larger disks",
        taken >> 20, env_.address());
  }
  // On a small disk, a flush and a merge would take the rest. Writes stop a little before deletes.
  const uint64_t needed = kept + store_.memory_bytes() + largest + (only_deletes ? 0 : total / 16);
  if (taken <= free * (only_deletes ? 3 : 1) && (needed <= free || taken < total / 4)) co_return;
  // Otherwise something else has filled this disk, and another node may take the write.
  const bool is_their_doing = taken >= (total - free) / 3;
  throw Error(
      is_their_doing ? ErrorCode::kLimitExceeded : ErrorCode::kUnavailable,
      "the tables that {} has made take {} MiB on {}, which leaves too little of its disk free; "
      "{}drop a table, add nodes, or have an administrator make the table",
      creator, taken >> 20, env_.address(), only_deletes ? "" : "delete records, ");
}

}  // namespace chunkwise
