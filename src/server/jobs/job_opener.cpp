#include "server/jobs/job_opener.h"

namespace chunkwise {
namespace {

// Columns are only ever added, at the end, and each raises the version.
void keep_first_columns(TableInfo& table, uint64_t count) {
  Schema& schema = table.schema;
  if (count > schema.columns.size() || count <= std::ranges::max(schema.key)) {
    throw Error(ErrorCode::kInvalidInput,
                "the table '{}' never had {} columns; Chunkwise-Columns must be as a node sent it",
                table.name, count);
  }
  schema.version -= schema.columns.size() - count;
  schema.columns.resize(count);
}

}  // namespace

Task<> JobOpener::open(std::string user, std::vector<TableId> tables, JobEntry::Origin& origin,
                       ReadPoint& point) {
  co_await access_.keep_current(user, point.deadline);
  for (const TableId id : tables) {
    if (store_.view().layout().table(id) != nullptr && access_.right_on(user, id) >= Right::kRead)
      continue;
    TableInfo table = co_await store_.client().find_table(id, point.deadline);
    co_await access_.require(user, Right::kRead, std::move(table), point.deadline);
  }
  co_await store_.snapshots().extend_to(tables, point.snapshot, point.deadline);
  // Nothing waits from here on, so all tables have their columns of one moment.
  point.second_tables.resize(tables.size() - 1);
  for (size_t i = 0; i < tables.size(); ++i) {
    const TableInfo* const found = store_.view().layout().table(tables[i]);
    if (found == nullptr) throw table_dropped_error();
    missed_purges_.require_done(*found);
    require_table_at(*found, point.snapshot.epoch);
    store_.view().require_kept(found->id, point.snapshot.epoch);
    if (origin.columns.size() == i) origin.columns.push_back(found->schema.columns.size());
    TableInfo& table = i == 0 ? point.table : point.second_tables[i - 1];
    table = *found;
    keep_first_columns(table, origin.columns[i]);
  }
  origin.opened = store_.view().epoch();
  point.second_samples = origin.second_samples;
  point.needs = origin.needs;
  point.attempt = origin.attempt;
  point.token = origin.token;
}

}  // namespace chunkwise
