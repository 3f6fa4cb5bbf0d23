#include "runtime/histogram.h"

#include <algorithm>
#include <array>
#include <bit>

#include "base/codec.h"
#include "base/word_hash.h"

namespace chunkwise {
namespace {

constexpr int kKeyBits = 64;
constexpr size_t kSlotsPerBucket = 4;

// Counts prefixes by open addressing.
class Tally {
 public:
  explicit Tally(size_t most)
      : slots_(std::bit_ceil(kSlotsPerBucket * most)),
        shift_(kKeyBits - std::countr_zero(slots_.size())) {}

  size_t size() const { return size_; }

  void add(uint64_t prefix, uint64_t count) {
    size_t at = hash_word(prefix) >> shift_;
    while (slots_[at].prefix != prefix && slots_[at].count != 0) {
      at = (at + 1) & (slots_.size() - 1);
    }
    size_ += slots_[at].count == 0 ? 1 : 0;
    slots_[at] = {prefix, slots_[at].count + count};
  }

  // In rising order. Leaves it empty.
  std::vector<Histogram::Bucket> take() {
    std::vector<Histogram::Bucket> buckets;
    buckets.reserve(std::exchange(size_, 0));
    for (Histogram::Bucket& slot : slots_) {
      if (slot.count != 0) buckets.push_back(std::exchange(slot, {}));
    }
    std::ranges::sort(buckets, {}, &Histogram::Bucket::prefix);
    return buckets;
  }

 private:
  std::vector<Histogram::Bucket> slots_;
  int shift_;
  size_t size_ = 0;
};

// Seven bits a byte, the lowest first.
void append_number(Bytes& out, uint64_t number) {
  for (; number >= 0x80; number >>= 7) {
    out += static_cast<char>(number | 0x80);
  }
  out += static_cast<char>(number);
}

uint64_t take_number(std::string_view& in) {
  uint64_t number = 0;
  for (int shift = 0; shift < kKeyBits && !in.empty(); shift += 7) {
    const auto byte = static_cast<uint8_t>(in.front());
    in.remove_prefix(1);
    number |= uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) return number;
  }
  throw Error(ErrorCode::kCorrupt, "a histogram is malformed");
}

}  // namespace

Histogram Histogram::of(std::span<const uint64_t> keys, size_t most) {
  Histogram histogram;
  if (keys.empty()) return histogram;
  Tally tally(std::min(most, keys.size()));
  for (const uint64_t key : keys) {
    tally.add(key >> histogram.shift_, 1);
    if (tally.size() <= 2 * most) continue;
    histogram.buckets_ = tally.take();
    histogram.fit(most);
    for (const auto [prefix, count] : histogram.buckets_) {
      tally.add(prefix, count);
    }
  }
  histogram.buckets_ = tally.take();
  histogram.fit(most);
  return histogram;
}

void Histogram::merge(Histogram other, size_t most) {
  if (other.buckets_.empty()) return;
  if (other.shift_ > shift_) drop_bits(other.shift_ - shift_);
  if (other.shift_ < shift_) other.drop_bits(shift_ - other.shift_);
  std::vector<Bucket> both(buckets_.size() + other.buckets_.size());
  std::ranges::merge(buckets_, other.buckets_, both.begin(), {}, &Bucket::prefix, &Bucket::prefix);
  buckets_ = std::move(both);
  drop_bits(0);
  fit(most);
}

// Also joins the buckets that have one prefix.
void Histogram::drop_bits(int bits) {
  shift_ += bits;
  size_t kept = 0;
  for (const auto [prefix, count] : buckets_) {
    if (kept == 0 || buckets_[kept - 1].prefix != prefix >> bits)
      buckets_[kept++] = {prefix >> bits};
    buckets_[kept - 1].count += count;
  }
  buckets_.resize(kept);
}

void Histogram::fit(size_t most) {
  if (buckets_.size() <= most) return;
  std::array<size_t, kKeyBits + 1> joined{};  // By the bits that must go for neighbours to join.
  for (size_t i = 1; i < buckets_.size(); ++i) {
    ++joined[std::bit_width(buckets_[i - 1].prefix ^ buckets_[i].prefix)];
  }
  int bits = 0;
  for (size_t size = buckets_.size() - joined[0]; size > most;) {
    size -= joined[++bits];
  }
  drop_bits(bits);
}

void Histogram::save(Encoder& encoder) const {
  Bytes packed;
  for (uint64_t before = 0; const auto [prefix, count] : buckets_) {
    append_number(packed, prefix - std::exchange(before, prefix));
    append_number(packed, count);
  }
  encoder(shift_, packed);
}

void Histogram::load(Decoder& decoder) {
  Bytes packed;
  decoder(shift_, packed);
  shift_ %= kKeyBits;
  buckets_.clear();
  uint64_t prefix = 0;
  for (std::string_view rest = packed; !rest.empty();) {
    prefix = (prefix + take_number(rest)) & UINT64_MAX >> shift_;
    buckets_.push_back({prefix, take_number(rest)});
  }
}

}  // namespace chunkwise
