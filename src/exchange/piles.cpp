#include "exchange/piles.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "base/narrow_rows.h"
#include "base/probe.h"
#include "exchange/part.h"

namespace chunkwise::exchange {
namespace {

// At most one byte in this many may be in batches that overlap others.
constexpr uint64_t kBytesPerStray = 4;
// Unless one row in this many goes, reading a bucket to fold it costs more than it saves.
constexpr uint64_t kRowsPerFolded = 5;
constexpr size_t kBucketsPerTried = 32;

std::vector<PackedView> views_of(std::span<const StoredRows> batches) {
  std::vector<PackedView> views;
  views.reserve(batches.size());
  std::ranges::transform(batches, std::back_inserter(views), &StoredRows::view);
  return views;
}

const Key& begin_of(const StoredRows& batch) {
  return batch.rows().within.begin;
}

bool is_sorted(const StoredRows& batch) {
  return batch.rows().is_sorted && batch.rows().within.end && !batch.rows().within.empty();
}

bool is_dealt(const StoredRows& batch) {
  const PackedRows& rows = batch.rows();
  return !rows.is_sorted && !rows.within.empty() && rows.within != KeyInterval();
}

// All keys, unless it has been dealt. A bucket of one key has all its positions.
KeyInterval bucket_of(const Schema& schema, const StoredRows& batch) {
  if (!is_dealt(batch)) return {};
  const KeyInterval& keys = batch.rows().within;
  if (!may_straddle(schema, keys.begin)) return keys;
  return keys.hull(KeyInterval::with_prefix({Bytes(leading_prefix(schema, keys.begin.bytes))}));
}

std::span<const Key> cuts_within(std::span<const Key> cuts, const KeyInterval& keys) {
  const auto first = std::ranges::upper_bound(cuts, keys.begin);
  return {first, keys.end ? std::lower_bound(first, cuts.end(), *keys.end) : cuts.end()};
}

// Small batches share a block.
void add_sorted(PartWriter& part, std::span<const StoredRows> batches) {
  constexpr uint64_t kSharedBlockBytes = 128 << 10;
  while (!batches.empty()) {
    size_t count = 0;
    for (uint64_t rows = 0, bytes = 0; count < batches.size(); ++count) {
      rows += batches[count].rows().size;
      bytes += batches[count].bytes();
      if (count > 0 && (rows > part.most_rows() || bytes > kSharedBlockBytes)) break;
    }
    part.add_sorted(begin_of(batches.front()), views_of(batches.first(count)));
    batches = batches.subspan(count);
  }
}

}  // namespace

uint64_t bytes_of(const Batches& batches) {
  uint64_t bytes = 0;
  for (const StoredRows& batch : batches) {
    bytes += batch.bytes();
  }
  return bytes;
}

void order_by_last_key(const Schema& schema, Batches& batches) {
  // A longer key is that of the job's table, whose runs come in order.
  if (schema.columns[schema.key.back()].type != ColumnType::kInt || schema.key.size() > 2) return;
  std::ranges::sort(batches, {}, [](const StoredRows& batch) { return batch.rows().start; });
}

rows::Sample sample_of(const Schema& schema, const Batches& batches, size_t count, uint64_t seed) {
  // The quantiles of a larger sample are more even.
  constexpr size_t kDrawnPerKept = 4;
  const double step =
      static_cast<double>(1 + bytes_of(batches)) / static_cast<double>(kDrawnPerKept * count + 1);
  const double phase = std::ldexp(static_cast<double>(seed >> 32), -32);
  double passed = step * phase;
  rows::Sample sample;
  for (const StoredRows& batch : batches) {
    passed += static_cast<double>(batch.bytes());
    const double steps = std::floor(passed / step);
    passed -= steps * step;
    const size_t keys = std::min(batch.rows().size, static_cast<uint64_t>(steps));
    if (keys == 0) continue;
    rows::add_keys(sample, schema, batch.view(), keys, steps * step / static_cast<double>(keys),
                   seed + sample.size());
  }
  return rows::thin(std::move(sample), count, phase);
}

void order_by_bucket(const Schema& schema, Batches& batches) {
  std::vector<std::tuple<Key, std::optional<Key>, size_t>> order;
  for (const StoredRows& batch : batches) {
    auto [begin, end] = bucket_of(schema, batch);
    order.emplace_back(std::move(begin), std::move(end), order.size());
  }
  std::ranges::sort(order);
  Batches sorted;
  sorted.reserve(order.size());
  for (const auto& [begin, end, index] : order) {
    sorted.push_back(std::move(batches[index]));
  }
  batches = std::move(sorted);
}

bool passes_unread(const Batches& wave, std::span<const Key> cuts, const RowFolds& folds) {
  return folds.by_tag.empty() && std::ranges::all_of(wave, [&](const StoredRows& batch) {
           return batch.is_resident() && is_dealt(batch) && rows::hand_of_all(batch.rows(), cuts);
         });
}

std::vector<std::vector<PackedRows>> deal_wave(const Schema& schema, Batches wave,
                                               std::span<const Key> cuts,
                                               std::span<const Key> finer, const RowFolds& folds) {
  std::vector<std::vector<PackedRows>> hands(cuts.size() + 1);
  size_t untried = 0;  // Buckets that are still to be passed on without folding.
  for (auto first = wave.begin(), end = first; first != wave.end(); first = end) {
    const KeyInterval keys = bucket_of(schema, *first);
    end = std::find_if(first, wave.end(),
                       [&](auto& each) { return bucket_of(schema, each) != keys; });
    const bool is_bucket = is_dealt(*first);
    const bool is_whole = is_bucket && cuts_within(cuts, keys).empty();
    const bool may_fold = !folds.by_tag.empty() && end - first > 1;
    const bool is_folded = may_fold && (untried == 0 || !is_bucket);
    if (may_fold && !is_folded) --untried;
    std::vector<PackedView> read;
    for (StoredRows& batch : std::span(first, end)) {
      const std::optional<size_t> hand = rows::hand_of_all(batch.rows(), cuts);
      const bool is_ready = is_bucket || finer.empty();
      if (hand && (is_sorted(batch) || (is_ready && !is_folded))) {
        CW_PROBE("exchange.batch_passed_unread");
        hands[*hand].push_back(std::move(batch).take());
      } else {
        CW_PROBE("exchange.batch_read_on_its_way");
        read.push_back(batch.view());
      }
    }
    if (read.empty()) continue;
    const uint64_t had = count_rows(schema, read);
    uint64_t left = 0;
    for (PackedRows& dealt :
         rows::deal(schema, read, cuts_within(is_whole ? cuts : finer, keys), folds)) {
      if (dealt.size == 0) continue;
      left += dealt.size;
      dealt.within = dealt.within.intersect(keys);
      const std::optional<size_t> hand = rows::hand_of_all(dealt, cuts);
      packed::require(hand.has_value());
      hands[*hand].push_back(std::move(dealt));
    }
    if (is_folded && is_bucket && (had - left) * kRowsPerFolded < had) untried = kBucketsPerTried;
  }
  return hands;
}

std::optional<std::vector<Key>> cuts_between_buckets(const Batches& batches, uint64_t pile_bytes) {
  struct Edge {
    uint64_t ending = 0;
    uint64_t beginning = 0;
  };
  std::map<std::string_view, Edge> edges;
  uint64_t dealt = 0;
  for (const StoredRows& batch : batches) {
    const KeyInterval& keys = batch.rows().within;
    if (!is_dealt(batch)) continue;
    dealt += batch.bytes();
    edges[keys.begin.bytes].beginning += batch.bytes();
    if (keys.end) edges[keys.end->bytes].ending += batch.bytes();
  }
  const uint64_t all = bytes_of(batches);
  if (dealt == 0 || all - dealt > all / kBytesPerStray) return std::nullopt;
  std::vector<Key> cuts;
  for (uint64_t in_pile = 0, across = 0; const auto& [key, edge] : edges) {
    in_pile += edge.ending;
    across -= edge.ending;
    if (in_pile > pile_bytes * 2 / 3 && across <= in_pile / kBytesPerStray) {
      cuts.push_back({Bytes(key)});
      in_pile = 0;
    }
    across += edge.beginning;
  }
  return cuts;
}

std::optional<std::vector<Key>> cuts_between_sorted(const Batches& batches, uint64_t pile_bytes) {
  std::vector<const PackedRows*> sorted;
  for (const StoredRows& batch : batches) {
    if (is_sorted(batch)) sorted.push_back(&batch.rows());
  }
  // Taking those that end first leaves out a stray that spans many.
  std::ranges::sort(sorted, {}, [](const PackedRows* rows) -> auto& { return rows->within.end; });
  std::vector<Key> cuts;
  uint64_t taken = 0;
  uint64_t in_pile = 0;
  for (const PackedRows* last = nullptr; const PackedRows* rows : sorted) {
    if (last != nullptr && rows->within.begin < last->within.end) continue;
    if (in_pile > 0 && in_pile + rows->plain_bytes > pile_bytes) {
      cuts.push_back(rows->within.begin);
      in_pile = 0;
    }
    in_pile += rows->plain_bytes;
    taken += rows->plain_bytes;
    last = rows;
  }
  const uint64_t all = bytes_of(batches);
  return all - taken <= all / kBytesPerStray ? std::optional(cuts) : std::nullopt;
}

bool put_in_order(const Schema& schema, Batches& batches) {
  if (std::ranges::all_of(batches, is_sorted)) {
    std::ranges::sort(batches, {}, begin_of);
    const auto overlap = [](const StoredRows& left, const StoredRows& right) {
      return begin_of(right) < left.rows().within.end;
    };
    return std::ranges::adjacent_find(batches, overlap) == batches.end();
  }
  order_by_last_key(schema, batches);
  return false;
}

Bytes write_part(const Schema& schema, std::span<Pile> piles, uint64_t joined_bytes,
                 bool may_have_buckets, SharedImageWriter* image) {
  PartWriter part(schema, {piles.front().keys.begin, piles.back().keys.end}, joined_bytes, image);
  size_t packed_bytes = 0;
  for (const Pile& pile : piles) {
    for (const StoredRows& batch : pile.batches) {
      packed_bytes += batch.packed_bytes();
    }
  }
  part.reserve(packed_bytes);
  const auto fits = [&](const StoredRows& batch) { return batch.rows().size <= part.most_rows(); };
  for (auto& [keys, batches] : piles) {
    if (put_in_order(schema, batches) && std::ranges::all_of(batches, fits)) {
      add_sorted(part, batches);
    } else if (may_have_buckets) {
      CW_PROBE("exchange.bucket_left_unsorted");
      part.add_bucket(keys.begin, views_of(batches));
    } else {
      CW_PROBE("exchange.pile_sorted");
      part.sort_and_add(views_of(batches));
    }
    batches.clear();
  }
  return std::move(part).finish();
}

}  // namespace chunkwise::exchange
