#include "jobs/interval_delete.h"

#include "base/probe.h"
#include "jobs/held_commit.h"

namespace chunkwise::jobs {
namespace {

constexpr uint64_t kDeletesInPage = 500'000;
// Changed keys are looked up for the count, unless counting all anew is cheaper or they are so
// many.
constexpr uint64_t kRecordsPerLookup = 32;
constexpr uint64_t kMostLookupBytes = 8 << 20;

KeySet unseen_keys(const Schema& schema, const RecordBatch& records, size_t first,
                   std::set<Key>& seen) {
  const ColumnBatch rows = records.view(schema);
  std::vector<KeyInterval> each;
  for (size_t row = first; row < std::min<size_t>(rows.size, first + kLookupsInPage); ++row) {
    Key key;
    append_key(key.bytes, schema, rows, row);
    if (seen.insert(key).second) each.push_back({key, key.successor()});
  }
  return KeySet(std::move(each));
}

}  // namespace

IntervalDelete::IntervalDelete(Env& env, StoreNode& store, JobService& jobs, TaskGroup& janitor,
                               ReadPoint point, KeyInterval keys)
    : env_(env),
      store_(store),
      jobs_(jobs),
      janitor_(janitor),
      keys_(std::move(keys)),
      load_{env.random().nonzero()},
      first_(point.snapshot),
      point_(std::move(point)) {}

// It cannot undo a commit, and the change may have been made with another attempt's load.
IntervalDelete::~IntervalDelete() {
  if (pages_ > 0)
    abandon_later(env_, store_.client(), janitor_, {load_, point_.table.id, change_.user});
}

Task<ChangeOutcome> IntervalDelete::run(ClientChange change) {
  ClusterClient& client = store_.client();
  const Time deadline = point_.deadline;
  change_ = std::move(change);
  if (const auto earlier = co_await client.recall(change_.attempt, deadline)) co_return *earlier;
  change_.note =
      co_await read_keys(point_, KeySet(keys_), std::bind_front(&IntervalDelete::stage, this));
  // Only an open load can have a hold.
  if (pages_ == 0) co_await stage({});
  const auto check = [this]() -> Task<CheckedEpochs> {
    co_await follow_changes();
    co_return CheckedEpochs{first_.epoch, point_.snapshot.epoch, /*clears_hold=*/true};
  };
  const auto commit = [&](CheckedEpochs checked) -> Task<> {
    co_await store_.commit_load(load_, pages_, deadline, change_, {}, {}, checked);
  };
  co_await commit_under_hold(env_, client, {load_, point_.table.id, keys_}, check, commit,
                             deadline);
  CW_PROBE("jobs.interval_deleted");
  co_return co_await recall_outcome(client, change_.attempt, deadline);
}

Task<> IntervalDelete::follow_changes() {
  const ReadPoint before = point_;
  const TableChanges changes = co_await find_changes(store_, before, keys_);
  point_ = changes.latest;
  std::vector<RecordBatch> changed;
  uint64_t count = 0;
  uint64_t bytes = 0;
  bool counts_anew = !changes.expiries.empty();
  co_await read_keys(changes.keys, KeySet(keys_), [&](RecordBatch records) {
    CW_PROBE("jobs.deleted_interval_changed");
    count += records.size;
    bytes += records.byte_size();
    counts_anew |= bytes > kMostLookupBytes ||
                   count > std::max(kLookupsInPage, change_.note / kRecordsPerLookup);
    if (!counts_anew) changed.push_back(records);
    return stage(std::move(records));
  });
  if (counts_anew) {
    change_.note = co_await read_keys(point_, KeySet(keys_), nullptr);
    co_return;
  }
  std::set<Key> seen;  // A key comes once for each layer that has changed it.
  for (const RecordBatch& records : changed) {
    for (size_t first = 0; first < records.size; first += kLookupsInPage) {
      const KeySet keys = unseen_keys(point_.table.schema, records, first, seen);
      change_.note += co_await read_keys(point_, keys, nullptr);
      change_.note -= co_await read_keys(before, keys, nullptr);
    }
  }
}

Task<> IntervalDelete::stage(RecordBatch keys) {
  // A purge may have erased them since they were read.
  store_.view().require_kept(point_.table.id, first_.epoch);
  return store_.stage_load(load_, point_.table.id, pages_++, std::move(keys), point_.deadline,
                           WriteKind::kDelete, change_.user);
}

Task<uint64_t> IntervalDelete::read_keys(ReadPoint point, KeySet keys, TakePage take) {
  PageRequest request{std::move(keys), point.table.schema.key, kDeletesInPage};
  return read_pages(jobs_, std::move(point), std::move(request), std::move(take));
}

}  // namespace chunkwise::jobs
