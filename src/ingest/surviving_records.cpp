#include "ingest/surviving_records.h"

#include <absl/container/btree_map.h>

#include <ranges>

namespace chunkwise {
namespace {

constexpr size_t kBatchBytes = 1 << 20;
constexpr size_t kRecordsInOneBatch = 4096;

// A put, and then its updates.
class Record {
 public:
  void add(const ColumnBatch& batch, size_t row, Epoch epoch) {
    versions_.push_back({&batch, row, row + 1});
    written_ = epoch;
  }

  // The last that has the column, or else the put, which then gives a blank.
  const BatchRows& source_of(ColumnIndex column) const {
    for (const BatchRows& version : versions_ | std::views::reverse) {
      if (version.batch->columns[column].values != nullptr) return version;
    }
    return versions_.front();
  }

  bool has_expired(const Expiries& expiries, Epoch by) const {
    return std::ranges::any_of(expiries, [&](const Expiry& expiry) {
      const BatchRows& time = source_of(expiry.column);
      return expiry.epoch <= by && written_ <= expiry.last_write() &&
             expiry.matches(time.batch->columns[expiry.column], time.begin);
    });
  }

 private:
  absl::InlinedVector<BatchRows, 1> versions_;
  Epoch written_;
};

RecordBatch copy_of(const Record& record, const Schema& schema) {
  RecordBatch copy = RecordBatch::with_all_columns(schema);
  for (ColumnData& column : copy.columns) {
    column.append({&record.source_of(column.index), 1});
  }
  copy.size = 1;
  return copy;
}

}  // namespace

ChunkBatches surviving_records(const TableInfo& table, std::span<const DeliveredWrite> writes) {
  const Schema& schema = table.schema;
  std::deque<ColumnBatch> views;
  absl::btree_map<std::string_view, Record> records;
  for (const DeliveredWrite& write : writes) {
    const WriteBatch& batch = *std::get<TableBatch>(write.content).batch;
    const ColumnBatch& view = views.emplace_back(batch.records().view(schema));
    for (size_t row = 0; row < batch.size(); ++row) {
      const auto old = records.find(batch.key(row));
      const bool has_old = old != records.end();
      if (batch.is_update()) {
        if (has_old && !old->second.has_expired(table.expiries, write.epoch))
          old->second.add(view, row, write.epoch);
        continue;
      }
      if (has_old) records.erase(old);
      if (!batch.is_delete(row)) records[batch.key(row)].add(view, row, write.epoch);
    }
  }

  ChunkBatches batches;
  RecordBatch page = RecordBatch::with_all_columns(schema);
  const auto end_page = [&] {
    if (page.size == 0) return;
    WriteKind kind = WriteKind::kPut;
    for (RecordBatch& piece :
         split_large_record(schema, std::exchange(page, RecordBatch::with_all_columns(schema)))) {
      batches.push_back({table.id, std::make_shared<const WriteBatch>(
                                       WriteBatch::make_page(schema, std::move(piece), kind))});
      kind = WriteKind::kUpdate;
    }
  };
  for (const Record& record : records | std::views::values) {
    if (record.has_expired(table.expiries, kLastEpoch)) continue;
    const RecordBatch copy = copy_of(record, schema);
    if (page.size == kRecordsInOneBatch || page.byte_size() + copy.byte_size() > kBatchBytes)
      end_page();
    page.append(copy.view(schema), 0, 1);
  }
  end_page();
  return batches;
}

}  // namespace chunkwise
