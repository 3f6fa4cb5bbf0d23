// A key is read as a series of 64-bit words that compare as it does. A range of rows is sorted by
// the highest bits in which its current words differ, and each run of ties is then sorted alone.
#include "rows/sort.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numeric>
#include <ranges>
#include <utility>

#include "base/error.h"
#include "base/key.h"
#include "base/narrow_rows.h"
#include "base/vector_clones.h"
#include "rows/hashed_keys.h"
#include "rows/text_head.h"

namespace chunkwise::rows {
namespace {

constexpr uint64_t kSignBit = uint64_t{1} << 63;
constexpr int kDigitBits = 11;
constexpr size_t kLeastForRadix = 128;
constexpr size_t kMostForInsertion = 16;
constexpr size_t kRowsPerRankedEntry = 2;

uint64_t word_of_float(double value) {
  if (std::isnan(value)) throw Error(ErrorCode::kInvalidInput, "a NaN has no place in key order");
  const auto bits = std::bit_cast<uint64_t>(value == 0 ? 0.0 : value);
  return (bits & kSignBit) != 0 ? ~bits : bits | kSignBit;
}

// Lets a more significant column overrule what is known of each pair of neighbours.
CW_VECTOR_CLONES void note_rises(const int64_t* words, size_t pairs, uint8_t* __restrict rises) {
  for (size_t i = 0; i < pairs; ++i) {
    rises[i] = (words[i] < words[i + 1]) | ((words[i] == words[i + 1]) & rises[i]);
  }
}

CW_VECTOR_CLONES void widen_extremes(const uint64_t* words, size_t count, uint64_t* extremes) {
  uint64_t least = extremes[0];
  uint64_t greatest = extremes[1];
  for (size_t i = 0; i < count; ++i) {
    least = std::min(least, words[i]);
    greatest = std::max(greatest, words[i]);
  }
  extremes[0] = least;
  extremes[1] = greatest;
}

std::array<uint64_t, 2> extremes_of(std::span<const uint64_t> words) {
  std::array<uint64_t, 2> extremes = {UINT64_MAX, 0};
  widen_extremes(words.data(), words.size(), extremes.data());
  return extremes;
}

// Takes out the bytes that all the words share, apart from the lowest, so that more of their high
// bits tell them apart. The tags inside a tuple's identity are such bytes.
void drop_shared_bytes(std::span<uint64_t> words) {
  uint64_t differences = 0;
  for (const uint64_t word : words) {
    differences |= word ^ words[0];
  }
  for (int shift = (std::bit_width(differences) - 1) / 8 * 8; shift > 0; shift -= 8) {
    if ((differences >> shift & 0xff) != 0) continue;
    const uint64_t below = (uint64_t{1} << shift) - 1;
    for (uint64_t& word : words) {
      word = (word >> 8 & ~below) | (word & below);
    }
  }
}

bool words_rise(const Schema& schema, const ColumnBatch& rows) {
  constexpr size_t kPairsAtOnce = 512;
  for (size_t first = 0; first + 1 < rows.size; first += kPairsAtOnce) {
    const size_t pairs = std::min(kPairsAtOnce, rows.size - 1 - first);
    std::array<uint8_t, kPairsAtOnce> rises{};
    for (size_t i = schema.key.size(); i-- > 0;) {
      const auto* const words = static_cast<const int64_t*>(rows.columns[schema.key[i]].values);
      note_rises(words + first, pairs, rises.data());
    }
    if (std::memchr(rises.data(), 0, pairs) != nullptr) return false;
  }
  return true;
}

// Compares rows by their keys. It finds no order between decimals.
class KeyLess {
 public:
  KeyLess(const Schema& schema, const ColumnBatch& rows) {
    for (const ColumnIndex index : schema.key) {
      columns_.emplace_back(schema.columns[index].type, rows.columns[index]);
    }
  }

  bool operator()(size_t left, size_t right) const {
    for (const auto& [type, view] : columns_) {
      const std::partial_ordering order = compare(type, view, left, right);
      if (order != 0) return order < 0;
    }
    return false;
  }

 private:
  static std::partial_ordering compare(ColumnType type, const ColumnView& view, size_t left,
                                       size_t right) {
    if (is_word(type)) {
      const auto* const words = static_cast<const int64_t*>(view.values);
      return words[left] <=> words[right];
    }
    if (type == ColumnType::kDecimal) return std::partial_ordering::unordered;
    if (!is_text(type)) return view.field(type, left) <=> view.field(type, right);
    const auto* const codes = static_cast<const uint32_t*>(view.values);
    if (codes[left] == codes[right]) return std::partial_ordering::equivalent;
    return view.entry(codes[left]) <=> view.entry(codes[right]);
  }

