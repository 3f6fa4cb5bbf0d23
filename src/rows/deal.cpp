#include "rows/deal.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <ranges>
#include <utility>

#include "base/leading_hash.h"
#include "base/row_packer.h"
#include "base/row_reader.h"
#include "rows/fold.h"
#include "rows/route.h"

namespace chunkwise::rows {
namespace {

constexpr uint64_t kSignBit = uint64_t{1} << 63;
constexpr uint64_t kStepRows = 8192;

double weight_of(std::span<const SampledKey> sample) {
  return std::transform_reduce(sample.begin(), sample.end(), 0.0, std::plus(),
                               [](const SampledKey& each) { return each.weight; });
}

void read_all(packed::RowReader& reader, const Schema& schema, RecordBatch& rows) {
  rows.size = reader.size();
  rows.columns.resize(schema.columns.size());
  for (ColumnIndex index = 0; index < rows.columns.size(); ++index) {
    const bool is_key = std::ranges::count(schema.key, index) > 0;
    reader.read(index, rows.columns[index], !is_key && reader.has_decimal_words(index));
  }
}

// The first few, which have about that many rows.
std::span<const PackedView> take_some(std::span<const PackedView>& batches, uint64_t rows) {
  size_t count = 0;
  for (uint64_t taken = 0; count < batches.size() && taken < rows;) {
    taken += batches[count++].size;
  }
  return std::exchange(batches, batches.subspan(count)).first(count);
}

}  // namespace

void add_keys(Sample& sample, const Schema& schema, const PackedView& batch, size_t count,
              double weight, uint64_t seed) {
  RecordBatch keys = RecordBatch::with_columns(schema, schema.key);
  packed::RowReader reader(schema);
  reader.open(std::array{batch});
  for (ColumnData& column : keys.columns) {
    reader.read(column.index, column);
  }
  const ColumnBatch view = keys.view(schema);
  for (uint64_t i = 0; i < count && batch.size > 0; ++i) {
    // Even steps could keep time with a pattern in the rows.
    const uint64_t noise = leading_hash(static_cast<int64_t>(seed + i));
    sample.push_back({.weight = weight});
    append_key(sample.back().key.bytes, schema, view,
               (i * batch.size + noise % batch.size) / count);
  }
}

Key hash_cut(uint64_t part, uint64_t parts) {
  Key cut;
  append_key_field(cut.bytes, {}, static_cast<int64_t>((part << 32) / parts << 32 ^ kSignBit));
  return cut;
}

std::vector<Key> hash_cuts(uint64_t parts, std::span<const KeyInterval> keys) {
  const auto all = std::views::iota(uint32_t{1}, static_cast<uint32_t>(parts)) |
                   std::views::transform([&](uint64_t part) { return hash_cut(part, parts); });
  std::vector<Key> cuts;
  for (const KeyInterval& interval : keys) {
    for (auto cut = std::ranges::upper_bound(all, interval.begin);
         cut != all.end() && interval.contains(*cut); ++cut) {
      cuts.push_back(*cut);
    }
  }
  return cuts;
}

Sample thin(Sample sample, size_t most, double phase) {
  std::ranges::sort(sample, {}, &SampledKey::key);
  if (sample.size() <= most) return sample;
  const double step = weight_of(sample) / static_cast<double>(most);
  Sample kept;
  double passed = step * phase;
  for (SampledKey& each : sample) {
    passed += each.weight;
    if (passed < step) continue;
    const double steps = std::floor(passed / step);
    passed -= steps * step;
    kept.push_back({std::move(each.key), steps * step});
  }
  return kept;
}

std::vector<Key> choose_cuts(const Schema& schema, Sample sample, size_t parts, bool whole_keys) {
  std::ranges::sort(sample, {}, &SampledKey::key);
  const double part = weight_of(sample) / static_cast<double>(parts);
  std::vector<Key> cuts;
  double passed = 0;
  double next_cut = part;
  for (auto rest = std::span(sample); !rest.empty();) {
    const std::string_view leading = leading_prefix(schema, rest.front().key.bytes);
    const auto same = rest.first(
        std::ranges::find_if_not(
            rest, [&](const SampledKey& each) { return each.key.bytes.starts_with(leading); }) -
        rest.begin());
    const bool hot = !whole_keys && weight_of(same) > part / 2;
    for (const SampledKey& each : same) {
      const bool first = &each == same.data();
      if ((first || hot) && passed > 0 && passed + each.weight / 2 >= next_cut &&
          cuts.size() + 1 < parts) {
        Key cut = first ? Key{Bytes(leading)} : each.key;
        if (cuts.empty() || cuts.back() < cut) cuts.push_back(std::move(cut));
        next_cut = std::max(next_cut + part, passed + part / 2);
      }
      passed += each.weight;
    }
    rest = rest.subspan(same.size());
  }
  return cuts;
}

std::vector<PackedRows> deal(const Schema& schema, std::span<const PackedView> batches,
                             std::span<const Key> cuts, const RowFolds& folds) {
  std::vector<PackedRows> hands(cuts.size() + 1);
  packed::RowReader reader(schema);
  std::optional<packed::DealingPacker> packer;
  RecordBatch rows;
  std::vector<uint32_t> places;
  // Rows are dealt while they are in the cache, unless all must meet to be folded.
  const uint64_t step = folds.by_tag.empty() && !cuts.empty() ? kStepRows : UINT64_MAX;
  while (!batches.empty()) {
    reader.open(take_some(batches, step));
    if (reader.size() == 0) continue;
    read_all(reader, schema, rows);
    places.resize(rows.size);
    route(schema, rows.view(schema), cuts, places);
    fold(schema, folds, hands.size(), rows, places);
    if (cuts.empty()) {
      hands[0] = PackedRows::of(schema, rows);
      break;
    }
    if (!packer) packer.emplace(schema, hands.size());
    packer->deal(packed::view_to_pack(schema, rows), places);
  }
  for (size_t i = 0; packer && i < hands.size(); ++i) {
    hands[i] = packer->take(i, i + 1);
    if (hands[i].size > 0 && i > 0) hands[i].within.begin = cuts[i - 1];
    if (hands[i].size > 0 && i < cuts.size()) hands[i].within.end = cuts[i];
  }
  return hands;
}

std::optional<size_t> hand_of_all(const PackedRows& batch, std::span<const Key> cuts) {
  const auto next = std::ranges::upper_bound(cuts, batch.within.begin);
  if (next != cuts.end() && batch.within.contains(*next)) return std::nullopt;
  return next - cuts.begin();
}

}  // namespace chunkwise::rows
