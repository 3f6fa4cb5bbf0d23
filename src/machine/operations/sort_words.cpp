#include "machine/operations/sort_words.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>

#include "base/probe.h"
#include "base/vector_clones.h"
#include "machine/decimals.h"
#include "rows/sort.h"
#include "rows/text_head.h"

namespace chunkwise::codegen {
namespace {

constexpr int kPlaceBits = 7;
constexpr size_t kLeastForRadix = 1 << kPlaceBits;
constexpr uint64_t kSign = uint64_t{1} << 63;

// None unless it is of the same sort as `first`.
[[gnu::always_inline]] inline std::optional<uint64_t> word_of(Cell cell, Cell first) {
  if (cell.tag != first.tag) return std::nullopt;
  if (is(cell, kIntegers | kTimes)) return cell.word ^ kSign;
  if (cell.tag == Tag::kFloat && !std::isnan(cell.as_float())) {
    const auto bits = std::bit_cast<uint64_t>(cell.as_float() + 0.0);  // -0.0 equals 0.0.
    return (bits & kSign) != 0 ? ~bits : bits | kSign;
  }
  if (is(cell, Tag::kStr | Tag::kBytes)) return rows::word_of_text(text_of(cell));
  const auto decimal = small_decimal(cell);
  const auto model = small_decimal(first);
  if (!decimal || !model || decimal->exponent != model->exponent) return std::nullopt;
  return decimal->coefficient ^ kSign;
}

std::span<const Cell> parts_of(const Cell& key) {
  return is(key, kTuples) ? sequence_of(key).cells() : std::span(&key, 1);
}

// For a few distinct items. Counting the lesser ones takes no branch, which a sort would
// mispredict.
CW_VECTOR_CLONES void sort_by_counting(const int64_t* items, size_t count, size_t padded,
                                       int64_t* __restrict sorted) {
  for (size_t i = 0; i < count; ++i) {
    size_t rank = 0;
#pragma clang loop interleave(disable)
    for (size_t other = 0; other < padded; ++other) {
      rank += items[other] < items[i] ? 1 : 0;
    }
    sorted[rank] = items[i];
  }
}

}  // namespace

SortWords::SortWords(std::span<const Cell> keys, bool descending)
    : size_(keys.size()),
      words_(keys.empty() ? 0 : (std::min(kWords, parts_of(keys[0]).size()) + 1) * size_),
      places_(size_) {
  if (keys.empty()) return;
  const std::span<const Cell> first = parts_of(keys[0]);
  size_t usable = std::min(kWords, first.size());
  bool is_whole = true;
  int64_t* __restrict const words = words_.data();
  const uint64_t flipped = descending ? ~kSign : kSign;
  for (size_t i = 0; i < keys.size() && usable > 0; ++i) {
    const std::span<const Cell> parts = parts_of(keys[i]);
    if (keys[i].tag != keys[0].tag) usable = 0;
    is_whole &= parts.size() == first.size();
    for (size_t part = 0; part < usable; ++part) {
      const auto word = part < parts.size() ? word_of(parts[part], first[part]) : std::nullopt;
      if (!word) {
        usable = part;
        break;
      }
      words[part * keys.size() + i] = static_cast<int64_t>(*word ^ flipped);
      // A longer text's word is only its start, so no later part counts.
      if (is(parts[part], Tag::kStr | Tag::kBytes) && rows::goes_on(*word)) {
        usable = part + 1;
        is_whole = false;
      }
    }
  }
  parts_ = usable;
  is_whole_ = is_whole && usable == first.size() && usable > 0;
}

std::span<uint32_t> SortWords::order() {
  const std::span<uint32_t> places(places_.data(), size_);
  std::iota(places.begin(), places.end(), 0);
  // As what is appended in the order of time often is.
  if (std::ranges::is_sorted(places, precedes())) return places;
  if (size_ < kLeastForRadix) {
    order_few(places);
    return places;
  }
  CW_PROBE("codegen.radix_sort");
  // As rows whose key is those ints, and then the place.
  std::ranges::copy(places, &words_[parts_ * size_]);
  Schema schema{.columns = std::vector<Column>(parts_ + 1)};
  ColumnBatch batch{size_};
  for (ColumnIndex part = 0; part <= parts_; ++part) {
    schema.key.push_back(part);
    batch.columns.push_back({.values = &words_[part * size_]});
  }
  std::ranges::copy(rows::key_order(schema, batch), places.begin());
  return places;
}

// An item is the highest bits in which first words differ, and then a place.
void SortWords::order_few(std::span<uint32_t> places) const {
  constexpr size_t kLanes = 8;
  const auto [least, greatest] = std::ranges::minmax(std::span(words_.data(), size_));
  const auto distance = [&](int64_t word) { return uint64_t(word) - uint64_t(least); };
  const int shift = std::max(0, int(std::bit_width(distance(greatest))) + kPlaceBits - 63);
  std::array<int64_t, kLeastForRadix + kLanes> items;  // NOLINT(*-member-init)
  std::array<int64_t, kLeastForRadix> sorted;          // NOLINT(*-member-init)
  for (size_t i = 0; i < size_; ++i) {
    items[i] = static_cast<int64_t>(distance(words_[i]) >> shift << kPlaceBits | i);
  }
  std::fill_n(&items[size_], kLanes, INT64_MAX);
  sort_by_counting(items.data(), size_, (size_ + kLanes - 1) / kLanes * kLanes, sorted.data());
  const bool may_differ = parts_ > 1 || shift > 0;
  for (size_t begin = 0, end = 0; begin < size_; begin = end) {
    for (; end < size_ && (!may_differ || (sorted[end] ^ sorted[begin]) >> kPlaceBits == 0);
         ++end) {
      places[end] = sorted[end] % kLeastForRadix;
    }
    if (!may_differ || end - begin == 1) continue;
    std::ranges::sort(places.subspan(begin, end - begin), precedes());
  }
}

}  // namespace chunkwise::codegen