  std::vector<std::pair<ColumnType, ColumnView>> columns_;
};

struct Rise {
  uint32_t begin = 0;
  uint32_t end = 0;
};

// The stretches in which keys rise, or none if there are more than `most`.
std::vector<Rise> find_rises(const Schema& schema, const ColumnBatch& rows, size_t most) {
  const auto size = static_cast<uint32_t>(rows.size);
  const auto has_words = [&](ColumnIndex i) { return is_word(schema.columns[i].type); };
  if (std::ranges::all_of(schema.key, has_words) && words_rise(schema, rows)) return {{0, size}};
  const KeyLess less(schema, rows);
  std::vector<Rise> rises = {{0, size}};
  for (uint32_t row = 1; row < size; ++row) {
    if (less(row - 1, row)) continue;
    if (rises.size() == most) return {};
    rises.back().end = row;
    rises.push_back({row, size});
  }
  return rises;
}

// For rows that were sorted before they were put together, as most that stay in place are. None if
// there are many rises, or they interleave finely.
std::optional<std::vector<uint32_t>> merge_rises(const Schema& schema, const ColumnBatch& rows) {
  constexpr size_t kMostRises = 32;
  constexpr size_t kRowsPerTurn = 128;
  std::vector<Rise> rises = find_rises(schema, rows, kMostRises);
  if (rises.empty()) return std::nullopt;
  const KeyLess less(schema, rows);
  std::vector<uint32_t> order(rows.size);
  uint32_t* next = order.data();
  for (size_t turns = 0; !rises.empty(); ++turns) {
    if (turns > kMostRises + rows.size / kRowsPerTurn) return std::nullopt;
    std::ranges::partial_sort(rises, rises.begin() + std::min<ptrdiff_t>(2, std::ssize(rises)),
                              less, &Rise::begin);
    Rise& least = rises.front();
    uint32_t end = least.end;
    if (rises.size() > 1) {
      const auto own = std::views::iota(least.begin, least.end);
      const auto is_before = [&](uint32_t row) { return less(row, rises[1].begin); };
      end = least.begin + (std::ranges::partition_point(own, is_before) - own.begin());
      if (end == least.begin) return std::nullopt;
    }
    std::iota(next, next + (end - least.begin), least.begin);
    next += end - std::exchange(least.begin, end);
    if (end == least.end) rises.erase(rises.begin());
  }
  return order;
}

// A thread keeps these between sorts, so that they are in its cache.
struct Workspace {
  std::vector<uint64_t> words;
  std::vector<uint64_t> spare;
};

class Sorter {
 public:
  Sorter(const Schema& schema, const ColumnBatch& rows) : order_(rows.size) {
    encoded_.reserve(schema.key.size());
    for (const ColumnIndex index : schema.key) {
      const Column& column = schema.columns[index];
      const ColumnView& view = rows.columns[index];
      columns_.push_back(
          {column.type, column.type == ColumnType::kDecimal ? encoded(column, view) : view});
    }
    KeyColumn& leading = columns_.front();
    if (is_text(leading.type) && leading.view.dictionary_size * kRowsPerRankedEntry <= rows.size) {
      leading.ranks = rank_entries(leading.view);
    }
  }

  std::vector<uint32_t> sort() && {
    constexpr size_t kMostKeptRows = 1 << 17;
    thread_local Workspace kept;
    Workspace own;
    Workspace& space = order_.size() <= kMostKeptRows ? kept : own;
    space.words.resize(std::max(space.words.size(), order_.size()));
    space.spare.resize(space.words.size());
    words_ = space.words;
    spare_ = space.spare;
    std::iota(order_.begin(), order_.end(), 0);
    if (order_.size() > 1) pending_.push_back({0, order_.size()});
    while (!pending_.empty()) {
      const Ties ties = pending_.back();
      pending_.pop_back();
      sort_range(ties);
    }
    return std::move(order_);
  }

 private:
  struct KeyColumn {
    ColumnType type;
    ColumnView view;
    std::vector<uint32_t> ranks;  // If not empty, by code. They stand for its texts.

    bool has_texts() const { return is_text(type) && ranks.empty(); }
  };

  // Rows that agree before this word of their keys.
  struct Ties {
    size_t begin = 0;
    size_t end = 0;
    size_t column = 0;
    size_t offset = 0;  // In a text.
  };

  // Equal entries have one rank.
  static std::vector<uint32_t> rank_entries(const ColumnView& view) {
    std::vector<uint32_t> ranks(view.dictionary_size);
    std::iota(ranks.begin(), ranks.end(), 0);
    const std::vector<int64_t> numbers(ranks.begin(), ranks.end());
    const Schema schema{.columns = {{.type = ColumnType::kBytes}, {}}, .key = {0, 1}};
    ColumnBatch entries{ranks.size(), {view, {.values = numbers.data()}}};
    entries.columns[0].values = ranks.data();
    const std::vector<uint32_t> order = Sorter(schema, entries).sort();
    for (uint32_t i = 0; i < order.size(); ++i) {
      const bool repeats = i > 0 && view.entry(order[i - 1]) == view.entry(order[i]);
      ranks[order[i]] = repeats ? ranks[order[i - 1]] : i;
    }
    return ranks;
  }

