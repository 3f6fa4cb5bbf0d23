#include "runtime/addend_slices.h"

#include <cmath>
#include <cstring>

#include "base/vector_clones.h"

namespace chunkwise {
namespace {

constexpr size_t kLanes = 8;
using Lanes = double __attribute__((ext_vector_type(kLanes)));
using LaneWords = int64_t __attribute__((ext_vector_type(kLanes)));
using LaneBits = bool __attribute__((ext_vector_type(kLanes)));
using Rows = uint32_t __attribute__((ext_vector_type(64)));
using RowBits = bool __attribute__((ext_vector_type(64)));

// Those that are not chosen become zeros.
[[gnu::always_inline]] inline void load_chosen(const double* slice, const uint8_t* chosen,
                                               size_t vector, Lanes& lanes) {
  LaneBits bits;
  std::memcpy(&bits, chosen + vector, sizeof bits);
  std::memcpy(&lanes, slice + vector * kLanes, sizeof lanes);
  lanes = __builtin_convertvector(bits, LaneWords) != 0 ? lanes : Lanes{};
}

CW_VECTOR_CLONES size_t choose(const uint32_t* rows, uint32_t row, uint64_t* chosen) {
  size_t count = 0;
  for (size_t word = 0; word < kSliceAddends / 64; ++word) {
    Rows some;
    std::memcpy(&some, rows + 64 * word, sizeof some);
    const RowBits same = __builtin_convertvector(some == row, RowBits);
    std::memcpy(&chosen[word], &same, sizeof same);
    count += std::popcount(chosen[word]);
  }
  return count;
}

CW_VECTOR_CLONES double add_all(const double* values, size_t count) {
#pragma clang fp reassociate(on)
  double sum = 0;
  for (size_t i = 0; i < count; ++i)
    sum += values[i];
  return sum;
}

CW_VECTOR_CLONES RoundedSum round_chosen(const double* slice, const uint8_t* chosen, double power) {
  const double middle = 1.5 * power;
  const double half_ulp = power * 0x1p-53;
  Lanes moves{};
  Lanes sizes{};
  LaneWords ties{};
  for (size_t vector = 0; vector < kSliceAddends / kLanes; ++vector) {
    Lanes exact;
    load_chosen(slice, chosen, vector, exact);
    const Lanes rounded = (middle + exact) - middle;
    ties |= __builtin_elementwise_abs(exact - rounded) == half_ulp;
    moves += rounded;
    sizes += __builtin_elementwise_abs(rounded);
  }
  RoundedSum sum{.size = __builtin_reduce_or(ties) != 0 ? NAN : 0.0};
  for (size_t lane = 0; lane < kLanes; ++lane)
    sum = {sum.move + moves[lane], sum.size + sizes[lane]};
  return sum;
}

const uint8_t* bytes_of(const SliceBits& bits) {
  return reinterpret_cast<const uint8_t*>(bits.data());
}

}  // namespace

size_t choose_row(const uint32_t* rows, uint32_t row, SliceBits& chosen) {
  return choose(rows, row, chosen.data());
}

double add_in_any_order(const double* values, size_t count) {
  return add_all(values, count);
}

RoundedSum add_rounded(const double* slice, const SliceBits& chosen, double power) {
  return round_chosen(slice, bytes_of(chosen), power);
}

}  // namespace chunkwise
