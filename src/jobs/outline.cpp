#include "jobs/outline.h"

#include <algorithm>
#include <cmath>

#include "exchange/part.h"

namespace chunkwise::jobs {
namespace {

// Opening a range costs about as much as scanning this many records, and skipping a block this
// many.
constexpr double kRangeCost = 200;
constexpr double kSkipCost = 10;
// One value of the leading key is cut only into parts of at least this much of the view.
constexpr double kLeastPartOfOneKey = 1.0 / 64;

// A layer's cost is judged from this many blocks.
constexpr size_t kBlocksForCost = 4;

// A block, standing for itself and those up to the next sample of its layer.
struct Sample {
  const Key* begin = nullptr;
  double cost = 0;
};

std::span<const Block> blocks_in(const Layer& layer, const KeyInterval& keys) {
  const Segment& segment = *layer.segment;
  const std::span<const Block> blocks = segment.blocks();
  const KeyInterval& own = segment.label().keys;
  if (blocks.empty() || (keys.contains(own) && layer.keys.contains(own))) return blocks;
  const size_t first = segment.find_block(std::max(layer.keys.begin, keys.begin).bytes);
  size_t last = blocks.size() - 1;
  for (const auto* end : {&keys.end, &layer.keys.end}) {
    if (*end && !(blocks[last].first_key < **end)) last = segment.find_block((*end)->bytes);
  }
  return blocks.subspan(first, std::max(first, last) - first + 1);
}

// Every block, or evenly spaced ones if there are more than `most`. Unsorted.
std::vector<Sample> sample(const View& view, std::span<const ColumnBounds> bounds, size_t most) {
  std::vector<std::span<const Block>> layers;
  size_t total = 0;
  for (const Layer& layer : view.layers) {
    total += layers.emplace_back(blocks_in(layer, view.keys)).size();
  }
  const size_t stride = total / most + 1;
  std::vector<Sample> samples;
  for (const std::span<const Block> blocks : layers) {
    for (size_t i = 0; i < blocks.size(); i += stride) {
      const Block& block = blocks[i];
      const double each = exchange::is_of_part(view) ? scratch_cost_of(block)
                          : block.may_match(bounds)  ? block.records
                                                     : kSkipCost;
      const auto count = static_cast<double>(std::min(stride, blocks.size() - i));
      samples.push_back({&std::max(block.first_key, view.keys.begin), each * count});
    }
  }
  return samples;
}

double cost_of(std::span<const Sample> samples) {
  double total = 0;
  for (const Sample& each : samples) {
    total += each.cost;
  }
  return total;
}

}  // namespace

double scratch_cost_of(const Block& block) {
  constexpr uint64_t kBytesPerRecord = 64;
  return static_cast<double>(
      std::max<uint64_t>(block.records, block.plain_bytes / kBytesPerRecord));
}

Outline outline_of(const View& view, std::span<const ColumnBounds> bounds, size_t most_steps) {
  std::vector<Sample> samples = sample(view, bounds, 2 * most_steps);
  std::ranges::sort(samples, {}, [](const Sample& each) -> const Key& { return *each.begin; });
  const double total = cost_of(samples);
  const double least_step = std::max(total / static_cast<double>(most_steps), kRangeCost + 1);
  Outline outline{{view.keys.begin, kRangeCost}};
  // A block that began before the view may have little in it, and is no sign of a large key.
  bool after_stub = false;
  for (const Sample& each : samples) {
    const auto& [begin, cost] = outline.back();
    if (cost >= least_step && begin < *each.begin && view.keys.contains(*each.begin)) {
      if (const auto prefix = leading_prefix(view.schema, each.begin->bytes);
          begin.bytes < prefix) {
        outline.emplace_back(Key{Bytes(prefix)}, 0);
      } else if (!after_stub && cost >= kLeastPartOfOneKey * total) {
        outline.emplace_back(*each.begin, 0);
      }
    }
    outline.back().second += each.cost;
    after_stub = each.begin == &view.keys.begin;
  }
  return outline;
}

double cost_of(const View& view, std::span<const ColumnBounds> bounds) {
  if (exchange::is_of_part(view)) return kRangeCost + cost_of(sample(view, bounds, kBlocksForCost));
  double cost = kRangeCost;
  for (const Layer& layer : view.layers) {
    const std::span<const Block> blocks = blocks_in(layer, view.keys);
    if (blocks.empty()) continue;
    const double records = static_cast<double>(layer.segment->records()) /
                           static_cast<double>(layer.segment->blocks().size());
    const size_t count = bounds.empty() ? 0 : std::min(kBlocksForCost, blocks.size());
    double skipped = 0;
    for (size_t i = 0; i < count; ++i) {
      const Block& block = blocks[(2 * i + 1) * blocks.size() / (2 * count)];
      if (!block.may_match(bounds)) skipped += 1 / static_cast<double>(count);
    }
    cost += static_cast<double>(blocks.size()) * std::lerp(records, kSkipCost, skipped);
  }
  return cost;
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