  // Texts often start alike, and a word that tells nothing costs a pass.
  void skip_shared_bytes(Ties& ties) const {
    const ColumnView& view = columns_[ties.column].view;
    const auto text_at = [&](size_t i) {
      return view.entry(static_cast<const uint32_t*>(view.values)[order_[i]]).substr(ties.offset);
    };
    std::string_view shared = text_at(ties.begin);
    for (size_t i = ties.end - 1; i > ties.begin && !shared.empty(); --i) {
      shared = {shared.begin(), std::ranges::mismatch(shared, text_at(i)).in1};
    }
    ties.offset += shared.size();
  }

  ColumnView encoded(const Column& column, const ColumnView& view) {
    ColumnData& data = encoded_.emplace_back(ColumnData{.type = ColumnType::kBytes});
    Bytes key;
    for (size_t row = 0; row < order_.size(); ++row) {
      key.clear();
      append_key_field(key, column, view.field(column.type, row));
      data.append(std::string_view(key));
    }
    return data.view();
  }

  template <class T, class Word>
  void load(const Ties& ties, Word word_of) {
    const T* values = static_cast<const T*>(columns_[ties.column].view.values);
    for (size_t i = ties.begin; i < ties.end; ++i) {
      words_[i] = word_of(values[order_[i]]);
    }
  }

  void load_words(Ties& ties) {
    if (ties.column == columns_.size()) {
      throw Error(ErrorCode::kInvalidInput, "two rows have the same key");
    }
    const auto& [type, view, ranks] = columns_[ties.column];
    if (!ranks.empty()) {
      load<uint32_t>(ties, [&](uint32_t code) { return ranks[code]; });
    } else if (is_text(type)) {
      if (ties.end - ties.begin >= kLeastForRadix) skip_shared_bytes(ties);
      load<uint32_t>(
          ties, [&](uint32_t code) { return word_of_text(view.entry(code).substr(ties.offset)); });
    } else if (type == ColumnType::kFloat) {
      load<double>(ties, word_of_float);
    } else if (type == ColumnType::kBool) {
      load<uint8_t>(ties, [](uint8_t flag) { return flag; });
    } else {
      load<uint64_t>(ties, [](uint64_t bits) { return bits ^ kSignBit; });
    }
  }

  // Most keys end in a position, and their rows come in its order.
  bool rises(size_t column, size_t begin, size_t end) const {
    if (column == columns_.size() || columns_[column].type != ColumnType::kInt) return false;
    const auto* const values = static_cast<const int64_t*>(columns_[column].view.values);
    for (size_t i = begin + 1; i < end; ++i) {
      if (values[order_[i - 1]] >= values[order_[i]]) return false;
    }
    return true;
  }

  // Rows [begin, end) of `ties` all have `word`.
  void go_on(const Ties& ties, size_t begin, size_t end, uint64_t word) {
    const bool longer = columns_[ties.column].has_texts() && goes_on(word);
    if (!longer && rises(ties.column + 1, begin, end)) return;
    pending_.push_back(longer ? Ties{begin, end, ties.column, ties.offset + kTextBytesInWord}
                              : Ties{begin, end, ties.column + 1});
  }

  void sort_range(Ties ties) {
    load_words(ties);
    const auto words = std::span(words_).subspan(ties.begin, ties.end - ties.begin);
    if (words.size() <= kMostForInsertion) {
      insert_each(ties);
    } else if (!std::ranges::is_sorted(words)) {
      return sort_by_high_bits(ties, words);
    }
    for (size_t begin = ties.begin, end = 0; begin < ties.end; begin = end) {
      for (end = begin + 1; end < ties.end && words_[end] == words_[begin];) {
        ++end;
      }
      if (end - begin > 1) go_on(ties, begin, end, words_[begin]);
    }
  }

  void insert_each(const Ties& ties) {
    for (size_t next = ties.begin + 1; next < ties.end; ++next) {
      const uint64_t word = words_[next];
      const uint32_t row = order_[next];
      size_t place = next;
      for (; place > ties.begin && words_[place - 1] > word; --place) {
        words_[place] = words_[place - 1];
        order_[place] = order_[place - 1];
      }
      words_[place] = word;
      order_[place] = row;
    }
  }

