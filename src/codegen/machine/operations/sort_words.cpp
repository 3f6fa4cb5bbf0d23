#include "codegen/machine/operations/sort_words.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <tuple>

#include "base/optimisation.h"
#include "codegen/machine/decimals.h"
#include "rows/sort.h"

namespace chunkwise::codegen {
namespace {

constexpr size_t kWords = 3;
// Fewer are compared sooner than they are counted.
constexpr size_t kLeastForRadix = 128;
constexpr uint64_t kSign = uint64_t{1} << 63;

// None unless it is of the same sort as `first`.
[[gnu::always_inline]] inline std::optional<uint64_t> word_of(Cell cell, Cell first) {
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

}  // namespace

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

void sort_by_words(std::vector<SortWords>& words) {
  const size_t size = words.size();
  const auto precedes = [](const SortWords& a, const SortWords& b) {
    return std::tie(a.lead, a.last, a.place) < std::tie(b.lead, b.last, b.place);
  };
  // As what is appended in the order of time often is.
  if (std::ranges::is_sorted(words, precedes)) return;
  if (size < kLeastForRadix || !CW_OPTIMISE("radix_sorted_lists")) {
    std::ranges::sort(words, precedes);
    return;
  }
  // As rows whose key is four ints.
  static const Schema kSchema{.columns = std::vector<Column>(kWords + 1), .key = {0, 1, 2, 3}};
  std::vector<uint64_t> ints((kWords + 1) * size);
  for (size_t i = 0; i < size; ++i) {
    ints[i] = static_cast<uint64_t>(words[i].lead >> 64) ^ kSign;
    ints[size + i] = static_cast<uint64_t>(words[i].lead) ^ kSign;
    ints[2 * size + i] = words[i].last ^ kSign;
    ints[3 * size + i] = words[i].place;
  }
  ColumnBatch batch{size};
  for (const ColumnIndex column : kSchema.key) {
    batch.columns.push_back({.values = &ints[column * size]});
  }
  std::vector<SortWords> sorted;
  sorted.reserve(size);
  for (const uint32_t row : rows::key_order(kSchema, batch)) {
    sorted.push_back(words[row]);
  }
  words = std::move(sorted);
}

}  // namespace chunkwise::codegen
