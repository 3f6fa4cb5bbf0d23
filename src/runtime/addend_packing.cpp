#include "runtime/addend_packing.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/optimisation.h"
#include "base/vector_clones.h"

namespace chunkwise {
namespace {

// A parcel is this, the values, and then the rows unless there is only one group.
struct Header {
  static constexpr uint32_t kPlain = 0;
  static constexpr uint32_t kAllAlike = 1;

  uint32_t count = 0;
  uint32_t groups = 0;
  uint64_t scale = kPlain;  // Or else each value is an int32_t divided by this.

  size_t value_bytes() const {
    return scale == kAllAlike ? sizeof(double) : whole_words(count * (scale == kPlain ? 8 : 4));
  }
  size_t row_width() const { return groups <= 1 ? 0 : groups <= UINT8_MAX + 1 ? 1 : 2; }
  size_t size() const { return sizeof(Header) + value_bytes() + whole_words(count * row_width()); }

  static size_t whole_words(size_t bytes) { return (bytes + 7) / 8 * 8; }
};

constexpr int kParcelsBetweenTries = 16;

uint64_t bits_of(double value) {
  return std::bit_cast<uint64_t>(value);
}

// False unless dividing gives back the very bits of each.
CW_VECTOR_CLONES bool scale_up(const double* values, size_t count, double scale, int32_t* scaled) {
  // Adding this rounds to a whole number, which is then in the low bits.
  constexpr double kWholeShift = 0x1.8p52;
  uint64_t differences = 0;
  for (size_t i = 0; i < count; ++i) {
    const auto whole = static_cast<int32_t>(bits_of(values[i] * scale + kWholeShift));
    scaled[i] = whole;
    differences |= bits_of(whole / scale) ^ bits_of(values[i]);
  }
  return differences == 0;
}

CW_VECTOR_CLONES void scale_down(const int32_t* scaled, size_t count, double scale,
                                 double* values) {
  for (size_t i = 0; i < count; ++i)
    values[i] = scaled[i] / scale;
}

CW_VECTOR_CLONES bool are_alike(const double* values, size_t count) {
  uint64_t differences = 0;
  for (size_t i = 0; i < count; ++i)
    differences |= bits_of(values[i]) ^ bits_of(values[0]);
  return differences == 0;
}

CW_VECTOR_CLONES void shorten(const uint32_t* rows, size_t count, size_t width, char* out) {
  if (width == 1) std::copy_n(rows, count, reinterpret_cast<uint8_t*>(out));
  if (width == 2) std::copy_n(rows, count, reinterpret_cast<uint16_t*>(out));
}

CW_VECTOR_CLONES void lengthen(const char* rows, size_t count, size_t width, uint32_t* out) {
  if (width == 0) std::fill_n(out, count, 0);
  if (width == 1) std::copy_n(reinterpret_cast<const uint8_t*>(rows), count, out);
  if (width == 2) std::copy_n(reinterpret_cast<const uint16_t*>(rows), count, out);
}

}  // namespace

size_t AddendPacker::room_for(size_t bytes) {
  constexpr size_t kOverhead = sizeof(Header) + sizeof(uint64_t);
  return (std::max(bytes, kOverhead) - kOverhead) / (sizeof(double) + sizeof(uint16_t));
}

uint32_t AddendPacker::find_scale(std::span<const double> values, int32_t* scaled) {
  if (!CW_OPTIMISE("packed_addends")) return Header::kPlain;
  if (values.front() == values.back() && are_alike(values.data(), values.size()))
    return Header::kAllAlike;
  if (parcels_to_skip_-- > 0) return Header::kPlain;
  for (const uint32_t scale : {scale_, scale_ == 100 ? 10'000U : 100U}) {
    if (!scale_up(values.data(), values.size(), scale, scaled)) continue;
    parcels_to_skip_ = 0;
    return scale_ = scale;
  }
  parcels_to_skip_ = kParcelsBetweenTries;
  return Header::kPlain;
}

size_t AddendPacker::pack(const FloatAddends& addends, char* out) {
  char* const values = out + sizeof(Header);
  const Header header{static_cast<uint32_t>(addends.values.size()),
                      static_cast<uint32_t>(addends.groups),
                      find_scale(addends.values, reinterpret_cast<int32_t*>(values))};
  std::memcpy(out, &header, sizeof header);
  if (header.scale <= Header::kAllAlike)
    std::memcpy(values, addends.values.data(), header.value_bytes());
  shorten(addends.rows.data(), header.count, header.row_width(), values + header.value_bytes());
  return header.size();
}

FloatAddends AddendUnpacker::unpack(std::string_view& bytes) {
  const Header& header = *reinterpret_cast<const Header*>(bytes.data());
  const char* const stored = bytes.data() + sizeof(Header);
  bytes.remove_prefix(header.size());
  rows_.resize(std::max<size_t>(rows_.size(), header.count));
  values_.resize(rows_.size());
  lengthen(stored + header.value_bytes(), header.count, header.row_width(), rows_.data());
  const auto* values = reinterpret_cast<const double*>(stored);
  if (header.scale == Header::kAllAlike) {
    std::fill_n(values_.begin(), header.count, *values);
  } else if (header.scale != Header::kPlain) {
    scale_down(reinterpret_cast<const int32_t*>(stored), header.count,
               static_cast<double>(header.scale), values_.data());
  }
  if (header.scale != Header::kPlain) values = values_.data();
  return {{rows_.data(), header.count}, {values, header.count}, header.groups};
}

}  // namespace chunkwise
