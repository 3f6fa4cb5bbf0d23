#include "generator/generated_table.h"

#include <algorithm>
#include <numeric>

#include "base/error.h"

namespace chunkwise {
namespace {

constexpr double kOverwriteShare = 0.05;
constexpr uint64_t kStretchRecords = 1024;

}  // namespace

GeneratedTable::GeneratedTable(const Schema& schema, uint64_t records, uint64_t seed, Period period)
    : schema_(schema),
      records_(records),
      seed_(seed),
      period_(period),
      id_step_(records * 618 / 1000 + 1) {
  CW_CHECK(records > 0);
  while (std::gcd(id_step_, records) != 1) {
    ++id_step_;
  }
}

uint64_t GeneratedTable::account_of(uint64_t record) const {
  uint64_t low = 0;
  for (uint64_t high = accounts(); high - low > 1;) {
    const uint64_t middle = std::midpoint(low, high);
    (first_record(middle) <= record ? low : high) = middle;
  }
  return low;
}

int64_t GeneratedTable::time_at(uint64_t part, uint64_t whole) const {
  return period_.start + static_cast<int64_t>(__uint128_t{part} * period_.length / whole);
}

GeneratedTable::Stretch GeneratedTable::stretch_of(uint64_t record) const {
  const uint64_t account = account_of(record);
  const uint64_t account_first = first_record(account);
  const uint64_t count = first_record(account + 1) - account_first;
  const uint64_t begin = (record - account_first) / kStretchRecords * kStretchRecords;
  const uint64_t end = std::min(begin + kStretchRecords, count);
  // Each stretch has its part of the period, so that a large account's need not be sorted together.
  const int64_t earliest = time_at(begin, count);
  const int64_t latest = time_at(end, count);

  Stretch stretch{account_first + begin};
  stretch.keys.reserve(end - begin);
  Draws draws(seed_, Draws::kKeys, stretch.first);
  auto id = static_cast<uint64_t>(__uint128_t{stretch.first} * id_step_ % records_);
  for (uint64_t i = begin; i < end; ++i, id = (id + id_step_) % records_) {
    stretch.keys.push_back({static_cast<int64_t>(account),
                            earliest + static_cast<int64_t>(draws.below(latest - earliest)),
                            static_cast<int64_t>(id)});
  }
  shape_times(stretch.keys, latest, draws);
  std::ranges::sort(stretch.keys);
  return stretch;
}

void GeneratedTable::add_record(PageBuilder& page, const RecordKey& key, Draws draws) const {
  page.set(0, key.account);
  page.set(1, key.ts);
  page.set(2, key.txn_id);
  add_fields(page, key, draws);
  page.end_record();
}

RecordBatch GeneratedTable::page(uint64_t begin, uint64_t end, std::span<const ColumnIndex> columns,
                                 uint64_t stride) const {
  CW_CHECK(begin <= end && end <= records_ && stride > 0);
  PageBuilder page(schema_, columns, (end - begin + stride - 1) / stride);
  add_entries(page);
  Stretch stretch;
  for (uint64_t record = begin; record < end; record += stride) {
    if (record >= stretch.first + stretch.keys.size()) stretch = stretch_of(record);
    add_record(page, stretch.keys[record - stretch.first], Draws(seed_, Draws::kFields, record));
  }
  return page.finish();
}

RecordBatch GeneratedTable::batch(const Traffic& traffic, uint64_t writer, uint64_t number,
                                  std::span<const ColumnIndex> columns) const {
  CW_CHECK(writer < traffic.writers && traffic.writers <= records_);
  PageBuilder page(schema_, columns, traffic.batch_records);
  add_entries(page);
  const uint64_t first = (number * traffic.writers + writer) * traffic.batch_records;
  for (uint64_t fresh = first; fresh < first + traffic.batch_records; ++fresh) {
    Draws draws(seed_, Draws::kTraffic, fresh);
    RecordKey key;
    if (draws.chance(kOverwriteShare)) {
      const uint64_t record = draws.below(records_ / traffic.writers) * traffic.writers + writer;
      const Stretch stretch = stretch_of(record);
      key = stretch.keys[record - stretch.first];
    } else {
      // The account of a random record, so busy accounts stay busy. Time goes on as in the table.
      key = {static_cast<int64_t>(account_of(draws.below(records_))),
             time_at(records_ + fresh, records_), static_cast<int64_t>(records_ + fresh)};
      if (traffic.one_account) key.account = static_cast<int64_t>(hot_account_of(accounts()));
    }
    add_record(page, key, draws);
  }
  return page.finish();
}

}  // namespace chunkwise
