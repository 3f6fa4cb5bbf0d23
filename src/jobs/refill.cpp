#include "jobs/refill.h"

#include <numeric>

#include "base/probe.h"
#include "jobs/held_commit.h"

namespace chunkwise::jobs {
namespace {

// Their keys are compared on the node's thread.
constexpr uint64_t kRecordsInPage = 32'768;

std::vector<Key> keys_of(const Schema& schema, const RecordBatch& records) {
  const ColumnBatch rows = records.view(schema);
  std::vector<Key> keys(rows.size);
  for (size_t row = 0; row < rows.size; ++row) {
    append_key(keys[row].bytes, schema, rows, row);
  }
  return keys;
}

KeyInterval hull_of(const KeySet& keys) {
  return keys.intervals().front().hull(keys.intervals().back());
}

KeySet emptied_since(const Layout& layout, TableId table, Epoch epoch) {
  std::vector<KeyInterval> keys;
  for (const Emptying& emptying : layout.emptyings()) {
    if (emptying.table == table && emptying.epoch >= epoch)
      std::ranges::copy(emptying.keys.intervals(), std::back_inserter(keys));
  }
  return KeySet(std::move(keys));
}

void require_fit(const TableInfo& source, const TableInfo& target) {
  const auto refuse = [&](std::string why) {
    throw Error(ErrorCode::kInvalidInput, "{} cannot be refilled from {}: {}", target.name,
                source.name, why);
  };
  if (source.id == target.id) refuse("restore a backup under another name, and give that");
  for (const Column& column : source.schema.columns) {
    const std::optional<ColumnIndex> place = target.schema.find(column.name);
    if (!place || target.schema.columns[*place].type != column.type)
      refuse(fmt::format("it has no column '{}' of type {}", column.name, name_of(column.type)));
  }
  const auto place_of = [&](ColumnIndex index) {
    return target.schema.index_of(source.schema.columns[index].name);
  };
  if (!std::ranges::equal(source.schema.key, target.schema.key, {}, place_of))
    refuse("their keys differ");
}

// The columns that it lacks are None.
RecordBatch as_records_of(const Schema& target, const Schema& source, RecordBatch records) {
  for (ColumnData& column : records.columns) {
    const Column& own = source.columns[column.index];
    column.index = target.index_of(own.name);
    column.nullable = target.columns[column.index].nullable;
    if (!column.nullable && column.nulls.find_first_not_of('\0') != Bytes::npos) {
      throw Error(ErrorCode::kInvalidInput, "column '{}' has a None, which the table's may not",
                  own.name);
    }
    column.nulls.resize(column.nullable ? records.size : 0);
  }
  return records;
}

}  // namespace

Refill::Refill(Env& env, StoreNode& store, JobService& jobs, TaskGroup& janitor, ReadPoint target,
               ReadPoint source)
    : env_(env),
      store_(store),
      jobs_(jobs),
      janitor_(janitor),
      first_(target),
      source_(std::move(source)),
      point_(std::move(target)),
      keys_(unfilled_keys()),
      unfilled_(keys_),
      load_{env.random().nonzero()} {
  require_fit(source_.table, first_.table);
}

// It cannot undo a commit, and the change may have been made with another attempt's load.
Refill::~Refill() {
  if (pages_ > 0)
    abandon_later(env_, store_.client(), janitor_, {load_, first_.table.id, change_.user});
}

KeySet Refill::unfilled_keys() const {
  KeySet keys = store_.view().layout().unfilled_keys(first_.table.id);
  if (!keys.empty()) return keys;
  throw Error(ErrorCode::kInvalidInput,
              "{} has no keys that can be refilled. None were given up, or it is no longer known "
              "which were deleted since: that ends with a purge, a save that replaces the table or "
              "very many deletes by prefix, and begins only once an upgrade from 0.6 is finished",
              first_.table.name);
}

Task<ChangeOutcome> Refill::run(ClientChange change) {
  ClusterClient& client = store_.client();
  const Time deadline = first_.deadline;
  change_ = std::move(change);
  if (const auto earlier = co_await client.recall(change_.attempt, deadline)) co_return *earlier;
  change_.note = co_await read_missing(
      keys_, [&](RecordBatch records) { return stage(std::move(records), WriteKind::kRestore); });
  // Only an open load can have a hold.
  if (pages_ == 0) co_await stage({}, WriteKind::kDelete);
  const auto check = [this]() -> Task<CheckedEpochs> {
    co_await follow_changes();
    co_return CheckedEpochs{first_.snapshot.epoch, point_.snapshot.epoch};
  };
  const auto commit = [&](CheckedEpochs checked) -> Task<> {
    co_await store_.commit_load(load_, pages_, deadline, change_, {}, {}, checked,
                                {source_.table.id});
  };
  co_await commit_under_hold(env_, client, {load_, first_.table.id, hull_of(keys_)}, check, commit,
                             deadline);
  CW_PROBE("jobs.keys_refilled");
  co_return co_await recall_outcome(client, change_.attempt, deadline);
}

Task<uint64_t> Refill::read_missing(KeySet keys, TakePage take) {
  const Schema& schema = source_.table.schema;
  uint64_t count = 0;
  co_await read_pages(jobs_, source_, {keys, schema.all_columns(), kRecordsInPage},
                      [&](RecordBatch page) -> Task<> {
                        RecordBatch missing = co_await without_touched(
                            as_records_of(first_.table.schema, schema, std::move(page)), keys);
                        count += missing.size;
                        if (take && missing.size > 0) co_await take(std::move(missing));
                      });
  co_return count;
}

Task<RecordBatch> Refill::without_touched(RecordBatch records, KeySet keys) {
  const Schema& schema = first_.table.schema;
  const std::vector<Key> own = keys_of(schema, records);
  std::vector<bool> is_touched(own.size());
  const auto mark = [&](RecordBatch page) -> Task<> {
    for (const Key& key : keys_of(schema, page)) {
      const auto found = std::ranges::lower_bound(own, key);
      if (found != own.end() && *found == key) is_touched[found - own.begin()] = true;
    }
    co_return;
  };
  PageRequest request{keys.intersect(KeyInterval{own.front(), own.back().successor()}), schema.key,
                      kRecordsInPage};
  co_await read_pages(jobs_, first_, request, mark);
  ReadPoint changed = first_;
  changed.changed_after = Epoch{};
  // With their columns, updates are resolved, and those that met no record leave no trace.
  request.columns = schema.all_columns();
  co_await read_pages(jobs_, std::move(changed), std::move(request), mark);
  const ColumnBatch rows = records.view(schema);
  std::vector<uint32_t> missing(own.size());
  std::iota(missing.begin(), missing.end(), 0);
  std::erase_if(missing, [&](uint32_t row) { return is_touched[row]; });
  // An earlier expiry says nothing: its rule may have ended, and the record been written since.
  for (const Expiry& expiry : first_.table.expiries) {
    const ColumnView& times = rows.columns[expiry.column];
    if (times.values == nullptr) continue;
    const KeySet spared = emptied_since(store_.view().layout(), first_.table.id, expiry.epoch);
    std::erase_if(missing, [&](uint32_t row) {
      return expiry.matches(times, row) && !spared.contains(own[row]);
    });
  }
  co_return records.select(missing);
}

Task<> Refill::follow_changes() {
  const TableChanges changes = co_await find_changes(store_, point_, hull_of(keys_));
  point_ = changes.latest;
  store_.view().require_kept(first_.table.id, first_.snapshot.epoch);
  const auto spare_page = std::bind_front(&Refill::spare, this);
  co_await read_pages(jobs_, changes.keys,
                      {keys_, point_.table.schema.all_columns(), kLookupsInPage}, spare_page);
  // A delete by prefix leaves no trace of the records that are yet to come.
  KeySet cleared = std::exchange(unfilled_, unfilled_keys().intersect(keys_));
  if (cleared == unfilled_) co_return;
  for (const KeyInterval& interval : unfilled_.intervals()) {
    cleared = cleared.subtract(interval);
  }
  co_await read_missing(std::move(cleared), spare_page);
}

Task<> Refill::spare(RecordBatch keys) {
  CW_PROBE("jobs.refilled_key_changed");
  const Schema& schema = point_.table.schema;
  const std::vector<Key> all = keys_of(schema, keys);
  RecordBatch deletes = RecordBatch::with_columns(schema, schema.key);
  deletes.append(keys.view(schema), 0, keys.size);
  co_await stage(std::move(deletes), WriteKind::kDelete);
  for (std::span left(all); !left.empty();) {
    std::vector<KeyInterval> some;
    std::vector<KeyInterval> unseen;
    for (; !left.empty() && some.size() < kLookupsInPage; left = left.subspan(1)) {
      some.push_back({left.front(), left.front().successor()});
      if (spared_.insert(left.front()).second) unseen.push_back(some.back());
    }
    co_await read_pages(
        jobs_, point_, {KeySet(std::move(some)), schema.all_columns(), kLookupsInPage},
        [&](RecordBatch records) { return stage(std::move(records), WriteKind::kRestore); });
    change_.note -= co_await read_missing(KeySet(std::move(unseen)).intersect(keys_), nullptr);
  }
}

Task<> Refill::stage(RecordBatch records, WriteKind kind) {
  // A purge may have erased them since they were read.
  store_.view().require_kept(first_.table.id, first_.snapshot.epoch);
  return store_.stage_load(load_, first_.table.id, pages_++, std::move(records), first_.deadline,
                           kind, change_.user, {},
                           {first_.snapshot.epoch, {first_.table.id, source_.table.id}});
}

}  // namespace chunkwise::jobs
