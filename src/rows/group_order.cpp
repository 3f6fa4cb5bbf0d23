#include "rows/group_order.h"

#include <algorithm>
#include <bit>
#include <deque>
#include <numeric>
#include <utility>

#include "base/error.h"
#include "base/leading_hash.h"
#include "base/narrow_rows.h"
#include "base/vector_clones.h"

namespace chunkwise::rows {
namespace {

using packed::renew;
using packed::Unset;

constexpr size_t kMostKeptRows = 1 << 18;
constexpr size_t kMostForInsertion = 24;
constexpr int kLeastBinBits = 10;
// Once more of the rows than this are to be sorted again, it is cheaper to sort all once more.
constexpr size_t kRowsPerMixed = 8;
constexpr size_t kRowsPerFall = 32;

// The first place from `from` on that `falls`, or else `count`.
template <class Falls>
[[gnu::always_inline]] inline size_t find_first(size_t from, size_t count, const Falls& falls) {
  constexpr size_t kAtOnce = 32;
  for (; from + kAtOnce <= count; from += kAtOnce) {
    uint32_t found = 0;
    for (size_t i = 0; i < kAtOnce; ++i) {
      found |= static_cast<uint32_t>(falls(from + i)) << i;
    }
    if (found != 0) return from + std::countr_zero(found);
  }
  while (from < count && falls(from) == 0) {
    ++from;
  }
  return std::min(from, count);
}

CW_VECTOR_CLONES size_t find_fall(const int64_t* words, size_t from, size_t count) {
  return find_first(from, count, [=](size_t i) { return int{words[i] < words[i - 1]}; });
}

CW_VECTOR_CLONES bool all_rise(const int64_t* words, size_t count) {
  return find_first(1, count, [=](size_t i) { return int{words[i] <= words[i - 1]}; }) == count;
}

// Among the words of one key. A tie counts too.
CW_VECTOR_CLONES size_t find_inner_fall(const int64_t* keys, const int64_t* words, size_t from,
                                        size_t count) {
  return find_first(from, count, [=](size_t i) {
    return int{words[i] <= words[i - 1]} & int{keys[i] == keys[i - 1]};
  });
}

void require_distinct(bool are_distinct) {
  if (!are_distinct) throw Error(ErrorCode::kInvalidInput, "two rows have the same key");
}

// Items, each with a word.
struct Stretch {
  Stretch part(size_t begin, size_t end) const {
    return {words + begin, items + begin, end - begin};
  }

  int64_t* words;
  uint32_t* items;
  size_t size;
};

// It keeps the order of items whose words are equal.
class WordSorter {
 public:
  // Fills `out` with the words and their items, which are their places unless they are given.
  void sort(const int64_t* words, const uint32_t* items, Stretch out) {
    if (items == nullptr && find_fall(words, 1, out.size) == out.size) {
      std::copy_n(words, out.size, out.words);
      return std::iota(out.items, out.items + out.size, 0);
    }
    const int most_bits = std::bit_width(out.size) + 1;
    // Few keys need few bins, which stay in the first-level cache. One bucket is much like the
    // last.
    bits_ = std::min(bits_, most_bits);
    const size_t mixed = spread(words, items, out, bits_, 0);
    if (mixed * kRowsPerMixed > out.size) {
      bits_ += 2;
    } else if (mixed * 4 * kRowsPerMixed < out.size && bits_ > kLeastBinBits) {
      --bits_;
    }
  }

  void sort_in_place(Stretch all, size_t depth = 1) {
    if (all.size > kMostForInsertion) {
      std::copy_n(all.words, all.size, renew(words_, all.size));
      std::copy_n(all.items, all.size, renew(items_, all.size));
      spread(words_.data(), items_.data(), all,
             std::min<int>(std::bit_width(all.size), kLeastBinBits), depth);
      return;
    }
    for (size_t next = 1; next < all.size; ++next) {
      const int64_t word = all.words[next];
      const uint32_t item = all.items[next];
      size_t place = next;
      for (; place > 0 && word < all.words[place - 1]; --place) {
        all.words[place] = all.words[place - 1];
        all.items[place] = all.items[place - 1];
      }
      all.words[place] = word;
      all.items[place] = item;
    }
  }

 private:
  // Returns how many were in bins that had to be sorted again.
  size_t spread(const int64_t* words, const uint32_t* items, Stretch out, int bits, size_t depth) {
    const packed::Range range =
        packed::range_of(reinterpret_cast<const uint64_t*>(words), out.size);
    const int shift = std::max(0, int(std::bit_width(range.span())) - bits);
    const auto bin_of = [shift, least = uint64_t(range.least)](int64_t word) {
      return (static_cast<uint64_t>(word) - least) >> shift;
    };
    bins_.resize(std::max(bins_.size(), depth + 1));
    const size_t count = bin_of(range.greatest) + 1;
    uint32_t* __restrict const ends = renew(bins_[depth], count);
    std::fill_n(ends, count, 0);
#pragma unroll 4
    for (size_t i = 0; i < out.size; ++i) {
      ++ends[bin_of(words[i])];
    }
    uint32_t total = 0;
#pragma unroll 8
    for (size_t bin = 0; bin < count; ++bin) {
      total += std::exchange(ends[bin], total);
    }
    const auto place_all = [&](const auto& item_at) {
#pragma unroll 2
      for (size_t i = 0; i < out.size; ++i) {
        const int64_t word = words[i];
        const uint32_t place = ends[bin_of(word)]++;
        out.words[place] = word;
        out.items[place] = item_at(i);
      }
    };
    items == nullptr ? place_all(std::identity()) : place_all([=](size_t i) { return items[i]; });
    size_t mixed = 0;
    for (size_t at = 1; shift > 0 && (at = find_fall(out.words, at, out.size)) < out.size;) {
      const size_t bin = bin_of(out.words[at]);
      const Stretch own = out.part(bin == 0 ? 0 : ends[bin - 1], at = ends[bin]);
      sort_in_place(own, depth + 1);
      mixed += own.size;
    }
    return mixed;
  }

