#include "jobs/sample.h"

#include "io/combine.h"
#include "storage/scanner.h"

namespace chunkwise::jobs {
namespace {

constexpr size_t kMostStretches = 4;
constexpr size_t kMostBytes = 1 << 20;
constexpr Duration kLongestWait = 250ms;  // For a slow disk.
constexpr Duration kLongestLag = 50ms;

// Evenly spaced among the node's ranges. A key that a range begins in may be a hot one, which is
// unlike the others, so it is left out.
std::vector<KeyInterval> stretches_of(const ClusterView& view, TableId table,
                                      const Schema& schema) {
  std::vector<KeyInterval> all;
  for (const Range* range : view.layout().ranges_on(view.self())) {
    if (range->table != table) continue;
    KeyInterval keys = range->keys;
    if (may_straddle(schema, keys.begin)) {
      const Key first{Bytes(leading_prefix(schema, keys.begin.bytes))};
      keys.begin = KeyInterval::with_prefix(first).end.value_or(keys.begin);
    }
    if (!keys.empty()) all.push_back(std::move(keys));
  }
  std::ranges::sort(all, {}, &KeyInterval::begin);
  std::vector<KeyInterval> chosen(std::min(all.size(), kMostStretches));
  for (size_t i = 0; i < chosen.size(); ++i) {
    chosen[i] = all[i * all.size() / chosen.size()];
  }
  return chosen;
}

Task<RecordBatch> read_stretches(Context& context, const Round& round, const Schema& schema,
                                 uint64_t most) {
  const Time deadline = context.env.now() + kLongestLag;
  const ReadPurpose purpose{.columns = round.code.columns, .sample = round.sample};
  std::vector<Task<LocalRead>> opening;
  for (const KeyInterval& keys : stretches_of(context.view, round.table, schema)) {
    opening.push_back(context.store.read(round.table, keys, round.snapshot, deadline, purpose));
  }
  std::vector<LocalRead> reads = co_await when_all(std::move(opening));
  auto read = [reads = std::move(reads), schema, columns = round.code.columns, most] {
    RecordBatch all = RecordBatch::with_columns(schema, columns);
    for (const LocalRead& each : reads) {
      const PageRequest request{KeySet(each.view.keys), columns, most / reads.size() + 1};
      const RecordBatch part = read_page(each.view, request, kMostBytes / reads.size()).records;
      if (part.size > 0) all.append(part.view(schema), 0, part.size);
    }
    return all;
  };
  co_return co_await context.env.offload(std::move(read));
}

}  // namespace

Task<RecordBatch> read_sample(Context& context, const Round& round, const Schema& schema,
                              uint64_t most) {
  Result<RecordBatch> sample =
      co_await attempt(with_timeout(kLongestWait, read_stretches(context, round, schema, most)));
  co_return sample.ok() ? sample.take() : RecordBatch::with_columns(schema, round.code.columns);
}

}  // namespace chunkwise::jobs
