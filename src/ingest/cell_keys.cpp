#include "ingest/cell_keys.h"

#include "base/checksum.h"

namespace chunkwise {

namespace {

std::shared_ptr<const CellKeys::Held> with_digest(TableKeys keys) {
  const uint64_t digest = checksum(encode(keys));
  return std::make_shared<const CellKeys::Held>(std::move(keys), digest);
}

}  // namespace

std::shared_ptr<const CellKeys::Held> CellKeys::of(CellId cell) {
  follow_layout();
  std::shared_ptr<const Held>& known = known_[cell];
  if (!known) known = with_digest({});
  return known;
}

void CellKeys::follow_layout() {
  const Layout& layout = view_.layout();
  const std::pair version(layout.spans_version(), layout.tables().size());
  if (std::exchange(version_, version) == version) return;
  std::map<CellId, TableKeys::Intervals> intervals;
  for (const TableId table : layout.tables() | std::views::keys) {
    for (const Span& span : layout.spans_of(table)) {
      for (const CellId cell : span.cells) {
        intervals[cell][table].push_back(span.keys);
      }
    }
  }
  known_.clear();
  for (auto& [cell, own] : intervals) {
    known_[cell] = with_digest(TableKeys(std::move(own)));
  }
}

}  // namespace chunkwise
