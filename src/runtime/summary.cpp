#include "runtime/summary.h"

#include <algorithm>
#include <array>
#include <bit>

#include "base/decimal_word.h"

namespace chunkwise {
namespace {

using Wide = unsigned __int128;  // So that what a sandbox sends can only wrap around.

constexpr uint64_t kSign = uint64_t{1} << 63;
constexpr int kFractionBits = 52;
constexpr uint64_t kInfinity = uint64_t{0x7ff} << kFractionBits;
constexpr int kLeastExponent = -1074;

// Adds numbers that are a word times a power of two. Each limb has room for 2^47 of them.
class Accumulator {
 public:
  void add(uint64_t magnitude, int exponent, bool negative) {
    const unsigned place = exponent - kBase;
    const Wide shifted = Wide{magnitude} * (uint64_t{1} << place % kLimbBits);
    limbs_[place / kLimbBits] += negative ? -shifted : shifted;
  }

  void add_square(uint64_t magnitude, int exponent) {
    const Wide square = Wide{magnitude} * magnitude;
    add(static_cast<uint64_t>(square), 2 * exponent, false);
    add(static_cast<uint64_t>(square >> 64), 2 * exponent + 64, false);
  }

  ExactSum sum() const {
    ExactSum sum;
    for (int exponent = kBase; const Wide limb : limbs_) {
      if (limb != 0) {
        sum.parts.push_back(
            {exponent, static_cast<int64_t>(limb >> 64), static_cast<uint64_t>(limb)});
      }
      exponent += kLimbBits;
    }
    return sum;
  }

 private:
  static constexpr int kLimbBits = 16;
  static constexpr int kBase = 2 * kLeastExponent;

