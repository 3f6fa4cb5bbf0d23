#include "rows/group_order.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <numeric>
#include <ranges>
#include <utility>

#include "base/choose.h"
#include "base/leading_hash.h"
#include "base/unset.h"
#include "rows/sort.h"

namespace chunkwise::rows {
namespace {

using packed::renew;
using packed::Unset;

constexpr size_t kMostKeptRows = 1 << 17;
constexpr size_t kMostForInsertion = 24;
constexpr size_t kSlotsPerGroup = 4;
constexpr uint32_t kItemsBetweenGrowths = 2048;
constexpr uint32_t kNoItem = UINT32_MAX;

// A thread keeps one, so that its arrays are in the cache.
class Grouper {
 public:
  std::vector<uint32_t> order(const Schema& schema, const ColumnBatch& rows) {
    const ColumnView& leading = rows.columns[schema.key[0]];
    const auto* const positions = static_cast<const int64_t*>(rows.columns[schema.key[1]].values);
    if (!is_text(schema.columns[schema.key[0]].type)) {
      number(static_cast<const int64_t*>(leading.values), rows.size, schema.is_hashed());
      sort_words();
      return place_rows(groups_, positions);
    }
    renew(hashes_, leading.dictionary_size);
    for (uint32_t code = 0; code < hashes_.size(); ++code) {
      hashes_[code] = leading_hash(leading.entry(code));
    }
    sort_groups([&](uint32_t a, uint32_t b) { return leading.entry(a) < leading.entry(b); });
    return place_rows({static_cast<const uint32_t*>(leading.values), rows.size}, positions);
  }

 private:
  // Fills `groups_` for so many items, and `hashes_` for their groups: with the words themselves,
  // unless they `are_hashed`.
  void number(const int64_t* words, uint32_t items, bool are_hashed) {
    uint32_t* __restrict const groups = renew(groups_, items);
    int64_t* const hashes = renew(hashes_, items);
    find_leading_hashes(ColumnType::kInt, {words}, {hashes, items});
    // The table grows with the groups, which are often far fewer than the items.
    counts_.assign(std::bit_ceil(std::min(last_groups_, items) * kSlotsPerGroup), kNoItem);
    for (uint32_t item = 0, found = 0; item < items;) {
      const uint32_t end = item + std::min(items - item, kItemsBetweenGrowths);
      make_room(found + (end - item));
      const size_t mask = counts_.size() - 1;
      uint32_t* const slots = counts_.data();  // Each is some group's first item.
      for (; item < end; ++item) {
        for (size_t slot = hashes[item] & mask; true; slot = (slot + 1) & mask) {
          // An empty slot gives the item itself, so a new key takes the branch that an old one
          // does.
          const uint32_t first = std::min(slots[slot], item);
          if (hashes[first] != hashes[item]) continue;
          groups[item] = slots[slot] = first;
          found += first == item ? 1 : 0;
          break;
        }
      }
    }
    const int64_t* const keys = are_hashed ? hashes : words;
    uint32_t count = 0;
    for (uint32_t item = 0; item < items; ++item) {
      const uint32_t first = std::exchange(groups[item], count);
      groups[item] = groups[first];
      hashes[count] = keys[item];
      count += first == item ? 1 : 0;
    }
    hashes_.resize(last_groups_ = count);
  }

  void make_room(size_t groups) {
    if (2 * groups <= counts_.size()) return;
    std::swap(counts_, spare_);
    counts_.assign(std::bit_ceil(kSlotsPerGroup * groups), kNoItem);
    const size_t mask = counts_.size() - 1;
    for (const uint32_t item : spare_) {
      if (item == kNoItem) continue;
      size_t slot = hashes_[item] & mask;
      while (counts_[slot] != kNoItem) {
        slot = (slot + 1) & mask;
      }
      counts_[slot] = item;
    }
  }

  // Puts the numbers of the `keys` in `order`, by their high bits. Returns whether so few share
  // those that each is then near its place, as when the keys fall evenly.
  bool sort_roughly(std::span<const int64_t> keys, Unset<uint32_t>& order) {
    int64_t least = INT64_MAX;
    int64_t greatest = INT64_MIN;
    for (const int64_t key : keys) {
      least = std::min(least, key);
      greatest = std::max(greatest, key);
    }
    const auto distance = [least](int64_t key) { return uint64_t(key) - uint64_t(least); };
    const int shift = std::max<int>(
        0, int(std::bit_width(distance(greatest))) - int(std::bit_width(keys.size())) - 1);
    uint32_t* __restrict const bins = renew(spare_, (distance(greatest) >> shift) + 1);
    std::fill_n(bins, spare_.size(), 0);
    uint32_t most = 0;
    for (const int64_t key : keys) {
      most = std::max(most, ++bins[distance(key) >> shift]);
    }
    std::exclusive_scan(bins, bins + spare_.size(), bins, uint32_t{0});
    uint32_t* __restrict const out = renew(order, keys.size());
    for (uint32_t i = 0; i < keys.size(); ++i) {
      out[bins[distance(keys[i]) >> shift]++] = i;
    }
    return most <= kMostForInsertion;
  }

  void sort_words() {
    const auto less = [&](uint32_t a, uint32_t b) { return hashes_[a] < hashes_[b]; };
    if (sort_roughly(hashes_, sorted_)) return insert_each(sorted_, less);
    const Schema words{.columns = {{}}, .key = {0}};
    std::ranges::copy(key_order(words, {hashes_.size(), {{.values = hashes_.data()}}}),
                      sorted_.begin());
  }

