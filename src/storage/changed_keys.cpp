#include "storage/changed_keys.h"

#include <algorithm>

#include "base/error.h"
#include "storage/block_index.h"

namespace chunkwise {
namespace {

struct ChangedBlock {
  std::string_view begin;
  const Layer* layer = nullptr;
  size_t number = 0;
};

// By their first keys.
std::vector<ChangedBlock> changed_blocks(const View& view, const KeyInterval& keys, Epoch after) {
  std::vector<ChangedBlock> found;
  for (const Layer& layer : view.layers) {
    CW_CHECK(!layer.segment->is_delta());
    const KeyInterval part = keys.intersect(layer.keys);
    if (layer.through <= after || part.empty()) continue;
    const std::vector<Block>& blocks = layer.segment->blocks();
    for (size_t i = layer.segment->find_block(part.begin.bytes); i < blocks.size(); ++i) {
      if (part.end && *part.end <= blocks[i].first_key) break;
      if (!layer.bulk && blocks[i].newest <= after) continue;
      found.push_back({std::max(blocks[i].first_key, layer.keys.begin).bytes, &layer, i});
    }
  }
  std::ranges::sort(found, {}, &ChangedBlock::begin);
  return found;
}

void append_changes(RecordBatch& out, const View& view, const ChangedBlock& block,
                    const KeyInterval& keys, Epoch after) {
  const Layer& layer = *block.layer;
  const KeyInterval part = keys.intersect(layer.keys);
  const Epoch through = std::min(layer.through, view.snapshot);
  BlockIndex index;
  index.open(*layer.segment, block.number);
  const uint32_t end = part.end ? index.lower_bound(part.end->bytes) : index.size();
  std::vector<uint32_t> rows;
  for (uint32_t row = index.lower_bound(part.begin.bytes); row < end; ++row) {
    const Epoch epoch = layer.bulk ? layer.through : index.epoch(row);
    if (after < epoch && epoch <= through) rows.push_back(row);
  }
  if (rows.empty()) return;
  ColumnReader reader;
  for (ColumnData& column : out.columns) {
    reader.open(*layer.segment, block.number, column.index, view.schema.columns[column.index]);
    column.append(reader.read(0, index.size()), rows);
  }
  out.size += rows.size();
}

}  // namespace

Page read_changed_keys(const View& view, const KeyInterval& keys, Epoch after, uint64_t max_records,
                       size_t max_bytes, std::span<const ColumnIndex> columns) {
  view.require(keys);
  Page page{RecordBatch::with_columns(view.schema, columns.empty() ? view.schema.key : columns)};
  for (const ChangedBlock& block : changed_blocks(view, keys, after)) {
    const bool is_full = page.records.size >= max_records || page.records.byte_size() >= max_bytes;
    if (is_full && block.begin > keys.begin.bytes) {
      page.resume = Key{Bytes(block.begin)};
      break;
    }
    append_changes(page.records, view, block, keys, after);
  }
  return page;
}

}  // namespace chunkwise
