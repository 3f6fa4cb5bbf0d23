#include "jobs/kept_results.h"

#include <algorithm>

#include "base/brief_programs.h"
#include "base/codec.h"
#include "catalog/intervals.h"

namespace chunkwise::jobs {
namespace {

constexpr size_t kMostShelves = 256;
// They are part of a round's name, which is written out for each piece.
constexpr size_t kMostArgumentBytes = 1 << 20;
constexpr std::string_view kReusedChunk = "reused";

// A worker's word is good only for its own user. A pass's later rounds are kept apart from its
// first.
Bytes name_of(const Round& round) {
  PieceCode code = round.code;
  code.program = without_brief_mark(round.code.program);
  return encode(round.user) + encode(round.table) + encode(code) + encode(round.bounds) +
         encode(round.keep_cuts) + encode(round.libraries);
}

// The same for two views that hold the same records because they have the same layers.
Bytes describe_records(const View& whole, const KeyInterval& interval) {
  View view = whole.narrow(whole.keys.intersect(interval));
  std::vector<uint64_t> images;
  Epoch newest;
  for (const Layer& layer : view.layers) {
    images.push_back(layer.segment->image()->id());
    newest = std::max(newest, layer.through);
  }
  view.snapshot = std::min(view.snapshot, newest);
  return encode(view) + encode(images);
}

// Empty unless one piece of this share could have exactly this interval.
Bytes describe_piece(const Share& share, std::span<const LocalPart> parts,
                     const KeyInterval& interval) {
  const auto runs = catalog::overlapping(share.runs, interval);
  const auto next_seed = share.seeds.upper_bound(interval.begin);
  if (runs.size() != 1 || !runs.front().contains(interval) ||
      (next_seed != share.seeds.end() && interval.contains(next_seed->first))) {
    return {};
  }
  Piece piece{interval, share.keys.intersect(interval)};
  if (const auto seed = share.seeds.find(interval.begin); seed != share.seeds.end()) {
    piece.seed = seed->second;
  }
  Bytes description = encode(piece);
  for (const LocalPart& part : parts) {
    if (part.view.keys.overlaps(interval)) description += describe_records(part.view, interval);
  }
  return description;
}

std::vector<LocalPart> without(std::vector<LocalPart> parts, std::span<const catalog::Tile> tiles,
                               const KeySet& needed) {
  std::vector<KeyInterval> taken;
  for (const catalog::Tile& tile : tiles) {
    taken.push_back(tile.partial.interval);
  }
  std::vector<LocalPart> left;
  bool after_hole = false;
  for (const LocalPart& part : parts) {
    KeySet rest(part.view.keys);
    for (const KeyInterval& interval : catalog::overlapping(taken, part.view.keys)) {
      rest = rest.subtract(interval);
    }
    for (const KeyInterval& interval : rest.intervals()) {
      const KeyInterval keys = catalog::trim(interval, needed);
      if (keys.empty()) continue;
      const bool follows_on =
          !after_hole && !part.begins_piece && interval.begin == part.view.keys.begin;
      left.push_back({part.view.narrow(keys), part.whole_range && keys == part.view.keys,
                      part.from_intake, !follows_on});
    }
    after_hole = left.empty() || left.back().view.keys.end != part.view.keys.end;
  }
  return left;
}

}  // namespace

bool KeptResults::applies_to(const Round& round) const {
  return most_bytes_ > 0 && !round.source.table && round.source.sides.empty() &&
         round.code.arguments.size() <= kMostArgumentBytes;
}

KeptResults::Shelf* KeptResults::find(const Bytes& round) {
  const auto found = std::ranges::find(shelves_, round, &Shelf::round);
  if (found == shelves_.end()) return nullptr;
  shelves_.splice(shelves_.begin(), shelves_, found);
  return &shelves_.front();
}

std::vector<catalog::Tile> KeptResults::take(const Round& round, const Share& share,
                                             std::vector<LocalPart>& parts) {
  const Shelf* shelf = applies_to(round) ? find(name_of(round)) : nullptr;
  if (shelf == nullptr) return {};
  std::vector<catalog::Tile> tiles;
  for (const auto& [begin, kept] : shelf->results) {
    if (describe_piece(share, parts, kept.result.interval) != kept.description) continue;
    tiles.push_back({.partial = kept.result, .chunks = {{std::string(kReusedChunk), 1}}});
  }
  if (!tiles.empty()) parts = without(std::move(parts), tiles, share.keys);
  return tiles;
}

std::optional<KeptResults::Inputs> KeptResults::inputs_of(const Round& round,
                                                          const PlannedPiece& planned) const {
  if (!applies_to(round)) return std::nullopt;
  Inputs inputs{planned.piece.interval, encode(planned.piece)};
  for (const View& view : planned.views) {
    inputs.description += describe_records(view, inputs.interval);
  }
  return inputs;
}

void KeptResults::follow_purge(Epoch purge) {
  if (std::exchange(last_purge_, purge) >= purge) return;
  shelves_.clear();
  bytes_ = 0;
}

void KeptResults::keep(const Round& round, Inputs inputs, const PartialResult& result) {
  const auto size_of = [](const Kept& kept) {
    return kept.description.size() + kept.result.body.size() +
           kept.result.next_seed.value_or("").size();
  };
  Bytes name = name_of(round);
  Shelf* shelf = find(name);
  if (shelf == nullptr) shelf = &shelves_.emplace_front(Shelf{std::move(name)});
  bytes_ -= shelf->bytes;
  std::erase_if(shelf->results, [&](const auto& entry) {
    return entry.second.result.interval.overlaps(inputs.interval);
  });
  shelf->results[inputs.interval.begin] = {
      std::move(inputs.description),
      {inputs.interval, result.records, result.body, result.next_seed}};
  shelf->bytes = shelf->round.size();
  for (const auto& [begin, kept] : shelf->results) {
    shelf->bytes += size_of(kept);
  }
  bytes_ += shelf->bytes;
  while (bytes_ > most_bytes_ || shelves_.size() > kMostShelves) {
    bytes_ -= shelves_.back().bytes;
    shelves_.pop_back();
  }
}

}  // namespace chunkwise::jobs
