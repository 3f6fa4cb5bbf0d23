#include "jobs/pages.h"

#include "catalog/intervals.h"
#include "storage/changed_keys.h"
#include "storage/scanner.h"

namespace chunkwise::jobs {
namespace {

Page read_part(const Round& round, PagePart part, uint64_t max_records, size_t max_bytes) {
  if (round.changed_after && !part.keys.empty()) {
    const KeyInterval keys = part.keys.intervals().front().hull(part.keys.intervals().back());
    return read_changed_keys(part.view, keys, *round.changed_after, max_records, max_bytes,
                             round.code.columns);
  }
  const PageRequest request{std::move(part.keys), round.code.columns, max_records};
  if (part.sides.empty() && !round.source.table) {
    Scanner scanner(part.view, round.bounds);
    return read_page(scanner, part.view.schema, request, max_bytes);
  }
  Schema schema = part.view.schema;
  for (const exchange::PlacedSide& side : round.source.sides) {
    schema = joined_schema(std::move(schema), side.placement.schema, side.columns);
  }
  return read_page(*open_views({part.view}, {}, std::move(part.sides)), schema, request, max_bytes);
}

// A block's own columns are followed by two hidden ones.
uint64_t decoded_bytes(const Block& block, std::span<const ColumnIndex> columns) {
  uint64_t bytes = 0;
  for (const ColumnIndex column : columns) {
    bytes += block.records * sizeof(int64_t);
    if (column + size_t{2} < block.columns.size()) bytes += block.columns[column].text_bytes;
  }
  return bytes;
}

}  // namespace

uint64_t memory_to_read(const Round& round, std::span<const PagePart> parts) {
  // As records, as an encoded page, and in a message.
  constexpr uint64_t kCopiesOfPage = 3;
  uint64_t largest = 0;
  uint64_t all = 0;
  for (const PagePart& part : parts) {
    if (part.keys.empty()) continue;
    const KeyInterval span{part.keys.intervals().front().begin, part.keys.intervals().back().end};
    for (const Layer& layer : part.view.layers) {
      const std::span<const Block> blocks = layer.segment->blocks();
      const KeyInterval keys = span.intersect(layer.keys);
      if (blocks.empty() || keys.empty()) continue;
      for (const Block& block : blocks.subspan(layer.segment->find_block(keys.begin.bytes))) {
        if (keys.end && block.first_key >= *keys.end) break;
        const uint64_t bytes =
            round.source.table ? block.plain_bytes : decoded_bytes(block, round.code.columns);
        largest = std::max(largest, bytes);
        all += bytes;
      }
    }
  }
  return kCopiesOfPage * std::min(all, largest + round.page_bytes);
}

std::vector<Result<Bytes>> read_page_parts(const Round& round, std::vector<PagePart> parts) {
  std::vector<Result<Bytes>> pages;
  uint64_t records = 0;
  size_t bytes = 0;
  for (PagePart& part : parts) {
    pages.push_back(capture([&] {
      const Key begin = part.view.keys.begin;
      if (records >= round.page_records || bytes >= round.page_bytes) {
        return encode(Page{.resume = begin});
      }
      const Page page =
          read_part(round, std::move(part), round.page_records - records, round.page_bytes - bytes);
      records += page.records.size;
      bytes += page.records.byte_size();
      if (round.page_room > 0 && bytes > round.page_room) {
        records = round.page_records;
        return encode(Page{.resume = begin, .room_needed = bytes});
      }
      return encode(page);
    }));
  }
  return pages;
}

Page join_pages(const Round& round, const Schema& schema, const KeySet& keys,
                std::span<const catalog::Tile> tiles) {
  Page page = decode<Page>(tiles.front().partial.body);
  if (page.records.size == 0) page.records = RecordBatch::with_columns(schema, round.code.columns);
  std::optional<Key> end = tiles.front().partial.interval.end;
  for (const catalog::Tile& tile : tiles.subspan(1)) {
    if (page.resume || page.records.byte_size() >= round.page_bytes) break;
    const Page next = decode<Page>(tile.partial.body);
    if (page.records.size + next.records.size > round.page_records) break;
    if (next.records.size > 0) page.records.append(next.records.view(schema), 0, next.records.size);
    page.room_needed = next.room_needed;
    page.resume = next.resume;
    end = tile.partial.interval.end;
  }
  if (!page.resume && end) {
    const KeyInterval rest = catalog::trim({*end, std::nullopt}, keys);
    if (!rest.empty()) page.resume = rest.begin;
  }
  return page;
}

}  // namespace chunkwise::jobs
