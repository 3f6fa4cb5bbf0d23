// Float addends a slice at a time. One group's additions each wait for the last, so where a group
// has many in a slice they are taken together, in vectors.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "runtime/calls.h"

namespace chunkwise {

inline constexpr size_t kSliceAddends = 256;
inline constexpr size_t kLeastWorthVectors = 24;
using SliceBits = std::array<uint64_t, kSliceAddends / 64>;

// Sets the bits of the addends that are this row's, and returns how many they are.
size_t choose_row(const uint32_t* rows, uint32_t row, SliceBits& chosen);

double add_in_any_order(const double* values, size_t count);

struct RoundedSum {
  double move = 0;
  double size = 0;  // Of the absolute values; NaN if an addend lies halfway between two ulps.
};

// With each addend rounded to whole ulps of the numbers just above `power`.
RoundedSum add_rounded(const double* slice, const SliceBits& chosen, double power);

// `rows` and `slice` are whole, but only the first `count` are real; other rows are UINT32_MAX.
template <class Many, class One>
void visit_slice(const uint32_t* rows, const double* slice, size_t count, Many& many, One& one) {
  SliceBits left{};
  std::fill_n(left.begin(), count / 64, UINT64_MAX);
  if (count % 64 != 0) left[count / 64] = (uint64_t{1} << count % 64) - 1;
  size_t left_count = count;
  // Each try starts from another part of the slice, and two may fail.
  for (size_t word = 0, failures = 0; left_count >= kLeastWorthVectors && failures < 2; ++word) {
    const size_t part = word % left.size();
    if (left[part] == 0) continue;
    const uint32_t row = rows[64 * part + std::countr_zero(left[part])];
    SliceBits chosen;
    const size_t taken = choose_row(rows, row, chosen);
    if (taken < kLeastWorthVectors || !many(row, slice, chosen)) {
      ++failures;
      continue;
    }
    left_count -= taken;
    for (size_t i = 0; i < left.size(); ++i)
      left[i] &= ~chosen[i];
  }
  if (left_count == count) {
    for (size_t i = 0; i < count; ++i)
      one(rows[i], slice[i]);
    return;
  }
  for (size_t word = 0; word < left.size(); ++word) {
    for (uint64_t bits = left[word]; bits != 0; bits &= bits - 1) {
      const size_t i = 64 * word + std::countr_zero(bits);
      one(rows[i], slice[i]);
    }
  }
}

// Gives every addend to many(row, slice, chosen), unless that returns false, or else to
// one(row, addend). Each row's addends come in order.
template <class Many, class One>
void visit_by_group(const FloatAddends& addends, Many many, One one) {
  const size_t rest = addends.values.size() % kSliceAddends;
  const size_t whole = addends.values.size() - rest;
  for (size_t first = 0; first < whole; first += kSliceAddends)
    visit_slice(&addends.rows[first], &addends.values[first], kSliceAddends, many, one);
  if (rest == 0) return;
  std::array<uint32_t, kSliceAddends> rows;  // NOLINT: filled below.
  std::array<double, kSliceAddends> slice;   // NOLINT: likewise.
  std::fill(std::copy_n(&addends.rows[whole], rest, rows.begin()), rows.end(), UINT32_MAX);
  std::fill(std::copy_n(&addends.values[whole], rest, slice.begin()), slice.end(), 0);
  visit_slice(rows.data(), slice.data(), rest, many, one);
}

}  // namespace chunkwise
