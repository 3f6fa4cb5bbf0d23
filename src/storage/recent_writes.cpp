#include "storage/recent_writes.h"

#include <algorithm>

#include "base/probe.h"

namespace chunkwise {
namespace {

constexpr Duration kReadPeriod = 30s;

constexpr uint64_t kMuchBytes = 1 << 20;

// Encoding this much takes about as long as a trip to another thread.
bool is_small(const Extent& extent) {
  return extent.records <= 512 && extent.bytes <= (512 << 10);
}

}  // namespace

Layer RecentWrites::Step::run(MergeRules rules) const {
  rules.options = {rules.options.block_records, /*compress=*/false, columns};
  rules.horizon = {};
  rules.bottom = false;
  rules.expiries.clear();
  return merge_versions(rules, layers, batches).in_memory();
}

bool RecentWrites::push(const Change& change, const KeyInterval& keys) {
  const WriteBatch& batch = *std::get<std::shared_ptr<const WriteBatch>>(change.content);
  const size_t end = keys.end ? batch.lower_bound(*keys.end) : batch.size();
  const size_t records = end - batch.lower_bound(keys.begin);
  if (records == 0) return false;
  batches_.push_back(change);
  before_.push_back(extent_);
  extent_ += {records, batch.byte_size() * records / batch.size()};
  return true;
}

void RecentWrites::drop_first(size_t count) {
  const Extent dropped = extent_of(0, count);
  batches_.erase(batches_.begin(), batches_.begin() + static_cast<ptrdiff_t>(count));
  before_.erase(before_.begin(), before_.begin() + static_cast<ptrdiff_t>(count));
  for (Extent& sum : before_) {
    sum = sum - dropped;
  }
  extent_ = extent_ - dropped;
  start_over(read_[0] | read_[1]);
}

bool RecentWrites::has_much_in(const KeyInterval& keys, const ColumnSet& columns) const {
  uint64_t bytes = 0;
  for (const Change& change : batches_) {
    const WriteBatch& batch = *std::get<std::shared_ptr<const WriteBatch>>(change.content);
    const size_t begin = batch.lower_bound(keys.begin);
    const size_t end = keys.end ? batch.lower_bound(*keys.end) : batch.size();
    if (begin >= end) continue;
    for (const ColumnData& column : batch.records().columns) {
      if (!columns[column.index]) continue;
      bytes += (end - begin) * sizeof(int64_t);
      if (bytes > kMuchBytes) return true;
      if (column.text.empty()) continue;
      const ColumnView view = column.view();
      for (size_t row = begin; row < end; ++row) {
        bytes += view.entry(static_cast<const uint32_t*>(view.values)[row]).size();
      }
    }
  }
  return bytes > kMuchBytes;
}

bool RecentWrites::provide(const ColumnsRead& read, Time now) {
  if (now - period_began_ > kReadPeriod) {
    read_ = {ColumnSet(), now - period_began_ > 2 * kReadPeriod ? ColumnSet() : read_[0]};
    period_began_ = now;
  }
  if (read.recurring) read_[0] |= read.columns;
  const ColumnSet recurring = read_[0] | read_[1];
  const bool has_columns = (read.columns & ~columns_).none();
  if (is_small(extent_)) {
    if (!has_columns) start_over(columns_ | read.columns);
    return true;
  }
  // Columns that one read brought in while it was small are not carried on for others.
  if (read.recurring && columns_ != recurring) start_over(recurring);
  return read.recurring || has_columns;
}

ColumnSet RecentWrites::read_lately(Time now) const {
  return now - period_began_ > 2 * kReadPeriod ? ColumnSet() : read_[0] | read_[1];
}

void RecentWrites::start_over(ColumnSet columns) {
  ++generation_;
  cached_.clear();
  columns_ = columns;
}

Extent RecentWrites::extent_of(size_t begin, size_t end) const {
  const auto before = [&](size_t index) {
    return index < before_.size() ? before_[index] : extent_;
  };
  return before(end) - before(begin);
}

bool RecentWrites::covers(Epoch snapshot) const {
  return covered() == batches_.size() || batches_[covered()].epoch > snapshot;
}

bool RecentWrites::is_far_behind() const {
  return !is_small(extent_of(covered(), batches_.size()));
}

void RecentWrites::append_layers(std::vector<Layer>& layers, Epoch snapshot) const {
  for (const Cached& cached : cached_) {
    if (cached.layer.after < snapshot) layers.push_back(cached.layer);
  }
}

size_t RecentWrites::large_layers() const {
  size_t count = cached_.size();
  while (count > 0 && is_small(extent_of(cached_[count - 1].begin, cached_[count - 1].end))) {
    --count;
  }
  return count;
}

size_t RecentWrites::first_to_absorb(size_t first, size_t last, uint64_t records) const {
  std::vector<uint64_t> sizes;
  for (size_t index = first; index < last; ++index) {
    sizes.push_back(extent_of(cached_[index].begin, cached_[index].end).records);
  }
  return last - layers_to_absorb(sizes, records);
}

RecentWrites::Step RecentWrites::plan(size_t first, size_t last, size_t end) const {
  Step step{generation_, first < last ? cached_[first].begin : covered(), end, columns_};
  for (size_t index = first; index < last; ++index) {
    step.layers.push_back(cached_[index].layer);
  }
  for (size_t index = covered(); index < end; ++index) {
    step.batches.push_back(batches_[index]);
  }
  return step;
}

RecentWrites::Step RecentWrites::plan_encoding() const {
  const uint64_t records = extent_of(covered(), batches_.size()).records;
  return plan(first_to_absorb(large_layers(), cached_.size(), records), cached_.size(),
              batches_.size());
}

std::optional<RecentWrites::Step> RecentWrites::plan_merge() const {
  const size_t last = large_layers();
  const size_t first = first_to_absorb(0, last, 0);
  if (last - first < 2) return std::nullopt;
  return plan(first, last, cached_[last - 1].end);
}

void RecentWrites::finish(const Step& step, Layer layer) {
  const auto first = std::ranges::lower_bound(cached_, step.begin, {}, &Cached::begin);
  const auto last = std::ranges::lower_bound(cached_, step.end, {}, &Cached::begin);
  const bool fits = (first == cached_.end() ? covered() : first->begin) == step.begin &&
                    (last == cached_.end() ? covered() <= step.end : last->begin == step.end);
  if (step.generation != generation_ || !fits) {
    CW_PROBE("storage.recent_layer_overtaken");
    return;
  }
  cached_.insert(cached_.erase(first, last), {std::move(layer), step.begin, step.end});
}

}  // namespace chunkwise
