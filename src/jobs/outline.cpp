#include "jobs/outline.h"

namespace chunkwise::jobs {
namespace {

// Opening a range costs about as much as scanning this many records, and skipping a block this
// many.
constexpr double kRangeCost = 200;
constexpr double kSkipCost = 10;
// One value of the leading key is cut only into parts of at least this much of the view.
constexpr double kLeastPartOfOneKey = 1.0 / 64;

double cost_of(const BlockSummary& block) {
  return block.skippable ? kSkipCost : static_cast<double>(block.records);
}

}  // namespace

Outline outline_of(const View& view, std::span<const ColumnBounds> bounds, size_t most_steps) {
  const std::vector<BlockSummary> blocks = view.summarize({}, bounds);
  double total = 0;
  for (const BlockSummary& block : blocks) {
    total += cost_of(block);
  }
  const double least_step = std::max(total / static_cast<double>(most_steps), kRangeCost + 1);
  Outline outline{{view.keys.begin, kRangeCost}};
  for (const BlockSummary& block : blocks) {
    const auto& [begin, cost] = outline.back();
    if (cost >= least_step && begin < block.begin && view.keys.contains(block.begin)) {
      if (const auto prefix = leading_prefix(view.schema, block.begin.bytes);
          begin.bytes < prefix) {
        outline.emplace_back(Key{Bytes(prefix)}, 0);
      } else if (cost >= kLeastPartOfOneKey * total) {
        outline.emplace_back(block.begin, 0);
      }
    }
    outline.back().second += cost_of(block);
  }
  return outline;
}

double cost_of(const View& view, std::span<const ColumnBounds> bounds) {
  double total = kRangeCost;
  view.for_each_block([&](const Segment&, const Block& block, const Key&) {
    total += cost_of(BlockSummary{.records = block.records, .skippable = !block.may_match(bounds)});
  });
  return total;
}

double cost_of(const Outline& outline) {
  double total = 0;
  for (const auto& [begin, cost] : outline) {
    total += cost;
  }
  return total;
}

void add_outlined(std::vector<catalog::Chunk>& chunks, catalog::Chunk whole,
                  const Outline& outline) {
  const std::optional<Key> end = whole.keys.end;
  whole.cost = cost_of(outline);
  chunks.push_back(std::move(whole));
  for (size_t i = 0; outline.size() > 1 && i < outline.size(); ++i) {
    const KeyInterval keys{outline[i].first, i + 1 < outline.size() ? outline[i + 1].first : end};
    chunks.push_back({catalog::ChunkSize::kBlock, keys, outline[i].second});
  }
}

}  // namespace chunkwise::jobs