  std::array<Wide, -2 * kBase / kLimbBits> limbs_{};
};

void add_up(std::span<const int64_t> words, Summary& summary) {
  Accumulator sum;
  Accumulator squares;
  for (const int64_t word : words) {
    const auto bits = static_cast<uint64_t>(word);
    uint64_t magnitude = word < 0 ? -bits : bits;
    int exponent = 0;
    if (summary.has_floats) {
      const uint64_t binade = std::max<uint64_t>((bits & ~kSign) >> kFractionBits, 1) - 1;
      magnitude = (bits & ~kSign) - (binade << kFractionBits);
      exponent = kLeastExponent + static_cast<int>(binade);
    }
    sum.add(magnitude, exponent, word < 0);
    squares.add_square(magnitude, exponent);
  }
  summary.sum = sum.sum();
  summary.squares = squares.sum();
}

// Also notes the items that spoil a rank or a sum.
std::vector<uint64_t> keys_of(std::span<const int64_t> words, Summary& summary) {
  std::vector<uint64_t> keys(words.begin(), words.end());
  if (summary.has_floats) {
    summary.has_zero = std::ranges::count(keys, 0) > 0;
    summary.has_negative_zero = std::ranges::count(keys, kSign) > 0;
    uint64_t largest = 0;
    for (uint64_t& key : keys) {
      largest = std::max(largest, key & ~kSign);
      key = key >= kSign ? -key : key | kSign;
    }
    summary.is_summed = largest < kInfinity;
    summary.is_ranked = largest <= kInfinity;
    return keys;
  }
  if (summary.kind == Kind::kDecimal) {
    summary.scale = static_cast<uint8_t>(keys[0]);
    summary.is_ranked =
        std::ranges::all_of(keys, [&](uint8_t scale) { return scale == summary.scale; });
  }
  for (uint64_t& key : keys) {
    key ^= kSign;
  }
  return keys;
}

std::vector<Histogram> histograms_in(std::span<const KeyWindow> windows,
                                     std::span<const uint64_t> keys, size_t buckets) {
  std::vector<std::vector<uint64_t>> inside(windows.size());
  const uint64_t low = windows.front().low;
  const uint64_t width = windows.back().high - low;
  for (const uint64_t key : keys) {
    if (key - low > width) continue;
    size_t at = 0;
    for (size_t rest = windows.size(); rest > 1; rest -= rest / 2) {
      at += windows[at + rest / 2].low <= key ? rest / 2 : 0;
    }
    if (key <= windows[at].high) inside[at].push_back(key);
  }
  std::vector<Histogram> histograms;
  for (const std::vector<uint64_t>& some : inside) {
    histograms.push_back(Histogram::of(some, buckets));
  }
  return histograms;
}

bool has_key(Kind kind) {
  return kind == Kind::kBool || kind == Kind::kInt || kind == Kind::kFloat ||
         (kind >= Kind::kDecimal && kind <= Kind::kTimedelta);
}

}  // namespace

void ExactSum::add(const Part& part) {
  auto own = std::ranges::lower_bound(parts, part.exponent, {}, &Part::exponent);
  if (own == parts.end() || own->exponent != part.exponent)
    own = parts.insert(own, {part.exponent});
  const auto wide = [](const Part& each) { return Wide(each.high) << 64 | each.low; };
  const Wide both = wide(*own) + wide(part);
  own->high = static_cast<int64_t>(both >> 64);
  own->low = static_cast<uint64_t>(both);
}

Summary Summary::of(Bytes name, Kind kind, std::span<const int64_t> words,
                    const SummaryRequest& request) {
  Summary summary{.name = std::move(name), .count = words.size()};
  if (words.empty()) return summary;
  summary.kind = kind;
  summary.has_floats = kind == Kind::kFloat;
  summary.is_summed = summary.has_floats || kind == Kind::kInt || kind == Kind::kBool;
  summary.is_ranked = has_key(kind);
  const std::vector<uint64_t> keys = keys_of(words, summary);
  const auto [low, high] = std::ranges::minmax(keys);
  summary.ends = {low, high};
  if (summary.is_summed && request.windows.empty()) add_up(words, summary);
  if (!summary.is_ranked || request.buckets < 2) return summary;
  if (request.windows.empty()) summary.histograms = {Histogram::of(keys, request.buckets)};
  if (const auto own = request.windows.find(request.windows.contains("") ? "" : summary.name);
      own != request.windows.end() && !own->second.empty()) {
    summary.histograms = histograms_in(own->second, keys, request.buckets);
  }
  return summary;
}

std::pair<Kind, int64_t> Summary::word_of(const Value& item) {
  if (item.kind() != Kind::kDecimal) {
    return {has_key(item.kind()) ? item.kind() : Kind::kNone, item.number()};
  }
  const int64_t word = parse_plain_decimal(item.text());
  return {word != 0 ? Kind::kDecimal : Kind::kNone, word};
}

void Summary::merge(Summary other, const SummaryRequest& request) {
  if (other.count == 0) return;
  if (count == 0) {
    other.name = std::move(name);
    *this = std::move(other);
    return;
  }
  count += other.count;
  is_summed &= other.is_summed;
  has_floats |= other.has_floats;
  std::ranges::for_each(other.sum.parts, [&](const auto& part) { sum.add(part); });
  std::ranges::for_each(other.squares.parts, [&](const auto& part) { squares.add(part); });
  is_ranked &= other.is_ranked && kind == other.kind && scale == other.scale;
  has_zero |= other.has_zero;
  has_negative_zero |= other.has_negative_zero;
  ends = {std::min(ends.low, other.ends.low), std::max(ends.high, other.ends.high)};
  if (!is_ranked || request.buckets < 2) return histograms.clear();
  for (size_t i = 0; i < std::min(histograms.size(), other.histograms.size()); ++i) {
    histograms[i].merge(std::move(other.histograms[i]), request.buckets);
  }
}

std::optional<Value> Summary::item_with(uint64_t key) const {
  if (kind == Kind::kFloat && key == kSign) {
    if (has_zero && has_negative_zero) return std::nullopt;
    return Value::real(has_zero ? 0.0 : -0.0);
  }
  const auto word = static_cast<int64_t>(kind == Kind::kFloat && key < kSign ? -key : key ^ kSign);
  if (!has_key(kind)) return std::nullopt;
  return ScalarsView{.kind = kind, .size = 1, .words = &word}.at(0);
}

void SummaryBuilder::flush() {
  if (!words_.empty()) add(Summary::of(summary_.name, kind_, words_, request_));
  words_.clear();
}

Summary SummaryBuilder::finish() && {
  flush();
  return std::move(summary_);
}

}  // namespace chunkwise
