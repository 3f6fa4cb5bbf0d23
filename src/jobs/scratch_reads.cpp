#include "jobs/scratch_reads.h"

#include "catalog/intervals.h"
#include "jobs/outline.h"

namespace chunkwise::jobs {
namespace {

uint64_t mean_text_bytes(const Block& block) {
  uint64_t bytes = 0;
  for (const ColumnBlock& column : block.columns) {
    bytes += column.text_bytes / std::max<uint32_t>(column.dictionary_size, 1);
  }
  return bytes;
}

}  // namespace

std::vector<LocalPart> open_scratch(Context& context, const Order& order) {
  const exchange::PlacedSource& source = order.round->source;
  std::vector<LocalPart> parts;
  for (const KeyInterval& run : order.share.runs) {
    bool first = true;
    for (View& view : context.scratch.open(source.inventory, source.table->table, run)) {
      const KeyInterval keys = catalog::trim(view.keys, order.share.keys);
      if (keys.empty()) continue;
      const bool whole = keys == view.layers.front().segment->label().keys;
      parts.push_back(
          {whole ? std::move(view) : view.narrow(keys), whole, false, std::exchange(first, false)});
    }
  }
  return parts;
}

uint64_t row_bytes_of(const Block& block) {
  return std::max(block.plain_bytes, block.records * mean_text_bytes(block));
}

double mean_record_bytes(std::span<const LocalPart> parts) {
  uint64_t bytes = 0;
  double records = 1;
  for (const LocalPart& part : parts) {
    for (const Block& block : part.view.layers.front().segment->blocks()) {
      bytes += row_bytes_of(block);
      records += scratch_cost_of(block);
    }
  }
  // However narrow a row is, it may well make an entry, with its objects.
  constexpr double kLeastRecordBytes = 64;
  return std::max(kLeastRecordBytes, static_cast<double>(bytes) / records);
}

Task<std::vector<SideViews>> open_sides(Context& context, const Order& order, const KeySet& keys) {
  const Round& round = *order.round;
  std::vector<SideViews> sides;
  if (round.source.sides.empty()) co_return sides;
  KeyInterval around;  // What the share's other pieces will want.
  if (!keys.empty()) {
    const KeyInterval run =
        catalog::overlapping(order.share.runs, keys.intervals().front()).front();
    around = catalog::trim(run, order.share.keys);
  }
  for (const exchange::PlacedSide& side : round.source.sides) {
    sides.push_back({co_await context.scratch.open_side(round.source.inventory, side, keys, around),
                     side.columns});
  }
  co_return sides;
}

void join_uncuttable(const Round& round, const Share& share, std::vector<PlannedPiece>& pieces) {
  const std::optional<exchange::Placement>& table = round.source.table;
  if (!table || !table->whole_keys) return;
  const auto run_of = [&](const PlannedPiece& planned) {
    return catalog::overlapping(share.runs, planned.piece.interval).data();
  };
  std::vector<PlannedPiece> joined;
  for (PlannedPiece& next : pieces) {
    const bool forbidden = may_straddle(table->schema, next.piece.interval.begin);
    if (joined.empty() || !forbidden || next.piece.seed || run_of(joined.back()) != run_of(next)) {
      joined.push_back(std::move(next));
      continue;
    }
    PlannedPiece& last = joined.back();
    // If keys are larger than blocks, nearly every cut is inside one, so it moves to the key's
    // start.
    if (const Key start{Bytes(leading_prefix(table->schema, next.piece.interval.begin.bytes))};
        last.piece.interval.begin < start) {
      std::vector<View> shared;
      std::ranges::copy_if(last.views, std::back_inserter(shared), [&](const View& view) {
        return view.keys.overlaps({start}) && view.keys != next.views.front().keys;
      });
      next.views.insert(next.views.begin(), shared.begin(), shared.end());
      last.piece.interval.end = next.piece.interval.begin = start;
      joined.push_back(std::move(next));
      continue;
    }
    last.piece.interval.end = next.piece.interval.end;
    last.cost += next.cost;
    for (View& view : next.views) {
      if (view.keys != last.views.back().keys) last.views.push_back(std::move(view));
    }
    for (const auto& [size, count] : next.chunks) {
      last.chunks[size] += count;
    }
  }
  for (PlannedPiece& planned : joined) {
    planned.piece.keys = share.keys.intersect(planned.piece.interval);
  }
  pieces = std::move(joined);
}

}  // namespace chunkwise::jobs
