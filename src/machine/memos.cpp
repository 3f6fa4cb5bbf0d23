#include "machine/memos.h"

#include <algorithm>

namespace chunkwise::codegen {
namespace {

constexpr int kLeastBits = 5;
constexpr int kMostBits = 13;
constexpr int kMissedBits = 12;
constexpr int64_t kMostRememberedBytes = 256;

bool is_small(Cell cell) {
  if (!is_object(cell)) return true;
  if (is(cell, kAtoms)) return atom_of(cell).length <= kMostRememberedBytes;
  return std::ranges::all_of(sequence_of(cell).cells(), is_small);
}

// Compiled code does the same.
uint64_t hash_of(std::span<const Cell> keys) {
  uint64_t hash = 0;
  for (const Cell key : keys)
    hash = stir_word(hash, key.word);
  return hash_of_state(hash);
}

}  // namespace

MemoTable::MemoTable(MemoState& state, size_t keys) : state_(state), stride_(keys + 1) {
  allocate(kLeastBits);
}

void MemoTable::allocate(int bits) {
  const std::vector<Cell> old = std::exchange(cells_, std::vector<Cell>(stride_ << bits));
  bits_ = bits;
  state_.entries = cells_.data();
  state_.shift = 64 - bits;
  for (size_t at = 0; at < old.size(); at += stride_) {
    if (old[at].bound()) place({&old[at + 1], stride_ - 1}, old[at]);
  }
}

void MemoTable::place(std::span<const Cell> keys, Cell result) {
  Cell* const entry = &cells_[(hash_of(keys) >> state_.shift) * stride_];
  entry[0] = result;
  std::ranges::copy(keys, entry + 1);
}

bool MemoTable::admits(std::span<const Cell> keys) {
  if (missed_.empty()) missed_.resize(size_t{1} << kMissedBits);
  const uint64_t hash = hash_of(keys);
  const auto mark = static_cast<uint16_t>(hash >> 32);
  return std::exchange(missed_[hash >> (64 - kMissedBits)], mark) == mark;
}

void MemoTable::store(std::span<const Cell> keys, Cell result) {
  if (!is_small(result) || !std::ranges::all_of(keys, is_small)) return;
  place(keys, result);
  if (++stores_ < size_t{1} << bits_ || bits_ == kMostBits) return;
  stores_ = 0;
  allocate(bits_ + 2);
}

}  // namespace chunkwise::codegen
