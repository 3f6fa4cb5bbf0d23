#include "server/routes/range_room.h"

#include <absl/cleanup/cleanup.h>

namespace chunkwise::routes {
namespace {

// As measured on the log's leader, which keeps the most about each.
constexpr uint64_t kBytesPerRange = 2048;
constexpr uint64_t kBytesPerReplica = 1536;
constexpr uint64_t kShortKeyBytes = 16;  // Those figures include so much.
constexpr uint64_t kCopiesOfKey = 16;
// A node that starts gets the whole layout in one message. The rest of it is for later splits.
constexpr uint64_t kMostEncodedBytes = kMaxMessageBytes / 2;
constexpr uint64_t kEncodedBytesPerRange = 112;

uint64_t memory_for(const Layout& layout, uint64_t ranges, uint64_t cut_bytes) {
  const uint64_t nodes = std::max<size_t>(1, layout.nodes().size());
  return ranges * (kBytesPerRange + kBytesPerReplica * layout.copies() / nodes) +
         kCopiesOfKey * (cut_bytes - std::min(cut_bytes, ranges * kShortKeyBytes));
}

uint64_t encoded_size_for(const Layout& /*layout*/, uint64_t ranges, uint64_t cut_bytes) {
  return ranges * kEncodedBytesPerRange + 2 * cut_bytes;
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

}  // namespace

uint64_t room_for_ranges(const ApiContext& context, TableId table, std::span<const Key> cuts) {
  const Layout& layout = context.store.view().layout();
  const uint64_t count = std::max<uint64_t>(1, cuts.size());
  const uint64_t bytes = bytes_of(cuts);
  const auto room_in = [&](uint64_t limit, auto cost) {
    uint64_t taken = cost(layout, context.ranges_asked_for, context.cut_bytes_asked_for);
    for (const auto& [id, other] : layout.tables()) {
      if (id != table) taken += cost(layout, layout.count_in(id), layout.cut_bytes_in(id));
    }
    return (std::max(limit, taken) - taken) / (cost(layout, count, bytes) / count);
  };
  return std::max<uint64_t>(1, std::min(room_in(context.env.memory().tight_bytes(), memory_for),
                                        room_in(kMostEncodedBytes, encoded_size_for)));
}

Task<> cut_within_room(const ApiCall& call, TableId table, std::vector<Key> cuts) {
  ApiContext& context = call.context;
  if (const uint64_t room = room_for_ranges(context, table, cuts); cuts.size() >= room) {
    cuts = spaced_evenly(cuts, room);
  }
  const uint64_t count = cuts.size();
  const uint64_t bytes = bytes_of(cuts);
  context.ranges_asked_for += count;
  context.cut_bytes_asked_for += bytes;
  const absl::Cleanup asked = [&] {
    context.ranges_asked_for -= count;
    context.cut_bytes_asked_for -= bytes;
  };
  const Epoch epoch =
      co_await context.store.client().presplit(table, std::move(cuts), call.deadline());
  co_await context.store.wait_for_second_log(epoch, call.deadline());
}

}  // namespace chunkwise::routes
