#include "ingest/chunk_calls.h"

namespace chunkwise {

std::optional<TableBatch> TableBatch::slice(const TableKeys& keys) const {
  if (keys.contains(table, bounds_of(*batch))) return *this;
  WriteBatch part = batch->slice(keys.of(table));
  if (part.empty()) return std::nullopt;
  return TableBatch{table, std::make_shared<const WriteBatch>(std::move(part))};
}

KeyInterval bounds_of(const WriteBatch& batch) {
  return {Key{Bytes(batch.key(0))}, Key{Bytes(batch.key(batch.size() - 1))}.successor()};
}

}  // namespace chunkwise
