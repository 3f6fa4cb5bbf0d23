#include "storage/held_layer.h"

#include <algorithm>
#include <cmath>

#include "base/probe.h"
#include "storage/block_index.h"

namespace chunkwise {
namespace {

constexpr uint64_t kTrivialRecords = 8;  // Merging this many costs no more than opening a segment.
constexpr size_t kMaxBottomLayers = 32;
constexpr size_t kMaxUpperLayers = 6;
constexpr size_t kMaxMergedLayers = 256;
// More are the parts of a load, which is merged in any case.
constexpr size_t kMaxLayersWithSolidBlocks = 32;
// A file is rewritten when a replica uses less than one part in this many of it.
constexpr uint64_t kWastefulShare = 8;
constexpr uint64_t kCutSamples = 256;
// How far from the middle a cut may be, as a share of the whole, to keep a leading key in one
// piece.
constexpr double kCutTolerance = 0.25;

// Calls `visit(index, begin, end)` with the rows of each block that are inside the layer's keys.
template <class Visit>
void for_each_block(const Layer& layer, Visit visit) {
  const Segment& segment = *layer.segment;
  const std::vector<Block>& blocks = segment.blocks();
  const KeyInterval& keys = layer.keys;
  BlockIndex index;
  for (size_t i = segment.find_block(keys.begin.bytes); i < blocks.size(); ++i) {
    if (keys.end && *keys.end <= blocks[i].first_key) break;
    const size_t next = segment.block_after(i);
    const auto& block_end =
        next < blocks.size() ? blocks[next].first_key : segment.label().keys.end;
    const bool whole = keys.contains(KeyInterval{blocks[i].first_key, block_end});
    index.open(segment, i);
    visit(index, whole ? 0 : index.lower_bound(keys.begin.bytes),
          whole || !keys.end ? index.size() : index.lower_bound(keys.end->bytes));
  }
}

bool is_wasteful(const HeldLayer& held, DeadVersions versions) {
  const Segment& segment = *held.layer.segment;
  if (held.extent.records < segment.records() / kWastefulShare) return true;
  if (held.layer.through > versions.horizon || held.layer.through <= versions.tagged) return false;
  uint64_t dead = 0;
  for (const Block& block : segment.blocks()) {
    dead += block.marked;
  }
  return dead > segment.records() / kWastefulShare;
}

// As expired_rows, less those that a tag sees.
std::vector<uint8_t> freed_rows(const Layer& layer, BlockIndex& index,
                                std::span<const Expiry> expiries, const TaggedEpochs& tags) {
  std::vector<uint8_t> freed(index.size());
  for (const Expiry& expiry : expiries) {
    const auto expired = expired_rows(index.segment(), index.number(), {&expiry, 1});
    for (uint32_t row = 0; row < index.size(); ++row) {
      const Epoch written = layer.bulk ? layer.through : index.epoch(row);
      if (expired[row] != 0 && !has_tag_in(tags, written, expiry.epoch)) freed[row] = 1;
    }
  }
  return freed;
}

struct Eagerness {
  double percent = 0;
  uint64_t growth = 0;
  size_t free_layers = 0;  // This many may lie above the bottom, whatever their sizes.
};

std::optional<LayerRange> plan(std::span<const HeldLayer> layers, Eagerness eagerness,
                               DeadVersions dead) {
  layers = {layers.begin(), std::ranges::find_if(layers, &HeldLayer::is_unflushed)};
  if (layers.empty()) return std::nullopt;
  const auto bottom = layers.first(count_bottom_layers(layers));
  const auto upper = layers.subspan(bottom.size());
  const Extent below = total_extent(bottom);
  const Extent above = total_extent(upper);
  const auto reaches = [&](uint64_t part, uint64_t whole) {
    return static_cast<double>(part) * 100 >= static_cast<double>(whole) * eagerness.percent;
  };
  const bool outgrown = !upper.empty() && (reaches(above.records, below.records) ||
                                           reaches(above.bytes, below.bytes));
  const auto wasteful = [&](const HeldLayer& held) { return is_wasteful(held, dead); };
  if (outgrown || bottom.size() > kMaxBottomLayers || std::ranges::any_of(bottom, wasteful)) {
    return LayerRange{0, layers.size()};
  }
  if (upper.size() <= eagerness.free_layers) return std::nullopt;
  std::vector<uint64_t> sizes;
  for (const HeldLayer& held : upper) {
    sizes.push_back(held.extent.records);
  }
  const size_t count = layers_to_absorb(sizes, 0, eagerness.growth);
  if (count < 2) return std::nullopt;
  return LayerRange{layers.size() - count, layers.size()};
}

struct Sample {
  Bytes key;
  double bytes = 0;
};

std::vector<Sample> sample_keys(std::span<const HeldLayer> layers) {
  const double all_bytes = static_cast<double>(total_extent(layers).bytes);
  std::vector<Sample> samples;
  for (const HeldLayer& held : layers) {
    const double share = static_cast<double>(held.extent.bytes) / all_bytes;
    const auto wanted = static_cast<uint64_t>(share * kCutSamples) + 2;
    const uint64_t stride = std::max<uint64_t>(held.extent.records / wanted, 1);
    for_each_block(held.layer, [&](BlockIndex& index, uint32_t begin, uint32_t end) {
      const double record_bytes = static_cast<double>(index.block().plain_bytes) / index.size();
      for (uint64_t row = begin; row < end; row += stride) {
        samples.push_back({{}, record_bytes * static_cast<double>(std::min(stride, end - row))});
        index.read_key(row, samples.back().key);
      }
    });
  }
  std::ranges::sort(samples, {}, &Sample::key);
  return samples;
}

}  // namespace

HeldLayer HeldLayer::measure(Layer layer, FileId file) {
  Extent extent;
  for_each_block(layer, [&](const BlockIndex& index, uint32_t begin, uint32_t end) {
    extent += {end - begin, index.block().plain_bytes * (end - begin) / index.size()};
  });
  const bool is_update = layer.is_update();
  return {std::move(layer), file, extent, is_update};
}

size_t layers_to_absorb(std::span<const uint64_t> sizes, uint64_t records, uint64_t growth) {
  size_t absorbed = 0;
  for (size_t count = 1; count <= sizes.size(); ++count) {
    const uint64_t size = sizes[sizes.size() - count];
    if (size <= std::max(growth * records, kTrivialRecords)) absorbed = count;
    records += size;
  }
  return absorbed;
}

Extent total_extent(std::span<const HeldLayer> layers) {
  Extent sum;
  for (const HeldLayer& held : layers) {
    sum += held.extent;
  }
  return sum;
}

size_t count_bottom_layers(std::span<const HeldLayer> layers) {
  for (size_t count = 1; count < layers.size(); ++count) {
    const auto overlaps = [&](const HeldLayer& held) {
      return held.layer.keys.overlaps(layers[count].layer.keys);
    };
    if (std::ranges::any_of(layers.first(count), overlaps) || count > kMaxBottomLayers)
      return count;
  }
  return layers.size();
}

SolidBlocks find_solid_blocks(std::span<const HeldLayer> layers) {
  const size_t bottom = count_bottom_layers(layers);
  SolidBlocks solid{.layers = bottom};
  const std::span upper(layers.begin() + static_cast<ptrdiff_t>(bottom),
                        std::ranges::find_if(layers.subspan(bottom), &HeldLayer::is_unflushed));
  const auto has_two = [](const HeldLayer& held) {
    return held.layer.segment->blocks().size() > 1;
  };
  const auto is_unmeasured = [](const HeldLayer& held) { return held.extent.records == 0; };
  if (upper.size() > kMaxLayersWithSolidBlocks || std::ranges::none_of(upper, has_two) ||
      std::ranges::any_of(upper, is_unmeasured)) {
    return solid;
  }
  struct Start {
    const Block* block;
    size_t layer;
  };
  std::vector<Start> starts;
  for (size_t index = 0; index < bottom + upper.size(); ++index) {
    const Layer& layer = layers[index].layer;
    for (const Block& block : layer.segment->blocks()) {
      if (layer.keys.contains(block.first_key)) starts.push_back({&block, index});
    }
  }
  std::ranges::sort(
      starts, {}, [](const Start& start) { return std::tie(start.block->first_key, start.layer); });
  for (size_t i = 0; i + 1 < starts.size(); ++i) {
    const auto& [block, layer] = starts[i];
    if (layer < bottom || starts[i + 1].layer != layer) continue;
    if (block->marked > block->records / kWastefulShare) continue;
    solid = {solid.records + block->records, std::max(solid.layers, layer + 1)};
  }
  return solid;
}

Extent scattered_extent(std::span<const HeldLayer> layers) {
  const Extent above = total_extent(layers.subspan(count_bottom_layers(layers)));
  const uint64_t solid = find_solid_blocks(layers).records;
  return solid == 0 ? above : above - Extent{solid, above.bytes / above.records * solid};
}

std::optional<LayerRange> plan_compaction(std::span<const HeldLayer> layers, double percent,
                                          DeadVersions dead) {
  const uint64_t below = total_extent(layers.first(count_bottom_layers(layers))).records;
  const uint64_t solid = find_solid_blocks(layers).records;
  const uint64_t scattered = total_extent(layers).records - below - solid;
  if (solid > scattered &&
      static_cast<double>(scattered) * 100 < static_cast<double>(below + solid) * percent) {
    CW_PROBE("storage.solid_layers_spared");
    return plan_least_compaction(layers, dead);
  }
  return plan(layers, {.percent = percent, .growth = 4}, dead);
}

Epoch next_horizon_that_matters(std::span<const HeldLayer> layers, Epoch horizon) {
  Epoch next{UINT64_MAX};
  for (const HeldLayer& held : layers) {
    if (held.layer.through > horizon) next = std::min(next, held.layer.through);
  }
  return next;
}

std::optional<LayerRange> plan_least_compaction(std::span<const HeldLayer> layers,
                                                DeadVersions dead) {
  return plan(layers, {.percent = 100, .growth = 1, .free_layers = kMaxUpperLayers}, dead);
}

LayerRange fit_in_memory(std::span<const HeldLayer> layers, LayerRange wanted,
                         uint64_t open_bytes) {
  if (wanted.size() <= 2) return wanted;
  const auto block_of = [&](size_t index) {
    return layers[index].layer.segment->most_block_bytes();
  };
  // Of the longest runs that fit, the one that rewrites the least for each layer that it saves.
  std::optional<LayerRange> best;
  uint64_t best_cost = UINT64_MAX;
  uint64_t open = 0;
  Extent rewritten;
  for (LayerRange run{wanted.begin, wanted.begin}; run.end < wanted.end;) {
    open += block_of(run.end);
    rewritten += layers[run.end++].extent;
    while (run.size() > 2 && (open > open_bytes || run.size() > kMaxMergedLayers)) {
      open -= block_of(run.begin);
      rewritten = rewritten - layers[run.begin++].extent;
    }
    if (run.size() == wanted.size()) return run;
    if (run.size() < 2) continue;
    const uint64_t cost = rewritten.bytes / (run.size() - 1);
    // A run that goes on from the best one only makes that longer.
    if (cost < best_cost || best->begin == run.begin) {
      best = run;
      best_cost = cost;
    }
  }
  CW_PROBE("storage.merge_narrowed");
  return best.value();
}

LayerRange plan_flush(std::span<const HeldLayer> layers, uint64_t open_bytes) {
  const size_t first = std::ranges::find_if(layers, &HeldLayer::is_unflushed) - layers.begin();
  LayerRange run{first, first};
  for (uint64_t open = 0; run.end < layers.size() && layers[run.end].is_unflushed(); ++run.end) {
    open += layers[run.end].layer.segment->most_block_bytes();
    if (run.size() == kMaxMergedLayers || (run.size() > 0 && open > open_bytes)) break;
  }
  return run;
}

bool has_much_expired(std::span<const HeldLayer> layers, const Expiries& expiries,
                      const TaggedEpochs& tags) {
  constexpr uint64_t kSampledBlocks = 8;
  const uint64_t records = total_extent(layers).records;
  uint64_t passed = 0;
  uint64_t samples = 0;
  double expired_samples = 0;
  for (const HeldLayer& held : layers) {
    const auto later = expiries_after(expiries, held.layer.after);
    for_each_block(held.layer, [&](BlockIndex& index, uint32_t begin, uint32_t end) {
      passed += end - begin;
      const uint64_t due = passed * kSampledBlocks / records - samples;
      if (due == 0) return;
      samples += due;
      const auto freed = freed_rows(held.layer, index, later, tags);
      uint64_t count = 0;
      for (uint32_t row = begin; row < end; ++row) {
        // A rewrite leaves a delete at the bottom if a tag keeps a record under it.
        if (&held != layers.data() || !index.is_delete(row)) count += freed[row];
      }
      expired_samples += static_cast<double>(due * count) / (end - begin);
    });
  }
  return expired_samples * kWastefulShare > kSampledBlocks;
}

std::optional<Key> choose_cut(const Schema& schema, std::span<const HeldLayer> layers) {
  struct Choice {
    std::optional<Key> cut;
    double imbalance = 1;

    void consider(std::string_view key, double key_imbalance) {
      if (key_imbalance < imbalance) *this = {Key{Bytes(key)}, key_imbalance};
    }
  };
  const std::vector<Sample> samples = sample_keys(layers);
  const double all_bytes = static_cast<double>(total_extent(layers).bytes);
  Choice between_leading_keys;
  Choice anywhere;
  double bytes_below = 0;
  for (size_t i = 1; i < samples.size(); ++i) {
    const Bytes& previous = samples[i - 1].key;
    bytes_below += samples[i - 1].bytes;
    const double imbalance = std::abs(bytes_below / all_bytes - 0.5);
    const std::string_view prefix = leading_prefix(schema, samples[i].key);
    if (previous < prefix) between_leading_keys.consider(prefix, imbalance);
    if (previous < samples[i].key) anywhere.consider(samples[i].key, imbalance);
  }
  if (between_leading_keys.imbalance <= kCutTolerance) return between_leading_keys.cut;
  CW_PROBE("storage.cut_inside_leading_key");
  return anywhere.cut;
}

}  // namespace chunkwise
