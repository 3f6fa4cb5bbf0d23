#include "storage/packed_array.h"

#include <algorithm>

#include "base/vector_clones.h"

namespace chunkwise {
namespace {

constexpr size_t kUsualLines = 310;  // A batch of eight-byte values, with some room.
constexpr size_t kMaxSpares = 128;

uint8_t width_for(uint64_t span) {
  if (span == 0) return 0;
  if (span <= UINT8_MAX) return 1;
  if (span <= UINT16_MAX) return 2;
  return span <= UINT32_MAX ? 4 : 8;
}

template <class Narrow, class T>
void append_distances(Bytes& out, std::span<const T> values, uint64_t base) {
  const size_t start = out.size();
  out.resize(start + padded(values.size() * sizeof(Narrow)));
  auto* to = reinterpret_cast<Narrow*>(out.data() + start);
  for (const T value : values) {
    *to++ = static_cast<Narrow>(static_cast<uint64_t>(value) - base);
  }
}

template <class Narrow, class Wide>
[[gnu::always_inline]] inline void add_base(const char* data, size_t count, Wide base,
                                            Wide* __restrict out) {
  const auto* from = reinterpret_cast<const Narrow*>(data);
  for (size_t i = 0; i < count; ++i) {
    out[i] = base + from[i];
  }
}

template <class Wide>
[[gnu::always_inline]] inline void widen_to(const char* data, NumberPacking packing, size_t count,
                                            Wide* out) {
  const auto base = static_cast<Wide>(packing.base);
  switch (packing.width) {
    case 1:
      return add_base<uint8_t>(data, count, base, out);
    case 2:
      return add_base<uint16_t>(data, count, base, out);
    case 4:
      return add_base<uint32_t>(data, count, base, out);
    default:
      std::fill_n(out, count, base);
  }
}

CW_VECTOR_CLONES void widen_to_32(const char* data, NumberPacking packing, size_t count,
                                  uint32_t* out) {
  widen_to(data, packing, count, out);
}

CW_VECTOR_CLONES void widen_to_64(const char* data, NumberPacking packing, size_t count,
                                  uint64_t* out) {
  widen_to(data, packing, count, out);
}

// Writes whole lines, so that a short move takes no branch that depends on its length. All but the
// first of each are aligned.
template <class Narrow, class Wide>
[[gnu::always_inline]] inline void spread_as(const char* data, Wide base, const Move* moves,
                                             size_t count, Wide* out) {
  constexpr size_t kLanes = kLineBytes / sizeof(Wide);
  using Narrows [[gnu::vector_size(kLanes * sizeof(Narrow))]] = Narrow;
  using Wides [[gnu::vector_size(kLineBytes)]] = Wide;
  for (size_t index = 0; index < count; ++index) {
    const Move move = moves[index];
    const char* from = data + size_t{move.from} * sizeof(Narrow);
    Wide* to = out + move.to;
    size_t done = 0;
    for (size_t next = kLanes - move.to % kLanes; done < move.count; next += kLanes) {
      Narrows narrow;
      std::memcpy(&narrow, from + done * sizeof(Narrow), sizeof narrow);
      const Wides wide = __builtin_convertvector(narrow, Wides) + base;
      std::memcpy(to + done, &wide, sizeof wide);
      done = next;
    }
  }
}

template <class Wide>
[[gnu::always_inline]] inline void spread_to(const char* data, NumberPacking packing,
                                             const Move* moves, size_t count, Wide* out) {
  const auto base = static_cast<Wide>(packing.base);
  if (packing.width == sizeof(Wide)) return spread_as<Wide>(data, base, moves, count, out);
  if constexpr (sizeof(Wide) > 1) {
    if (packing.width == 1) return spread_as<uint8_t>(data, base, moves, count, out);
    if (packing.width == 2) return spread_as<uint16_t>(data, base, moves, count, out);
    if (packing.width == 4) return spread_as<uint32_t>(data, base, moves, count, out);
  }
  std::fill_n(out, moves[count - 1].to + moves[count - 1].count, base);
}

CW_VECTOR_CLONES void spread_to_8(const char* data, NumberPacking packing, const Move* moves,
                                  size_t count, uint8_t* out) {
  spread_to(data, packing, moves, count, out);
}

CW_VECTOR_CLONES void spread_to_32(const char* data, NumberPacking packing, const Move* moves,
                                   size_t count, uint32_t* out) {
  spread_to(data, packing, moves, count, out);
}

CW_VECTOR_CLONES void spread_to_64(const char* data, NumberPacking packing, const Move* moves,
                                   size_t count, uint64_t* out) {
  spread_to(data, packing, moves, count, out);
}

template <class T>
[[gnu::always_inline]] inline Extremes<T> find_extremes(const T* values, size_t count) {
  T least = values[0];
  T greatest = least;
  for (size_t i = 0; i < count; ++i) {
    least = std::min(least, values[i]);
    greatest = std::max(greatest, values[i]);
  }
  return {least, greatest};
}

// The oldest processors have no vector comparison of 64-bit numbers.
CW_VECTOR_CLONES Extremes<int64_t> find_wide_extremes(const int64_t* values, size_t count) {
  return find_extremes(values, count);
}

}  // namespace

template <class T>
Extremes<T> extremes_of(std::span<const T> values) {
  if constexpr (std::is_same_v<T, int64_t>) {
    return find_wide_extremes(values.data(), values.size());
  } else {
    return find_extremes(values.data(), values.size());
  }
}

template Extremes<uint8_t> extremes_of(std::span<const uint8_t>);
template Extremes<int64_t> extremes_of(std::span<const int64_t>);
template Extremes<double> extremes_of(std::span<const double>);

template <class T>
NumberPacking pack(Bytes& out, std::span<const T> values) {
  const auto [least, greatest] = extremes_of(values);
  const uint8_t width = width_for(static_cast<uint64_t>(greatest) - static_cast<uint64_t>(least));
  const uint64_t base = width == sizeof(T) ? 0 : static_cast<uint64_t>(least);
  if (width == 1) append_distances<uint8_t>(out, values, base);
  if (width == 2) append_distances<uint16_t>(out, values, base);
  if (width == 4) append_distances<uint32_t>(out, values, base);
  if (width == 8) append_distances<uint64_t>(out, values, base);
  return {static_cast<int64_t>(base), width};
}

template NumberPacking pack(Bytes&, std::span<const uint8_t>);
template NumberPacking pack(Bytes&, std::span<const uint32_t>);
template NumberPacking pack(Bytes&, std::span<const int64_t>);

std::vector<std::vector<Scratch::Line>>& Scratch::spares() {
  thread_local std::vector<std::vector<Line>> buffers;
  return buffers;
}

Scratch::~Scratch() {
  if (lines_.size() == kUsualLines && spares().size() < kMaxSpares) {
    spares().push_back(std::move(lines_));
  }
}

void Scratch::grow(size_t lines) {
  if (lines > kUsualLines || spares().empty()) {
    lines_ = std::vector<Line>(small_ ? lines : std::max(lines, kUsualLines));
  } else {
    lines_ = std::move(spares().back());
    spares().pop_back();
  }
}

void PackedArray::spread(std::span<const Move> moves, uint8_t* out) const {
  spread_to_8(data, packing, moves.data(), moves.size(), out);
}

void PackedArray::spread(std::span<const Move> moves, uint32_t* out) const {
  spread_to_32(data, packing, moves.data(), moves.size(), out);
}

void PackedArray::spread(std::span<const Move> moves, int64_t* out) const {
  spread_to_64(data, packing, moves.data(), moves.size(), reinterpret_cast<uint64_t*>(out));
}

void PackedArray::widen(size_t /*begin*/, size_t count, uint8_t* out) const {
  std::fill_n(out, count, static_cast<uint8_t>(packing.base));
}

void PackedArray::widen(size_t begin, size_t count, uint32_t* out) const {
  widen_to_32(data + begin * packing.width, packing, count, out);
}

void PackedArray::widen(size_t begin, size_t count, int64_t* out) const {
  widen_to_64(data + begin * packing.width, packing, count, reinterpret_cast<uint64_t*>(out));
}

}  // namespace chunkwise
