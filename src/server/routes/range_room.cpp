#include "server/routes/range_room.h"

#include <absl/cleanup/cleanup.h>

#include "cluster/layout_size.h"

namespace chunkwise::routes {
namespace {

// As measured on the log's leader, which keeps the most about each.
constexpr uint64_t kBytesPerRange = 2048;
constexpr uint64_t kBytesPerReplica = 1536;
constexpr uint64_t kShortKeyBytes = 16;  // Those figures include so much.
constexpr uint64_t kCopiesOfKey = 16;

uint64_t memory_for(const Layout& layout, uint64_t ranges, uint64_t cut_bytes) {
  const uint64_t nodes = std::max<size_t>(1, layout.nodes().size());
  return ranges * (kBytesPerRange + kBytesPerReplica * layout.copies() / nodes) +
         kCopiesOfKey * (cut_bytes - std::min(cut_bytes, ranges * kShortKeyBytes));
}

uint64_t encoded_size_for(const Layout& /*layout*/, uint64_t ranges, uint64_t cut_bytes) {
  return encoded_bytes_of_ranges(ranges, cut_bytes);
}

uint64_t bytes_of(std::span<const Key> cuts) {
  uint64_t bytes = 0;
  for (const Key& cut : cuts) {
    bytes += cut.bytes.size();
  }
  return bytes;
}

std::vector<Key> spaced_evenly(std::span<const Key> cuts, uint64_t ranges) {
  std::vector<Key> kept;
  for (uint64_t index = 1; index < ranges; ++index) {
    kept.push_back(cuts[index * cuts.size() / ranges]);
  }
  return kept;
}

// Beside the other tables' ranges, and some more that are not in the layout yet.
uint64_t room_beside(const ApiContext& context, TableId table, std::span<const Key> cuts,
                     uint64_t more_ranges, uint64_t more_cut_bytes) {
  const Layout& layout = context.store.view().layout();
  const uint64_t count = std::max<uint64_t>(1, cuts.size());
  const uint64_t bytes = bytes_of(cuts);
  // A user with a quota leaves as much free as that user's tables take.
  const std::string creator = layout.table(table) != nullptr ? layout.table(table)->creator : "";
  const uint64_t own_weight = layout.users().has_quota(creator) ? 2 : 1;
  const auto room_in = [&](uint64_t limit, auto cost) {
    uint64_t taken = cost(layout, more_ranges, more_cut_bytes);
    for (const auto& [id, other] : layout.tables()) {
      const uint64_t weight = other.creator == creator ? own_weight : 1;
      if (id != table) taken += weight * cost(layout, layout.count_in(id), layout.cut_bytes_in(id));
    }
    return (std::max(limit, taken) - taken) / (own_weight * cost(layout, count, bytes) / count);
  };
  return std::max<uint64_t>(1, std::min(room_in(context.env.memory().tight_bytes(), memory_for),
                                        room_in(kLayoutBytesForPresplits, encoded_size_for)));
}

bool still_fit(const ApiContext& context, TableId table, std::span<const Key> cuts) {
  return cuts.size() < room_beside(context, table, cuts, 0, 0);
}

// None if the table has been dropped.
RangeId first_range_of(const Layout& layout, TableId table) {
  return layout.table(table) == nullptr ? RangeId{} : layout.range_at(table, Key{}).id;
}

// It waits for the presplit's first step, which could otherwise commit after the cuts have been
// taken back. A later step names the ranges that it splits, so it would then be stale.
Task<> until_crowded_out(const ApiContext& context, TableId table, std::span<const Key> cuts) {
  ClusterView& view = context.store.view();
  const RangeId uncut = first_range_of(view.layout(), table);
  while (first_range_of(view.layout(), table) == uncut || still_fit(context, table, cuts)) {
    for (const Epoch seen = view.layout().version(); view.layout().version() == seen;) {
      co_await view.reach(view.epoch().next());
    }
  }
}

// A node learns of other nodes' presplits only from the layout. So this stops as soon as that has
// no room for all the cuts, and returns false: the caller must then replace those that were made.
// Of several at once, the last in the log sees all the others.
Task<bool> try_to_cut(const ApiCall& call, TableId table, const std::vector<Key>& cuts) {
  ApiContext& context = call.context;
  const uint64_t bytes = bytes_of(cuts);
  context.ranges_asked_for += cuts.size();
  context.cut_bytes_asked_for += bytes;
  const absl::Cleanup asked = [&context, count = cuts.size(), bytes] {
    context.ranges_asked_for -= count;
    context.cut_bytes_asked_for -= bytes;
  };
  Epoch epoch;
  {
    Completions<std::optional<Epoch>> first;
    first.add([&]() -> Task<std::optional<Epoch>> {
      co_await until_crowded_out(context, table, cuts);
      co_return std::nullopt;
    });
    first.add([&]() -> Task<std::optional<Epoch>> {
      co_return co_await context.store.client().presplit(table, cuts, call.deadline(),
                                                         call.permit(table));
    });
    const std::optional<Epoch> done = (co_await first.next()).result.take();
    if (!done || !still_fit(context, table, cuts)) co_return false;
    epoch = *done;
  }
  co_await context.store.wait_for_second_log(epoch, call.deadline());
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
  return room_beside(context, table, cuts, context.ranges_asked_for, context.cut_bytes_asked_for);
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
