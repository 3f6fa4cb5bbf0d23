#include "jobs/pieces.h"

#include <algorithm>
#include <numeric>

#include "catalog/intervals.h"
#include "catalog/planner.h"
#include "jobs/outline.h"

namespace chunkwise::jobs {
namespace {

using catalog::ChunkSize;

constexpr size_t kMostSteps = 1024;
constexpr size_t kSampledParts = 8;
// A piece that has this many parts is even enough without cutting any.
constexpr double kUncutPartsPerPiece = 4;
// A larger one is outlined in steps of this fraction of such a part.
constexpr size_t kStepsPerSmall = 4;

ChunkSize size_of(const LocalPart& part) {
  if (!part.inner_ends.empty()) return ChunkSize::kSpan;
  if (!part.whole_range) return ChunkSize::kBlock;
  return part.view.layers.size() == 1 ? ChunkSize::kSegment : ChunkSize::kRange;
}

// The round's bounds, unless a sample shows that they skip nothing: most do not, and reading the
// statistics of every part would take longer than the rest of planning.
std::span<const ColumnBounds> telling_bounds(const Round& round, std::span<const LocalPart> parts) {
  if (parts.size() <= kSampledParts) return round.bounds;
  for (size_t i = 0; i < kSampledParts; ++i) {
    const View& view = parts[i * (parts.size() - 1) / (kSampledParts - 1)].view;
    if (cost_of(view, round.bounds) < cost_of(view, {})) return round.bounds;
  }
  return {};
}

// Calls `visit` with each of its ranges by itself.
void for_each_range(const LocalPart& part, const std::function<void(const View&)>& visit) {
  View range = part.view;
  for (size_t i = 0; i <= part.inner_ends.size(); ++i) {
    range.keys.end = i < part.inner_ends.size() ? part.inner_ends[i] : part.view.keys.end;
    range.layers.clear();
    std::ranges::copy_if(part.view.layers, std::back_inserter(range.layers),
                         [&](const Layer& layer) { return layer.keys.overlaps(range.keys); });
    visit(range);
    if (range.keys.end) range.keys.begin = *range.keys.end;
  }
}

// Lists the blocks only of parts that may have to be cut, or that are not wholly needed.
catalog::Catalog catalog_of(const Round& round, const KeySet& needed,
                            std::span<const LocalPart> parts,
                            const std::function<size_t(double)>& count) {
  const std::span<const ColumnBounds> bounds = telling_bounds(round, parts);
  std::vector<double> costs;
  for (const LocalPart& part : parts) {
    const auto wanted = catalog::overlapping(needed.intervals(), part.view.keys);
    const bool whole = !wanted.empty() && wanted.front().contains(part.view.keys);
    costs.push_back(whole ? cost_of(part.view, bounds) : 0);
  }
  const double total = std::reduce(costs.begin(), costs.end());
  const auto pieces = static_cast<double>(std::max<size_t>(count(total), 1));
  const double small = pieces > 1 ? total / pieces / kUncutPartsPerPiece : total;
  const bool all_whole = std::ranges::find(costs, 0) == costs.end();
  std::vector<catalog::Chunk> chunks;
  size_t ranges = 0;
  for (const LocalPart& part : parts) {
    ranges += part.inner_ends.size() + 1;
  }
  const auto add = [&](ChunkSize size, const View& view, double cost) {
    const size_t steps =
        all_whole
            ? static_cast<size_t>(std::min<double>(kMostSteps, kStepsPerSmall * cost / small)) + 1
            : kMostSteps / kStepsPerSmall / ranges + kStepsPerSmall;
    add_outlined(chunks, {size, view.keys},
                 all_whole && cost <= small ? Outline{{view.keys.begin, cost}}
                                            : outline_of(view, bounds, steps));
  };
  for (size_t i = 0; i < parts.size(); ++i) {
    if (parts[i].inner_ends.empty() || (all_whole && costs[i] <= small)) {
      add(size_of(parts[i]), parts[i].view, costs[i]);
      continue;
    }
    for_each_range(parts[i], [&](const View& range) {
      add(ChunkSize::kRange, range, all_whole ? cost_of(range, bounds) : 0);
    });
  }
  return catalog::Catalog(std::move(chunks));
}

// Takes the leading `parts` that no later piece needs.
PlannedPiece fill_in(const catalog::CoverPiece& chosen, const Share& share,
                     std::span<LocalPart>& parts) {
  PlannedPiece planned{.piece = {chosen.keys, share.keys.intersect(chosen.keys)},
                       .cost = chosen.cost};
  if (const auto seed = share.seeds.find(chosen.keys.begin); seed != share.seeds.end()) {
    planned.piece.seed = seed->second;
  }
  auto counts = chosen.chunks;
  while (!parts.front().view.keys.overlaps(chosen.keys)) {
    parts = parts.subspan(1);
  }
  while (!parts.empty() && parts.front().view.keys.overlaps(chosen.keys)) {
    LocalPart& part = parts.front();
    if (std::exchange(part.from_intake, false)) ++counts[static_cast<size_t>(ChunkSize::kIntake)];
    const std::optional<Key>& end = part.view.keys.end;
    const bool goes_on = chosen.keys.end && (!end || *chosen.keys.end < *end);
    if (!part.inner_ends.empty() && !chosen.keys.contains(part.view.keys)) {
      planned.views.push_back(part.view.narrow(part.view.keys.intersect(chosen.keys)));
    } else {
      planned.views.push_back(goes_on ? part.view : std::move(part.view));
    }
    if (goes_on) break;
    parts = parts.subspan(1);
  }
  for (size_t size = 0; size < counts.size(); ++size) {
    if (counts[size] > 0) planned.chunks[std::string(name_of(ChunkSize(size)))] = counts[size];
  }
  return planned;
}

}  // namespace

std::vector<PlannedPiece> plan_pieces(const Round& round, const Share& share,
                                      std::span<LocalPart> parts,
                                      const std::function<size_t(double)>& count) {
  std::vector<KeyInterval> held;
  std::vector<Key> barriers;
  for (const LocalPart& part : parts) {
    held.push_back(part.view.keys);
    if (part.begins_piece) barriers.push_back(part.view.keys.begin);
  }
  const KeySet needed = share.keys.intersect(KeySet(std::move(held)));
  std::vector<PlannedPiece> pieces;
  for (const auto& chosen :
       catalog::cut_evenly(catalog_of(round, needed, parts, count), needed, count, barriers)) {
    pieces.push_back(fill_in(chosen, share, parts));
  }

  return pieces;
}

}  // namespace chunkwise::jobs