  template <class Less>
  void sort_groups(const Less& entry_less) {
    const auto less = [&](uint32_t a, uint32_t b) {
      return hashes_[a] != hashes_[b] ? hashes_[a] < hashes_[b] : entry_less(a, b);
    };
    if (sort_roughly(hashes_, sorted_)) return insert_each(sorted_, less);
    std::sort(sorted_.begin(), sorted_.end(), less);
  }

  template <class Less>
  static void insert_each(std::span<uint32_t> items, const Less& less) {
    for (size_t next = 1; next < items.size(); ++next) {
      const uint32_t item = items[next];
      size_t place = next;
      for (; place > 0 && less(item, items[place - 1]); --place) {
        items[place] = items[place - 1];
      }
      items[place] = item;
    }
  }

  // Whether that is so within the groups of many of the first rows.
  bool interleave(std::span<const uint32_t> groups, const int64_t* positions) {
    constexpr size_t kRowsPerTried = 8;
    constexpr size_t kTriedPerFall = 64;
    int64_t* const lasts = hashes_.data();
    const size_t tried = groups.size() / kRowsPerTried;
    size_t falls = 0;
    for (size_t row = 0; row < tried; ++row) {
      falls += positions[row] < std::exchange(lasts[groups[row]], positions[row]) ? 1 : 0;
    }
    std::fill_n(lasts, sorted_.size(), INT64_MIN);
    return falls * kTriedPerFall > tried;
  }

  std::vector<uint32_t> place_rows(std::span<const uint32_t> groups, const int64_t* positions) {
    uint32_t* __restrict const ends = renew(counts_, sorted_.size());
    std::fill_n(ends, sorted_.size(), 0);
    for (const uint32_t group : groups) {
      ++ends[group];
    }
    for (uint32_t begin = 0; const uint32_t group : sorted_) {
      begin += std::exchange(ends[group], begin);
    }
    std::vector<uint32_t> order(groups.size());
    uint8_t* __restrict const is_unsorted = renew(is_unsorted_, sorted_.size());
    std::fill_n(is_unsorted, sorted_.size(), 0);
    int64_t* __restrict const lasts = hashes_.data();
    std::fill_n(lasts, sorted_.size(), INT64_MIN);
    const auto place = [&, out = order.data()](uint32_t row) {
      const uint32_t group = groups[row];
      if (positions[row] <= lasts[group]) [[unlikely]]
        is_unsorted[group] = 1;
      lasts[group] = positions[row];
      out[ends[group]++] = row;
    };
    // The rows are stretches that rise, one from each run. Those of several outputs interleave, so
    // they are put in order first, unless few have a group to share.
    const std::span all(positions, groups.size());
    const auto less = [=](uint32_t a, uint32_t b) { return positions[a] < positions[b]; };
    if (groups.size() < 2 * sorted_.size() || !interleave(groups, positions)) {
      std::ranges::for_each(std::views::iota(uint32_t{0}, uint32_t(groups.size())), place);
    } else {
      if (sort_roughly(all, by_position_)) insert_each(by_position_, less);
      std::ranges::for_each(by_position_, place);
    }
    if (std::memchr(is_unsorted, 1, sorted_.size()) == nullptr) return order;
    for (uint32_t i = 0, begin = 0; i < sorted_.size(); begin = ends[sorted_[i++]]) {
      if (is_unsorted[sorted_[i]] == 0) continue;
      merge_rises(std::span(order).subspan(begin, ends[sorted_[i]] - begin), less);
    }
    return order;
  }

  template <class Less>
  void merge_rises(std::span<uint32_t> rows, const Less& less) {
    if (rows.size() <= kMostForInsertion) return insert_each(rows, less);
    // Each pass halves the stretches that rise.
    renew(spare_, rows.size());
    for (size_t merges = 2; merges > 1; std::ranges::copy(spare_, rows.begin())) {
      merges = 0;
      for (auto first = rows.begin(); first != rows.end(); ++merges) {
        const auto second = std::is_sorted_until(first, rows.end(), less);
        const auto end = std::is_sorted_until(second, rows.end(), less);
        std::merge(first, second, second, end, spare_.begin() + (first - rows.begin()), less);
        first = end;
      }
    }
  }

  Unset<uint32_t> by_position_;
  Unset<uint32_t> groups_;  // By row.
  Unset<int64_t> hashes_;   // By group, as is the next.
  Unset<uint8_t> is_unsorted_;
  Unset<uint32_t> sorted_;  // The groups in key order.
  Unset<uint32_t> counts_;
  Unset<uint32_t> spare_;
  uint32_t last_groups_ = 0;
};

}  // namespace

bool are_grouped_best(const Schema& schema, const ColumnBatch& rows) {
  constexpr size_t kTriedRows = 512;
  constexpr size_t kRowsPerFall = 16;
  if (schema.key.size() != 2 || schema.columns[schema.key[1]].type != ColumnType::kInt)
    return false;
  if (schema.is_hashed()) return true;
  if (!is_word(schema.columns[schema.key[0]].type) || rows.size < kTriedRows) return false;
  const auto* const words = static_cast<const int64_t*>(rows.columns[schema.key[0]].values);
  size_t falls = 0;
  for (size_t i = 0; i < kTriedRows; ++i) {
    const size_t row = i * (rows.size - 1) / kTriedRows;
    falls += words[row + 1] < words[row] ? 1 : 0;
  }
  return falls * kRowsPerFall > kTriedRows;
}

std::vector<uint32_t> group_order(const Schema& schema, const ColumnBatch& rows) {
  if (rows.size == 0) return {};
  thread_local Grouper kept;
  Grouper own;
  return (rows.size <= kMostKeptRows ? kept : own).order(schema, rows);
}

}  // namespace chunkwise::rows
