#include "jobs/pages.h"

#include "catalog/intervals.h"
#include "storage/scanner.h"

namespace chunkwise::jobs {
namespace {

Page read_part(const Round& round, PagePart part, uint64_t max_records, size_t max_bytes) {
  const PageRequest request{std::move(part.keys), round.code.columns, max_records};
  if (part.sides.empty()) {
    Scanner scanner(part.view, round.bounds);
    return read_page(scanner, part.view.schema, request, max_bytes);
  }
  Schema schema = part.view.schema;
  for (const exchange::PlacedSide& side : round.source.sides) {
    schema = joined_schema(std::move(schema), side.placement.schema, side.columns);
  }
  return read_page(*open_views({part.view}, {}, std::move(part.sides)), schema, request, max_bytes);
}

}  // namespace

std::vector<Result<Bytes>> read_page_parts(const Round& round, std::vector<PagePart> parts) {
  std::vector<Result<Bytes>> pages;
  uint64_t records = 0;
  size_t bytes = 0;
  for (PagePart& part : parts) {
    pages.push_back(capture([&] {
      if (records >= round.page_records || bytes >= round.page_bytes) {
        return encode(Page{.resume = part.view.keys.begin});
      }
      const Page page =
          read_part(round, std::move(part), round.page_records - records, round.page_bytes - bytes);
      records += page.records.size;
      bytes += page.records.byte_size();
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
    page.records.append(next.records.view(schema), 0, next.records.size);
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