  // An item is those bits above a row's number.
  void sort_by_high_bits(const Ties& ties, std::span<uint64_t> words) {
    if (columns_[ties.column].has_texts() && words.size() >= kLeastForRadix) {
      drop_shared_bytes(words);
    }
    const auto [least, greatest] = extremes_of(words);
    const int differing = std::bit_width(greatest - least);
    const int bits = std::min(differing, words.size() < kLeastForRadix ? 32 : 2 * kDigitBits);
    const int shift = differing - bits;
    std::span<uint64_t> items = words;
    for (size_t i = 0; i < items.size(); ++i) {
      items[i] = (words[i] - least) >> shift << 32 | order_[ties.begin + i];
    }
    if (items.size() < kLeastForRadix) {
      std::ranges::sort(items);
    } else {
      items = radix_sort(items, bits);
    }
    for (size_t begin = 0, end = 0; begin < items.size(); begin = end) {
      const uint64_t high = items[begin] >> 32;
      for (end = begin; end < items.size() && items[end] >> 32 == high; ++end) {
        order_[ties.begin + end] = static_cast<uint32_t>(items[end]);
      }
      if (end - begin == 1) continue;
      if (shift == 0) {
        go_on(ties, ties.begin + begin, ties.begin + end, least + high);
      } else {
        pending_.push_back({ties.begin + begin, ties.begin + end, ties.column, ties.offset});
      }
    }
  }

  std::span<uint64_t> radix_sort(std::span<uint64_t> items, int bits) {
    std::span<uint64_t> other(spare_.data(), items.size());
    const int width = bits <= kDigitBits ? bits : (bits + 1) / 2;
    const uint64_t mask = (uint64_t{1} << width) - 1;
    for (int low = 32; low < 32 + bits; low += width) {
      const auto starts = std::span(starts_).first(mask + 1);
      std::ranges::fill(starts, 0);
      for (const uint64_t item : items) {
        ++starts[item >> low & mask];
      }
      std::exclusive_scan(starts.begin(), starts.end(), starts.begin(), uint32_t{0});
      for (const uint64_t item : items) {
        other[starts[item >> low & mask]++] = item;
      }
      std::swap(items, other);
    }
    return items;
  }

  std::vector<uint32_t> order_;
  std::span<uint64_t> words_;
  std::span<uint64_t> spare_;
  std::array<uint32_t, size_t{1} << kDigitBits> starts_{};
  std::vector<ColumnData> encoded_;
  std::vector<KeyColumn> columns_;
  std::vector<Ties> pending_;
};

std::pair<Key, Key> keys_of(const Schema& schema, const ColumnBatch& rows, size_t first,
                            size_t second) {
  std::pair<Key, Key> keys;
  append_key(keys.first.bytes, schema, rows, first);
  append_key(keys.second.bytes, schema, rows, second);
  return keys;
}

bool is_sorted(const Schema& schema, const ColumnBatch& rows) {
  if (schema.key.empty() || !schema.is_hashed()) return !find_rises(schema, rows, 1).empty();
  HashedKeys hashed(schema, rows);
  hashed.break_ties();
  return is_sorted(hashed.schema, hashed.rows);
}

}  // namespace

std::vector<uint32_t> key_order(const Schema& schema, const ColumnBatch& rows) {
  if (!schema.is_hashed()) {
    std::optional<std::vector<uint32_t>> order = merge_rises(schema, rows);
    return order ? std::move(*order) : Sorter(schema, rows).sort();
  }
  HashedKeys hashed(schema, rows);
  hashed.break_ties();
  return key_order(hashed.schema, hashed.rows);
}

std::optional<std::pair<Key, Key>> ends_if_sorted(const Schema& schema, const ColumnBatch& rows) {
  if (rows.size == 0 || !is_sorted(schema, rows)) return std::nullopt;
  return keys_of(schema, rows, 0, rows.size - 1);
}

std::optional<std::pair<Key, Key>> extreme_keys(const Schema& schema, const ColumnBatch& rows) {
  const auto is_plain = [&](ColumnIndex index) {
    return can_be_hashed(schema.columns[index].type) && !schema.columns[index].is_hashed;
  };
  if (rows.size == 0 || !std::ranges::all_of(schema.key, is_plain)) return std::nullopt;
  const KeyLess less(schema, rows);
  size_t least = 0;
  size_t greatest = rows.size - 1;
  const bool has_words = is_word(schema.columns[schema.key[0]].type);
  const auto* const words = static_cast<const int64_t*>(rows.columns[schema.key[0]].values);
  const packed::Range range =
      has_words ? packed::range_of(reinterpret_cast<const uint64_t*>(words), rows.size)
                : packed::Range();
  for (size_t row = 0; row < rows.size; ++row) {
    if (has_words && words[row] != range.least && words[row] != range.greatest) continue;
    if (less(row, least)) least = row;
    if (less(greatest, row)) greatest = row;
  }
  return keys_of(schema, rows, least, greatest);
}

}  // namespace chunkwise::rows
