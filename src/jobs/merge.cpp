#include "jobs/merge.h"

#include "catalog/intervals.h"

namespace chunkwise::jobs {
namespace {

using catalog::Tile;
using Neighbours = std::vector<Tile>;

// Merging this little takes less time than handing it to another thread.
constexpr size_t kMergeInPlaceBytes = 16 << 10;

struct Merged {
  std::vector<Tile> tiles;
  std::vector<Withheld> withheld;
};

std::vector<Neighbours> group_neighbours(const Share& share, std::vector<Tile> tiles) {
  std::vector<Neighbours> groups;
  auto run = share.runs.begin();
  for (Tile& tile : tiles) {
    const KeyInterval& keys = tile.partial.interval;
    const auto previous_run = run;
    run =
        std::find_if(run, share.runs.end(), [&](const auto& each) { return each.contains(keys); });
    CW_CHECK(run != share.runs.end());
    const bool joins =
        !groups.empty() && run == previous_run &&
        catalog::trim({groups.back().back().partial.interval.end.value(), keys.begin}, share.keys)
            .empty();
    if (!joins) groups.emplace_back();
    groups.back().push_back(std::move(tile));
  }
  return groups;
}

Tile join(const Executor& executor, const PieceCode& code, Neighbours neighbours,
          std::vector<Withheld>* withheld) {
  Tile& first = neighbours.front();
  if (neighbours.size() == 1) return std::move(first);
  std::vector<std::string_view> bodies;
  for (const Tile& tile : neighbours) {
    bodies.emplace_back(tile.partial.body);
    if (&tile != &first) first.absorb(tile);
  }
  try {
    first.partial.body = executor.merge(code, bodies, withheld);
  } catch (const Error& error) {
    if (!is_transient(error.code())) throw;
    throw Error(ErrorCode::kInternal, "partial results do not merge: {}", error.what());
  }
  return std::move(first);
}

}  // namespace

Task<std::vector<Tile>> merge_neighbours(Context& context, const Order& order,
                                         std::vector<Tile> tiles, WithheldResults* keeper) {
  if (!order.round->merge) co_return tiles;
  std::vector<Neighbours> groups = group_neighbours(order.share, std::move(tiles));
  size_t bytes = 0;
  for (const Neighbours& neighbours : groups) {
    for (const Tile& tile : neighbours) {
      bytes +=
          neighbours.size() > 1 ? tile.partial.body.size() + order.round->code.program.size() : 0;
    }
  }
  // Only a first round's results are withheld, so that a head which forgets cannot stall a job.
  const bool withholds =
      keeper != nullptr && !order.round->keep_cuts && keeper->has_room_for(bytes);
  auto work = [&executor = context.executor, round = order.round, withholds,
               groups = std::move(groups)]() mutable {
    Merged merged;
    for (Neighbours& neighbours : groups) {
      merged.tiles.push_back(join(executor, round->code, std::move(neighbours),
                                  withholds ? &merged.withheld : nullptr));
    }
    return merged;
  };
  Merged merged;
  if (bytes <= kMergeInPlaceBytes) {
    merged = work();
  } else {
    merged = co_await context.env.offload(std::move(work));
  }
  if (withholds) keeper->keep(order, std::move(merged.withheld));
  co_return std::move(merged.tiles);
}

}  // namespace chunkwise::jobs