  int bits_ = kLeastBinBits + 4;
  std::deque<Unset<uint32_t>> bins_;  // By depth.
  Unset<int64_t> words_;
  Unset<uint32_t> items_;
};

// A thread keeps one, so that its arrays are in the cache.
class Grouper {
 public:
  void order(const Schema& schema, const ColumnBatch& rows, Unset<uint32_t>& order) {
    const int64_t* const words = leading_words(schema, rows);
    const Stretch out{renew(sorted_, rows.size), renew(order, rows.size), rows.size};
    if (schema.key.size() == 1) {
      by_key_.sort(words, nullptr, out);
      return require_distinct(all_rise(out.words, out.size));
    }
    const int64_t* const positions = words_of(rows, schema.key.back());
    const bool rise = all_rise(positions, rows.size);
    if (rise || interleave_ == 0) by_key_.sort(words, nullptr, out);
    if (rise || (interleave_ == 0 && mend_by(positions, out))) return;
    // Those of several outputs interleave, and so will the next buckets'.
    interleave_ = interleave_ > 0 ? interleave_ - 1 : kBucketsBetweenTrials;
    const Stretch earlier{renew(others_, rows.size), renew(by_position_, rows.size), rows.size};
    of_positions_.sort(positions, nullptr, earlier);
    const bool have_ties = !all_rise(earlier.words, earlier.size);
    gather(words, earlier.items, rows.size);
    by_key_.sort(others_.data(), earlier.items, out);
    if (have_ties) require_distinct(mend_by(positions, out));
  }

 private:
  static constexpr int kBucketsBetweenTrials = 15;

  static const int64_t* words_of(const ColumnBatch& rows, ColumnIndex index) {
    return static_cast<const int64_t*>(rows.columns[index].values);
  }

  // They are in the order of the rows' leading keys.
  const int64_t* leading_words(const Schema& schema, const ColumnBatch& rows) {
    if (!schema.is_hashed()) return words_of(rows, schema.key[0]);
    const ColumnView& leading = rows.columns[schema.key[0]];
    if (!is_text(schema.columns[schema.key[0]].type)) {
      find_leading_hashes(ColumnType::kInt, leading, {renew(hashes_, rows.size), rows.size});
      return hashes_.data();
    }
    const size_t count = leading.dictionary_size;
    renew(hashes_, count);
    for (uint32_t code = 0; code < count; ++code) {
      hashes_[code] = leading_hash(leading.entry(code));
    }
    const Stretch entries{renew(sorted_, count), renew(by_position_, count), count};
    of_texts_.sort(hashes_.data(), nullptr, entries);
    for (size_t first = 0, end = 1; first < count; first = end++) {
      while (end < count && sorted_[end] == sorted_[first]) {
        ++end;
      }
      if (end - first == 1) continue;
      std::ranges::sort(entries.items + first, entries.items + end, {},
                        [&](uint32_t code) { return leading.entry(code); });
    }
    for (size_t rank = 0; rank < count; ++rank) {
      hashes_[entries.items[rank]] = static_cast<int64_t>(rank);
    }
    gather(hashes_.data(), static_cast<const uint32_t*>(leading.values), rows.size);
    std::swap(hashes_, others_);
    return hashes_.data();
  }

  void gather(const int64_t* words, const uint32_t* items, size_t count) {
    int64_t* __restrict const out = renew(others_, count);
#pragma unroll 4
    for (size_t i = 0; i < count; ++i) {
      out[i] = words[items[i]];
    }
  }

  // Sorts the rows of each leading key by position. False if that is needed for many, and they
  // are then left in any order.
  bool mend_by(const int64_t* positions, Stretch all) {
    gather(positions, all.items, all.size);
    const Stretch others{others_.data(), all.items, all.size};
    size_t falls = 0;
    for (size_t at = 1; (at = find_inner_fall(all.words, others.words, at, all.size)) < all.size;) {
      if (++falls * kRowsPerFall > all.size + kMostForInsertion * kRowsPerFall) return false;
      size_t begin = at;
      while (begin > 0 && all.words[begin - 1] == all.words[at]) {
        --begin;
      }
      while (at < all.size && all.words[at] == all.words[begin]) {
        ++at;
      }
      by_key_.sort_in_place(others.part(begin, at));
      require_distinct(all_rise(others.words + begin, at - begin));
    }
    return true;
  }

  WordSorter by_key_;
  WordSorter of_positions_;
  WordSorter of_texts_;
  int interleave_ = 0;  // So many more buckets' rows are taken to.
  Unset<int64_t> hashes_;
  Unset<int64_t> sorted_;
  Unset<int64_t> others_;
  Unset<uint32_t> by_position_;
};

}  // namespace

bool are_grouped_best(const Schema& schema) {
  const auto has_words = [&](ColumnIndex index) { return is_word(schema.columns[index].type); };
  if (schema.key.size() > 2 || !has_words(schema.key.back())) return false;
  return has_words(schema.key.front()) || schema.is_hashed();
}

void group_order(const Schema& schema, const ColumnBatch& rows, Unset<uint32_t>& order) {
  if (rows.size == 0) return order.clear();
  thread_local Grouper kept;
  rows.size <= kMostKeptRows ? kept.order(schema, rows, order)
                             : Grouper().order(schema, rows, order);
}

}  // namespace chunkwise::rows
