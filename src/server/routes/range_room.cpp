#include "server/routes/range_room.h"

#include <absl/cleanup/cleanup.h>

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

uint64_t memory_for(const Layout& layout, std::span<const Key> cuts) {
  uint64_t bytes = 0;
  for (const Key& cut : cuts) {
    bytes += cut.bytes.size();
  }
  return memory_for(layout, cuts.size(), bytes);
}

std::vector<Key> spaced_evenly(std::span<const Key> cuts, uint64_t ranges) {
  std::vector<Key> kept;
  for (uint64_t index = 1; index < ranges; ++index) {
    kept.push_back(cuts[index * cuts.size() / ranges]);
  }
  return kept;
}

}  // namespace

uint64_t room_for_ranges(const ApiContext& context, TableId table, std::span<const Key> cuts) {
  const Layout& layout = context.store.view().layout();
  const uint64_t each =
      cuts.empty() ? memory_for(layout, 1, 0) : memory_for(layout, cuts) / cuts.size();
  uint64_t taken = context.range_bytes_asked_for;
  for (const auto& [id, other] : layout.tables()) {
    if (id != table) taken += memory_for(layout, layout.count_in(id), layout.cut_bytes_in(id));
  }
  const uint64_t free = std::max(context.env.memory().tight_bytes(), taken) - taken;
  return std::max<uint64_t>(1, free / each);
}

Task<> cut_within_room(const ApiCall& call, TableId table, std::vector<Key> cuts) {
  ApiContext& context = call.context;
  if (const uint64_t room = room_for_ranges(context, table, cuts); cuts.size() >= room) {
    cuts = spaced_evenly(cuts, room);
  }
  const uint64_t bytes = memory_for(context.store.view().layout(), cuts);
  context.range_bytes_asked_for += bytes;
  const absl::Cleanup asked = [&] { context.range_bytes_asked_for -= bytes; };
  const Epoch epoch =
      co_await context.store.client().presplit(table, std::move(cuts), call.deadline());
  co_await context.store.wait_for_second_log(epoch, call.deadline());
}

}  // namespace chunkwise::routes
