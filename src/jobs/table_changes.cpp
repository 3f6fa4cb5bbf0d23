#include "jobs/table_changes.h"

namespace chunkwise::jobs {

Task<TableChanges> find_changes(StoreNode& store, ReadPoint since, KeyInterval keys) {
  const Epoch after = since.snapshot.epoch;
  ReadPoint latest = since;
  latest.snapshot = co_await store.snapshots().latest(latest.deadline, since.snapshot.user);
  co_await store.client().reach(latest.snapshot.epoch, latest.deadline);
  latest.table = co_await store.client().find_table(latest.table.id, latest.deadline);
  store.view().layout().require_not_emptied(latest.table.id, keys, after);
  TableChanges changes{latest, latest};
  changes.keys.changed_after = after;
  for (const Expiry& expiry : expiries_at(latest.table.expiries, latest.snapshot.epoch)) {
    if (expiry.epoch > after) changes.expiries.push_back(expiry);
  }
  co_return changes;
}

Task<uint64_t> read_pages(JobService& jobs, ReadPoint point, PageRequest request, TakePage take) {
  uint64_t count = 0;
  while (!request.keys.empty()) {
    Page page = co_await jobs.read_page(point, request);
    request.keys = page.resume ? request.keys.intersect(KeyInterval{*page.resume}) : KeySet();
    count += page.records.size;
    if (take && page.records.size > 0) co_await take(std::move(page.records));
  }
  co_return count;
}

}  // namespace chunkwise::jobs
