#include "pass/knowledge.h"

#include <utility>

#include "base/sample_page.h"

namespace chunkwise {
namespace {

constexpr uint64_t kSampledRecords = 16'384;
constexpr uint64_t kFirstRecords = 4000;

}  // namespace

std::span<const ColumnBatch> Sample::parts(TableLink& table, std::span<const ColumnIndex> columns) {
  const size_t known = columns_.size();
  columns_.insert(columns.begin(), columns.end());
  if (columns_.size() == known) return parts_;
  parts_.clear();
  const std::vector<ColumnIndex> wanted(columns_.begin(), columns_.end());
  RecordBatch all;
  if (!keys_) all = table.read_page(sample_request(wanted, kSampledRecords)).records;
  if (all.size == 0 && insists_) {
    const KeySet keys = keys_.value_or(KeySet::all());
    all = table.read_page({keys, wanted, kFirstRecords, false, {}, bounds_}).records;
  }
  if (all.size < kParts) return {};
  for (size_t i = 0; i < kParts; ++i) {
    records_[i] = all.select(row_range(i * all.size / kParts, (i + 1) * all.size / kParts));
    parts_.push_back(records_[i].view(table.schema()));
  }
  return parts_;
}

void Sample::insist() {
  if (!std::exchange(insists_, true) && parts_.empty()) columns_.clear();
}

}  // namespace chunkwise
