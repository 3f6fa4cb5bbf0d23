#include "codegen/machine/operations/sort_words.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <boost/sort/spreadsort/integer_sort.hpp>
#include <cmath>
#include <optional>

#include "codegen/machine/decimals.h"

namespace chunkwise::codegen {
namespace {

constexpr size_t kWords = 3;
constexpr uint64_t kSign = uint64_t{1} << 63;

// None unless it is of the same sort as `first`.
std::optional<uint64_t> word_of(Cell cell, Cell first) {
  if (cell.tag != first.tag) return std::nullopt;
  if (is(cell, kIntegers | kTimes)) return cell.word ^ kSign;
  if (cell.tag == Tag::kFloat && !std::isnan(cell.as_float())) {
    const auto bits = std::bit_cast<uint64_t>(cell.as_float() + 0.0);  // -0.0 equals 0.0.
    return (bits & kSign) != 0 ? ~bits : bits | kSign;
  }
  if (is(cell, Tag::kStr | Tag::kBytes)) return atom_of(cell).number;
  const auto decimal = small_decimal(cell);
  const auto model = small_decimal(first);
  if (!decimal || !model || decimal->exponent != model->exponent) return std::nullopt;
  return decimal->coefficient ^ kSign;
}

// False unless there are more of them than ints in their range.
bool sort_by_counting(std::span<int64_t> words) {
  const auto [least, most] = std::ranges::minmax(words);
  const uint64_t range = static_cast<uint64_t>(most) - static_cast<uint64_t>(least);
  if (range >= words.size()) return false;
  std::vector<size_t> counts(range + 1);
  for (const int64_t word : words)
    ++counts[word - least];
  auto next = words.begin();
  for (size_t step = 0; step <= range; ++step)
    next = std::fill_n(next, counts[step], least + static_cast<int64_t>(step));
  return true;
}

}  // namespace

bool sort_numbers(std::span<Cell> items, bool descending) {
  if (items.empty() || !is(items[0], kIntegers | kTimes | Tag::kFloat)) return false;
  const Tag tag = items[0].tag;
  // It turns a float's bits into an int of the same rank, and back.
  const auto flip = [&](int64_t word) {
    return tag == Tag::kFloat && word < 0 ? word ^ INT64_MAX : word;
  };
  boost::container::small_vector<int64_t, 64> words;
  words.reserve(items.size());
  for (const Cell item : items) {
    const bool is_odd =
        tag == Tag::kFloat && (std::isnan(item.as_float()) || item.word == INT64_MIN);
    if (item.tag != tag || is_odd) return false;
    words.push_back(flip(item.word));
  }
  if (!sort_by_counting({words.data(), words.size()}))
    boost::sort::spreadsort::integer_sort(words.begin(), words.end());
  for (size_t i = 0; i < items.size(); ++i) {
    items[descending ? items.size() - 1 - i : i].word = flip(words[i]);
  }
  return true;
}

SortKeys sort_words(std::span<const Cell> keys, bool descending) {
  SortKeys found{std::vector<SortWords>(keys.size())};
  if (keys.empty()) return found;
  const auto parts_of = [](const Cell& key) -> std::span<const Cell> {
    return is(key, kTuples) ? sequence_of(key).cells() : std::span(&key, 1);
  };
  const std::span<const Cell> first = parts_of(keys[0]);
  // A text's word is only its start, so no later part counts.
  const auto text =
      std::ranges::find_if(first, [](Cell part) { return is(part, Tag::kStr | Tag::kBytes); });
  size_t usable =
      std::min<size_t>({kWords, first.size(), static_cast<size_t>(text - first.begin()) + 1});
  found.is_whole = text == first.end();
  std::vector<std::array<uint64_t, kWords>> all(keys.size());
  for (size_t i = 0; i < keys.size() && usable > 0; ++i) {
    const std::span<const Cell> parts = parts_of(keys[i]);
    if (keys[i].tag != keys[0].tag) usable = 0;
    found.is_whole &= parts.size() == first.size();
    for (size_t part = 0; part < usable; ++part) {
      const auto word = part < parts.size() ? word_of(parts[part], first[part]) : std::nullopt;
      if (!word) usable = part;
      all[i][part] = word.value_or(0);
    }
  }
  found.is_whole &= usable == first.size() && usable > 0;
  for (size_t i = 0; i < keys.size(); ++i) {
    const auto word = [&](size_t part) {
      return part >= usable ? 0 : descending ? ~all[i][part] : all[i][part];
    };
    found.words[i] = {static_cast<unsigned __int128>(word(0)) << 64 | word(1), word(2),
                      static_cast<uint32_t>(i)};
  }
  return found;
}

}  // namespace chunkwise::codegen
