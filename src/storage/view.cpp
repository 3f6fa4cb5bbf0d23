#include "storage/view.h"

#include <algorithm>

#include "base/error.h"

namespace chunkwise {

bool Change::touches(const KeyInterval& keys) const {
  if (const auto* segment = std::get_if<SegmentPtr>(&content)) {
    return (*segment)->label().keys.overlaps(keys);
  }
  return std::get<std::shared_ptr<const WriteBatch>>(content)->overlaps(keys);
}

std::optional<ColumnSet> Change::updated_columns() const {
  if (const auto* segment = std::get_if<SegmentPtr>(&content)) {
    const ColumnSet* columns = (*segment)->updated_columns();
    return columns != nullptr ? std::optional(*columns) : std::nullopt;
  }
  const WriteBatch& batch = *std::get<std::shared_ptr<const WriteBatch>>(content);
  return batch.is_update() ? std::optional(batch.columns()) : std::nullopt;
}

void View::require(const KeyInterval& part) const {
  if (keys.contains(part)) return;
  throw Error(ErrorCode::kStale, "keys {} were asked of a copy that holds only {}",
              describe(schema, part), describe(schema, keys));
}

void View::require(std::span<const ColumnIndex> columns) const {
  for (const ColumnIndex column : columns) {
    if (!only || std::ranges::count(*only, column) + std::ranges::count(schema.key, column) > 0)
      continue;
    throw Error(ErrorCode::kInternal, "column {} was read of a view that was made without it",
                column);
  }
}

View View::narrow(const KeyInterval& part) const {
  require(part);
  View narrowed{table, schema, part, snapshot, {}, expiries, only, sample};
  std::vector<uint8_t> is_kept(layers.size());
  for (size_t i = 0; i < layers.size(); ++i) {
    if (!layers[i].keys.overlaps(part)) continue;
    const Segment& segment = *layers[i].segment;
    const size_t under = segment.is_delta() ? segment.delta_shape().base_layers : 0;
    std::fill_n(&is_kept[i - under], under + 1, 1);
  }
  for (size_t i = 0; i < layers.size(); ++i) {
    if (is_kept[i] != 0) narrowed.layers.push_back(layers[i]);
  }
  return narrowed;
}

void View::for_each_block(const BlockVisitor& visit) const {
  for (const Layer& layer : layers) {
    const Key& first = std::max(layer.keys.begin, keys.begin);
    const Segment& segment = *layer.segment;
    for (const Block& block :
         std::span(segment.blocks()).subspan(segment.find_block(first.bytes))) {
      const Key& begin = std::max(block.first_key, first);
      if ((keys.end && *keys.end <= begin) || (layer.keys.end && *layer.keys.end <= begin)) break;
      visit(segment, block, begin);
    }
  }
}

std::vector<BlockSummary> View::summarize(std::span<const ColumnIndex> columns) const {
  std::vector<BlockSummary> summaries;
  for_each_block([&](const Segment& segment, const Block& block, const Key& begin) {
    BlockSummary summary{begin, block.records};
    for (const ColumnIndex index : columns) {
      if (index < segment.label().schema.columns.size()) summary.bytes += block.columns[index].size;
    }
    summaries.push_back(std::move(summary));
  });
  std::ranges::sort(summaries, {}, &BlockSummary::begin);
  return summaries;
}

}  // namespace chunkwise
