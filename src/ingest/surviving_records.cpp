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

  Epoch written() const { return written_; }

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

using Records = absl::btree_map<std::string_view, Record>;

RecordBatch copy_of(const Record& record, RecordBatch copy) {
  for (ColumnData& column : copy.columns) {
    column.append({&record.source_of(column.index), 1});
  }
  copy.size = 1;
  return copy;
}

void drop_outdated(Records& records, const CommittedChunk& lost, const KeyInterval& keys,
                   SalvageCounts& counts) {
  const auto first = records.lower_bound(keys.begin.bytes);
  const auto last = keys.end ? records.lower_bound(keys.end->bytes) : records.end();
  for (const auto& [key, record] : std::ranges::subrange(first, last)) {
    ++counts.outdated;
    // Holders vouched for the load after that, so an earlier write was not sent after the loss.
    counts.beside_load += lost.staged && lost.staged < record.written() ? 1 : 0;
  }
  records.erase(first, last);
}

void add_pages(ChunkBatches& batches, const TableInfo& table, const Records& records,
               WriteKind kind) {
  const Schema& schema = table.schema;
  const RecordBatch empty = kind == WriteKind::kDelete
                                ? RecordBatch::with_columns(schema, schema.key)
                                : RecordBatch::with_all_columns(schema);
  RecordBatch page = empty;
  const auto end_page = [&] {
    if (page.size == 0) return;
    WriteKind next = kind;
    for (RecordBatch& piece : split_large_record(schema, std::exchange(page, empty))) {
      batches.push_back({table.id, std::make_shared<const WriteBatch>(
                                       WriteBatch::make_page(schema, std::move(piece), next))});
      next = WriteKind::kUpdate;
    }
  };
  for (const Record& record : records | std::views::values) {
    const RecordBatch copy = copy_of(record, empty);
    if (page.size == kRecordsInOneBatch || page.byte_size() + copy.byte_size() > kBatchBytes)
      end_page();
    page.append(copy.view(schema), 0, 1);
  }
  end_page();
}

}  // namespace

Survivors surviving_records(const TableInfo& table, std::span<const DeliveredWrite> writes) {
  Survivors left;
  std::deque<ColumnBatch> views;
  Records records;
  Records deletes;
  for (const DeliveredWrite& write : writes) {
    if (const auto* lost = std::get_if<CommittedChunk>(&write.content)) {
      for (Records* each : {&records, &deletes}) {
        drop_outdated(*each, *lost, lost->info.bounds.at(table.id), left.counts);
      }
      continue;
    }
    const WriteBatch& batch = *std::get<TableBatch>(write.content).batch;
    const ColumnBatch& view = views.emplace_back(batch.records().view(table.schema));
    for (size_t row = 0; row < batch.size(); ++row) {
      const std::string_view key = batch.key(row);
      if (!batch.is_update()) {
        records.erase(key);
        deletes.erase(key);
        (batch.is_delete(row) ? deletes : records)[key].add(view, row, write.epoch);
      } else if (const auto old = records.find(key); old == records.end()) {
        left.counts.updates += deletes.contains(key) ? 0 : 1;
      } else if (!old->second.has_expired(table.expiries, write.epoch)) {
        old->second.add(view, row, write.epoch);
      }
    }
  }
  absl::erase_if(records, [&](const auto& each) {
    const bool has_expired = each.second.has_expired(table.expiries, kLastEpoch);
    if (has_expired) deletes.insert(each);
    return has_expired;
  });
  absl::erase_if(deletes, [&](const auto& each) {
    return each.second.written() <= table.last_purge.snapshot;
  });
  left.counts.records = records.size();
  left.counts.deletes = deletes.size();
  add_pages(left.batches, table, records, WriteKind::kPut);
  add_pages(left.batches, table, deletes, WriteKind::kDelete);
  return left;
}

}  // namespace chunkwise
