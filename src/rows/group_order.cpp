#include "rows/group_order.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <utility>

#include "base/choose.h"
#include "base/leading_hash.h"
#include "base/packed_columns.h"

namespace chunkwise::rows {
namespace {

using packed::Unset;

constexpr size_t kMostKeptRows = 1 << 17;
constexpr size_t kMostForInsertion = 24;
constexpr size_t kSlotsPerGroup = 4;
constexpr uint32_t kItemsBetweenGrowths = 2048;
constexpr uint32_t kNoItem = UINT32_MAX;

// A thread keeps one, so that its arrays are in the cache.
class Grouper {
 public:
  std::vector<uint32_t> order(const Schema& schema, const ColumnBatch& rows, uint32_t* codes) {
    const ColumnView& leading = rows.columns[schema.key[0]];
    if (is_text(schema.columns[schema.key[0]].type)) {
      group_texts(leading, rows.size, codes);
    } else {
      const auto* const words = static_cast<const int64_t*>(leading.values);
      number(
          rows.size, [words](uint32_t row) { return leading_hash(words[row]); },
          [](uint32_t, uint32_t) { return true; });
      sort_groups([](uint32_t, uint32_t) { return false; });
    }
    return place_rows(static_cast<const int64_t*>(rows.columns[schema.key[1]].values));
  }

 private:
  void group_texts(const ColumnView& texts, size_t rows, uint32_t* codes) {
    number(
        texts.dictionary_size, [&](uint32_t code) { return leading_hash(texts.entry(code)); },
        [&](uint32_t left, uint32_t right) { return texts.entry(left) == texts.entry(right); });
    sort_groups(
        [&](uint32_t left, uint32_t right) { return texts.entry(left) < texts.entry(right); });
    const auto* const own = static_cast<const uint32_t*>(texts.values);
    std::swap(groups_, counts_);
    groups_.resize(rows);
    for (size_t row = 0; row < rows; ++row) {
      const uint32_t group = groups_[row] = counts_[own[row]];
      if (codes != nullptr) codes[row] = firsts_[group];
    }
  }

  // Fills `groups_` for so many items, and `hashes_` and `firsts_` for their groups.
  template <class Hash, class Same>
  void number(uint32_t items, const Hash& hash_of, const Same& are_same) {
    groups_.resize(items);
    hashes_.resize(items);
    uint32_t* __restrict const groups = groups_.data();
    int64_t* __restrict const hashes = hashes_.data();
    for (uint32_t item = 0; item < items; ++item) {
      hashes[item] = hash_of(item);
    }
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
          if (hashes[first] != hashes[item] || !(first == item || are_same(first, item))) continue;
          groups[item] = slots[slot] = first;
          found += first == item ? 1 : 0;
          break;
        }
      }
    }
    firsts_.resize(items);
    uint32_t count = 0;
    for (uint32_t item = 0; item < items; ++item) {
      const uint32_t first = std::exchange(groups[item], count);
      groups[item] = groups[first];
      firsts_[count] = item;
      hashes[count] = hashes[item];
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

  // Fills `sorted_`. The hashes fall evenly, so their high bits nearly do that.
  template <class Less>
  void sort_groups(const Less& item_less) {
    const auto [least, greatest] = std::ranges::minmax(hashes_);
    const auto distance = [&](int64_t hash) { return uint64_t(hash) - uint64_t(least); };
    const int shift = std::max<int>(
        0, int(std::bit_width(distance(greatest))) - int(std::bit_width(hashes_.size())) - 1);
    counts_.assign((distance(greatest) >> shift) + 1, 0);
    uint32_t most = 0;
    for (const int64_t hash : hashes_) {
      most = std::max(most, ++counts_[distance(hash) >> shift]);
    }
    std::exclusive_scan(counts_.begin(), counts_.end(), counts_.begin(), uint32_t{0});
    sorted_.resize(hashes_.size());
    for (uint32_t group = 0; group < hashes_.size(); ++group) {
      sorted_[counts_[distance(hashes_[group]) >> shift]++] = group;
    }
    sort_nearly_sorted(sorted_, most <= kMostForInsertion, [&](uint32_t left, uint32_t right) {
      return hashes_[left] != hashes_[right] ? hashes_[left] < hashes_[right]
                                             : item_less(firsts_[left], firsts_[right]);
    });
  }

  template <class Less>
  static void sort_nearly_sorted(std::span<uint32_t> items, bool are_near, const Less& less) {
    if (!are_near) return std::sort(items.begin(), items.end(), less);
    for (size_t next = 1; next < items.size(); ++next) {
      const uint32_t item = items[next];
      size_t place = next;
      for (; place > 0 && less(item, items[place - 1]); --place) {
        items[place] = items[place - 1];
      }
      items[place] = item;
    }
  }

  std::vector<uint32_t> place_rows(const int64_t* positions) {
    counts_.assign(sorted_.size(), 0);
    uint32_t* __restrict const ends = counts_.data();
    for (const uint32_t group : groups_) {
      ++ends[group];
    }
    for (uint32_t begin = 0; const uint32_t group : sorted_) {
      begin += std::exchange(ends[group], begin);
    }
    std::vector<uint32_t> order(groups_.size());
    is_unsorted_.assign(sorted_.size(), 0);
    std::ranges::fill(hashes_, INT64_MIN);
    int64_t* __restrict const lasts = hashes_.data();
    bool has_unsorted = false;
    for (uint32_t row = 0; const uint32_t group : groups_) {
      if (positions[row] <= lasts[group]) [[unlikely]] {
        is_unsorted_[group] = 1;
        has_unsorted = true;
      }
      lasts[group] = positions[row];
      order[ends[group]++] = row++;
    }
    for (uint32_t i = 0, begin = 0; has_unsorted && i < sorted_.size();
         begin = ends[sorted_[i++]]) {
      if (is_unsorted_[sorted_[i]] == 0) continue;
      sort_by_position(std::span(order).subspan(begin, ends[sorted_[i]] - begin), positions);
    }
    return order;
  }

  void sort_by_position(std::span<uint32_t> rows, const int64_t* positions) {
    const auto less = [=](uint32_t left, uint32_t right) {
      return positions[left] < positions[right];
    };
    if (rows.size() <= kMostForInsertion) return sort_nearly_sorted(rows, true, less);
    // They are a few stretches that rise, one from each run or wave. Each pass halves those.
    spare_.resize(rows.size());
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

  Unset<uint32_t> groups_;  // By item, and later by row.
  Unset<int64_t> hashes_;   // By group, as are the next two.
  Unset<uint32_t> firsts_;
  Unset<uint8_t> is_unsorted_;
  Unset<uint32_t> sorted_;  // The groups in key order.
  Unset<uint32_t> counts_;
  Unset<uint32_t> spare_;
  uint32_t last_groups_ = 0;
};

}  // namespace

bool has_hashed_groups(const Schema& schema) {
  return schema.is_hashed() && schema.key.size() == 2 &&
         schema.columns[schema.key[1]].type == ColumnType::kInt;
}

std::vector<uint32_t> group_order(const Schema& schema, const ColumnBatch& rows, uint32_t* codes) {
  if (rows.size == 0) return {};
  thread_local Grouper kept;
  Grouper own;
  return (rows.size <= kMostKeptRows ? kept : own).order(schema, rows, codes);
}

}  // namespace chunkwise::rows
