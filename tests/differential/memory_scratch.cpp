#include "memory_scratch.h"

#include <algorithm>
#include <numeric>

#include "base/error.h"
#include "base/probe.h"
#include "rows/deal.h"
#include "rows/join.h"
#include "rows/sort.h"

namespace chunkwise {

RowRun MemoryScratch::write_run(RunRows given) {
  RecordBatch rows = RecordBatch::with_all_columns(given.schema);
  for (const PackedRows& packed : given.batches) {
    const RecordBatch batch = packed.unpack(given.schema);
    batch.validate(given.schema);
    rows.append(batch.view(given.schema), 0, batch.size);
  }
  const RowRun run{{{1}, ++last_id_}, rows.size, rows.byte_size()};
  rows_written_ += rows.size;
  runs_[run.id] = std::move(rows);
  return run;
}

ScratchTable MemoryScratch::gather(const GatherRequest& request) {
  CW_PROBE("gathered a scratch table");
  request.validate();
  const Schema& schema = request.schema;
  RecordBatch all = RecordBatch::with_all_columns(schema);
  for (const RowRun& run : request.runs) {
    auto entry = runs_.extract(run.id);
    CW_CHECK(!entry.empty());
    RecordBatch& rows = entry.mapped();
    rows.validate(schema);
    if (request.position) move_positions(rows, *request.position, run.first_position);
    all.append(rows.view(schema), 0, rows.size);
  }
  if (!request.folds.by_tag.empty()) {
    // Any rows may meet in a node, in any order.
    std::vector<uint32_t> order(all.size);
    std::iota(order.begin(), order.end(), 0);
    std::ranges::shuffle(order, job_table_.random);
    const size_t cut = job_table_.random() % (all.size + 1);
    RecordBatch left = RecordBatch::with_all_columns(schema);
    for (const auto some : {std::span(order).first(cut), std::span(order).subspan(cut)}) {
      if (some.empty()) continue;
      const PackedRows packed = PackedRows::of(schema, all.select(some));
      const RecordBatch folded =
          rows::deal(schema, std::array{packed.view()}, {}, request.folds)[0].unpack(schema);
      left.append(folded.view(schema), 0, folded.size);
    }
    if (left.size < all.size) CW_PROBE("rows were folded on their way");
    all = std::move(left);
  }
  const ScratchTable made{{++last_id_}, all.size, all.byte_size()};
  RecordBatch sorted = all.select(rows::key_order(schema, all.view(schema)));
  tables_.try_emplace(made.id, schema, std::move(sorted))
      .first->second.random.seed(job_table_.random());
  if (request.whole_keys) whole_keys_.insert(made.id);
  return made;
}

MemoryTable& MemoryScratch::table_of(ScratchId id) {
  CW_CHECK(!id || tables_.contains(id));
  return id ? tables_.at(id) : job_table_;
}

MemoryScratch::Opened MemoryScratch::open(const Source& source) {
  Opened opened{table_of(source.table), table_of(source.table).schema()};
  opened.whole_keys = whole_keys_.contains(source.table);
  for (const Side& side : source.sides) {
    MemoryTable& table = table_of(side.table);
    opened.joins.push_back(
        rows::join(opened.source(), opened.schema, table, table.schema(), side.columns));
    opened.schema = joined_schema(opened.schema, table.schema(), side.columns);
  }
  return opened;
}

}  // namespace chunkwise
