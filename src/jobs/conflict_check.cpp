#include "jobs/conflict_check.h"

#include <fmt/ranges.h>

#include "base/checksum.h"
#include "base/field_bytes.h"
#include "base/probe.h"
#include "cluster/state/state.h"
#include "ingest/offload.h"
#include "io/backoff.h"

namespace chunkwise::jobs {
namespace {

constexpr uint64_t kKeysInPage = 131'072;

// Calls `visit` with each row's number and encoded key.
void for_each_key(const Schema& schema, const ColumnBatch& rows, const auto& visit) {
  Key key;
  for (size_t row = 0; row < rows.size; ++row) {
    key.bytes.clear();
    append_key(key.bytes, schema, rows, row);
    visit(row, key);
  }
}

uint64_t digest_of(const Schema& schema, const ColumnBatch& rows, size_t row,
                   std::span<const ColumnIndex> columns) {
  uint64_t digest = 0;
  for (const ColumnIndex index : columns) {
    const auto bytes = bytes_of_field(rows.columns[index], schema.columns[index].type, row);
    if (bytes) digest = checksum(*bytes, checksum(encode(index), digest));
  }
  return digest;
}

// Whether even a record that came and went since the tag has left a trace.
Task<bool> keeps_changes_since(StoreNode& store, Snapshot tag, TableId id, Time deadline) {
  Result<> kept = co_await attempt(store.snapshots().add_lease(tag, id, deadline));
  if (!kept && kept.error().code() == ErrorCode::kSnapshotExpired) co_return false;
  kept.take();
  co_await store.client().refresh(deadline);
  const TableInfo table = co_await store.client().find_table(id, deadline);
  // A purge spares a tag only if the table has not changed since, or was still empty then.
  co_return tag.epoch >= table.last_purge.snapshot || tag.epoch >= table.first_write;
}

}  // namespace

ConflictCheck::ConflictCheck(Context& context, JobService& jobs, ReadPoint read)
    : context_(context),
      jobs_(jobs),
      read_(read.snapshot),
      checked_(std::move(read)),
      memory_(context.env.memory().charge(0)) {}

void ConflictCheck::add(const PageKeys& page) {
  if (!page.ends) return;
  const KeyInterval own{page.ends->first, page.ends->second.successor()};
  keys_ =
      keys_ ? KeyInterval{std::min(keys_->begin, own.begin), std::max(keys_->end, own.end)} : own;
  hashes_->insert(hashes_->end(), page.hashes.begin(), page.hashes.end());
  memory_.resize(hashes_->size() * sizeof(uint64_t));
}

Task<> ConflictCheck::commit(LoadId load, CheckedCommit commit) {
  Env& env = context_.env;
  co_await offload_if_large(
      env, memory_.bytes(),
      [hashes = hashes_] {
        std::ranges::sort(*hashes);
        return hashes->erase(std::ranges::unique(*hashes).begin(), hashes->end());
      },
      Haste::kJob);
  Snapshot base = read_;
  if (context_.view.layout().is_tagged(read_.epoch, checked_.table.id)) {
    if (watched_.empty()) {
      base = co_await check_since_tag();
    } else {
      co_await check_to_latest(/*all_keys=*/true);
      base = checked_.snapshot;
    }
  }
  const auto check = [&]() -> Task<CheckedEpochs> {
    co_await check_to_latest();
    co_return CheckedEpochs{base.epoch, checked_.snapshot.epoch};
  };
  co_await commit_under_hold(env, context_.store.client(), {load, checked_.table.id, keys_.value()},
                             check, std::move(commit), checked_.deadline);
}

// However old a tag is, a record that it lacks shows as changed, and so does whatever hides one
// that it has. But a record that has come and gone since may have left no trace.
Task<Snapshot> ConflictCheck::check_since_tag() {
  StoreNode& store = context_.store;
  const TableId table = checked_.table.id;
  const Time deadline = checked_.deadline;
  Snapshot latest = co_await store.snapshots().latest(deadline, read_.user);
  const LogReply reply =
      co_await store.log().query(encode(Question(AskLastChanges{.removals_only = true})), deadline);
  const bool has_removals = decode<AskLastChanges::Answer>(reply.bytes)[table] > read_.epoch;
  Snapshot tag = read_;
  tag.stamp = latest.stamp;
  bool relies_on_traces = false;
  if (has_removals) relies_on_traces = co_await keeps_changes_since(store, tag, table, deadline);
  if (has_removals && !relies_on_traces) co_await require_no_new_key();
  co_await check_to_latest();
  if (relies_on_traces) {
    // They may have gone during the check.
    if (!co_await keeps_changes_since(store, tag, table, deadline)) co_await require_no_new_key();
  }
  // Merges heed the tag only while it keeps the table.
  co_await store.client().refresh(deadline);
  context_.view.require_kept(table, read_.epoch);
  co_return latest;
}

Task<> ConflictCheck::require_no_new_key() {
  uint64_t found = 0;
  const PageRequest request{KeySet(keys_.value()), checked_.table.schema.key, kKeysInPage};
  ReadPoint tag = checked_;
  tag.snapshot = read_;
  co_await read_pages(jobs_, tag, request, [&](RecordBatch page) -> Task<> {
    found += (co_await own_keys(std::move(page), SIZE_MAX)).size();
  });
  if (found == hashes_->size()) co_return;
  throw Error(ErrorCode::kSnapshotExpired,
              "table '{}' has changed since the tag at snapshot {}, which is too old to tell "
              "whether the save would bring a deleted record back. Nothing was saved; run it at a "
              "new snapshot, or "
              "save to another table",
              checked_.table.name, read_.epoch);
}

Task<> ConflictCheck::check_to_latest(bool all_keys) {
  const TableChanges changes = co_await find_changes(context_.store, checked_, keys_.value());
  checked_.table = changes.latest.table;
  // The first check may find many keys. Later ones find few, and should be quick.
  const PageRequest request{KeySet(*keys_), checked_.table.schema.key, kKeysInPage,
                            /*scattered=*/checked_.snapshot.epoch > read_.epoch};
  if (watched_.empty()) {
    co_await refuse_own_keys(changes.keys, request, "was written or deleted");
    for (const Expiry& expiry : changes.expiries) {
      co_await check_expiry(expiry);
    }
  } else {
    const ReadPoint& keys = all_keys ? changes.latest : changes.keys;
    co_await read_pages(jobs_, keys, request, [&](RecordBatch records) -> Task<> {
      const std::vector<KeyInterval> own = co_await own_keys(std::move(records), SIZE_MAX);
      for (std::span left(own); !left.empty();) {
        const auto some = left.first(std::min(left.size(), kLookupsInPage));
        co_await check_values(changes.latest, KeySet(std::vector(some.begin(), some.end())));
        left = left.subspan(some.size());
      }
    });
  }
  checked_.snapshot = changes.latest.snapshot;
}

// An update passes over a record that has gone, so that is no conflict.
Task<> ConflictCheck::check_values(ReadPoint latest, KeySet keys) {
  ReadPoint read = latest;
  read.snapshot = read_;
  std::map<Key, uint64_t> seen = co_await read_values(std::move(read), keys);
  const std::map<Key, uint64_t> now = co_await read_values(std::move(latest), std::move(keys));
  for (const auto& [key, digest] : now) {
    if (seen[key] == digest) continue;
    std::vector<std::string_view> names(watched_.size());
    std::ranges::transform(watched_, names.begin(), [&](ColumnIndex index) -> std::string_view {
      return checked_.table.schema.columns[index].name;
    });
    throw conflict_error(key, fmt::format("got a new '{}'", fmt::join(names, "' or '")));
  }
}

Task<std::map<Key, uint64_t>> ConflictCheck::read_values(ReadPoint point, KeySet keys) {
  const Schema schema = point.table.schema;
  PageRequest request{std::move(keys), schema.key, kLookupsInPage, /*scattered=*/true};
  std::ranges::copy(watched_, std::back_inserter(request.columns));
  std::map<Key, uint64_t> all;
  co_await read_pages(jobs_, std::move(point), std::move(request), [&](RecordBatch page) -> Task<> {
    const uint64_t bytes = page.byte_size();
    auto digest = [schema, page = std::move(page), columns = watched_] {
      std::map<Key, uint64_t> digests;
      const ColumnBatch rows = page.view(schema);
      for_each_key(schema, rows, [&](size_t row, const Key& key) {
        digests[key] = digest_of(schema, rows, row, columns);
      });
      return digests;
    };
    all.merge(co_await offload_if_large(context_.env, bytes, std::move(digest), Haste::kJob));
  });
  co_return all;
}

// An expiry leaves no versions, so this looks for the records that it was to take.
Task<> ConflictCheck::check_expiry(const Expiry& expiry) {
  const Schema& schema = checked_.table.schema;
  PageRequest request{.keys = KeySet(keys_.value()),
                      .columns = schema.key,
                      .max_records = kKeysInPage,
                      .bounds = {{.column = expiry.column, .high = Key{}}}};
  append_key_field(request.bounds.front().high->bytes, schema.columns[expiry.column],
                   expiry.before);
  if (std::ranges::count(schema.key, expiry.column) == 0) request.columns.push_back(expiry.column);
  return refuse_own_keys(checked_, std::move(request), "expired",
                         [expiry](const ColumnBatch& rows, size_t row) {
                           return expiry.matches(rows.columns[expiry.column], row);
                         });
}

Task<> ConflictCheck::refuse_own_keys(ReadPoint point, PageRequest request, std::string_view what,
                                      Filter filter) {
  co_await read_pages(jobs_, std::move(point), std::move(request), [&](RecordBatch page) -> Task<> {
    const std::vector<KeyInterval> own = co_await own_keys(std::move(page), 1, filter);
    if (!own.empty()) throw conflict_error(own.front().begin, what);
  });
}

Task<std::vector<KeyInterval>> ConflictCheck::own_keys(RecordBatch records, size_t most,
                                                       Filter filter) {
  const uint64_t bytes = records.byte_size();
  auto find = [schema = checked_.table.schema, records = std::move(records), hashes = hashes_, most,
               filter = std::move(filter)] {
    std::vector<KeyInterval> found;
    const ColumnBatch rows = records.view(schema);
    for_each_key(schema, rows, [&](size_t row, const Key& key) {
      if (found.size() == most || (filter && !filter(rows, row))) return;
      if (std::ranges::binary_search(*hashes, checksum(key.bytes)))
        found.push_back({key, key.successor()});
    });
    return found;
  };
  co_return co_await offload_if_large(context_.env, bytes, std::move(find), Haste::kJob);
}

Error ConflictCheck::conflict_error(const Key& key, std::string_view what) const {
  CW_PROBE("jobs.key_conflict");
  return {ErrorCode::kInvalidInput,
          "the record {} of table '{}' {} after snapshot {}, and saving the job's result "
          "would undo that. Nothing was saved; run it again at a new snapshot, or leave out "
          "the records that are changing",
          describe(checked_.table.schema, key),
          checked_.table.name,
          what,
          read_.epoch};
}

}  // namespace chunkwise::jobs
