#include "server/routes/range_room.h"

#include <absl/cleanup/cleanup.h>

#include "cluster/layout_size.h"

namespace chunkwise::routes {
namespace {

// Larger ones take turns: a step on its way through the log has many more copies than its ranges.
constexpr uint64_t kSmallPresplitBytes = 64 << 10;

std::vector<Key> spaced_evenly(std::span<const Key> cuts, uint64_t ranges) {
  std::vector<Key> kept;
  for (uint64_t index = 1; index < ranges; ++index) {
    kept.push_back(cuts[index * cuts.size() / ranges]);
  }
  return kept;
}

// A user who must wait for the log does so without the turn.
Task<Semaphore::Permit> take_turn(const ApiCall& call, TableId table, uint64_t bytes) {
  ClusterView& view = call.context.store.view();
  const TableInfo* info = view.layout().table(table);
  const auto account = ChangeAccount::of_maker(info != nullptr ? info->creator : "", view.layout());
  while (true) {
    co_await view.await_room_in_history(account, call.deadline());
    if (bytes <= kSmallPresplitBytes) co_return Semaphore::Permit();
    auto turn = co_await until(call.deadline(), call.context.large_presplits.acquire());
    if (!turn) throw Error(ErrorCode::kUnavailable, "the node is busy with other presplits");
    if (view.has_room_in_history(account)) co_return std::move(*turn);
  }
}

// False if other tables have taken the room meanwhile, so that the log refused a step. The caller
// must then replace the cuts that were made.
Task<bool> try_to_cut(const ApiCall& call, TableId table, const std::vector<Key>& cuts) {
  ApiContext& context = call.context;
  const uint64_t bytes = size_of_cuts(cuts).cut_bytes;
  context.ranges_asked_for += cuts.size();
  context.cut_bytes_asked_for += bytes;
  const absl::Cleanup asked = [&context, count = cuts.size(), bytes] {
    context.ranges_asked_for -= count;
    context.cut_bytes_asked_for -= bytes;
  };
  const Semaphore::Permit turn = co_await take_turn(call, table, bytes);
  ClusterClient& client = context.store.client();
  Result<Epoch> epoch =
      co_await attempt(client.presplit(table, cuts, call.deadline(), call.permit(table)));
  if (!epoch && epoch.error().code() == ErrorCode::kLimitExceeded && !cuts.empty() &&
      cuts.size() <= kMaxCuts) {
    co_await client.refresh(call.deadline());
    co_return false;
  }
  co_await context.store.wait_for_second_log(epoch.take(), call.deadline());
  co_return true;
}

std::vector<Key> cuts_of(const Layout& layout, TableId table) {
  std::vector<Key> cuts;
  for (const Range* range : layout.ranges_in(table)) {
    if (range->keys.begin != Key{}) cuts.push_back(range->keys.begin);
  }
  return cuts;
}

}  // namespace

uint64_t room_for_ranges(const ApiContext& context, TableId table, std::span<const Key> cuts) {
  return room_for_ranges(context.store.view().layout(), context.env.memory().limit(), table,
                         size_of_cuts(cuts),
                         {context.ranges_asked_for, context.cut_bytes_asked_for});
}

Task<> cut_within_room(const ApiCall& call, TableId table, std::vector<Key> cuts) {
  while (true) {
    if (const uint64_t room = room_for_ranges(call.context, table, cuts); cuts.size() >= room) {
      cuts = spaced_evenly(cuts, room);
      continue;
    }
    if (co_await try_to_cut(call, table, cuts)) co_return;
    cuts = spaced_evenly(cuts, (cuts.size() + 1) / 2);
  }
}

Task<> cut_exactly(const ApiCall& call, const TableInfo& table, std::vector<Key> cuts) {
  const auto no_room_error = [&](std::string_view detail) {
    return Error(ErrorCode::kLimitExceeded,
                 "node_memory_bytes ({} MiB) and the limit on all ranges together leave {}",
                 call.context.env.memory().limit() >> 20, detail);
  };
  if (const uint64_t room = room_for_ranges(call.context, table.id, cuts); cuts.size() >= room) {
    throw no_room_error(fmt::format("room for {} ranges of {}, not {}; ask for fewer", room,
                                    table.name, cuts.size() + 1));
  }
  std::vector<Key> earlier = cuts_of(call.context.store.view().layout(), table.id);
  if (co_await try_to_cut(call, table.id, cuts)) co_return;
  co_await cut_within_room(call, table.id, std::move(earlier));
  throw no_room_error(
      fmt::format("no room for {} ranges of {} beside those that other tables got meanwhile; try "
                  "again, or ask for fewer",
                  cuts.size() + 1, table.name));
}

}  // namespace chunkwise::routes
