#include "codegen/machine/memos.h"

#include <algorithm>
#include <bit>

#include "base/probe.h"

namespace chunkwise::codegen {
namespace {

constexpr int kLeastBits = 5;
constexpr int kMostBits = 15;
// A memo that has grown this far is judged by its hits.
constexpr int kJudgedBits = 11;
constexpr size_t kSkipsPerStore = 64;
constexpr int64_t kMostRememberedBytes = 256;

bool is_small(Cell cell) {
  if (!is_object(cell)) return true;
  if (is(cell, kAtoms)) return atom_of(cell).length <= kMostRememberedBytes;
  return std::ranges::all_of(sequence_of(cell).cells(), is_small);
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
  uint64_t hash = 0;
  for (const Cell key : keys)
    hash = (std::rotl(hash, kMemoRotation) + static_cast<uint64_t>(key.word)) * kHashMultiplier;
  Cell* const entry = &cells_[(hash >> state_.shift) * stride_];
  entry[0] = result;
  std::ranges::copy(keys, entry + 1);
}

void MemoTable::judge() {
  const uint64_t hits = std::exchange(state_.hits, 0);
  const size_t stores = std::exchange(stores_, 0);
  // A table that can still grow has a chance to do better.
  if (bits_ >= kJudgedBits && hits < (bits_ < kMostBits ? stores / 16 : stores / 2)) {
    CW_PROBE("codegen.memo_paused");
    misses_to_skip_ = stores * kSkipsPerStore;
  } else if (bits_ < kMostBits) {
    allocate(bits_ + 2);
  }
}

void MemoTable::store(std::span<const Cell> keys, Cell result) {
  if (is_small(result) && std::ranges::all_of(keys, is_small)) place(keys, result);
  if (++stores_ == size_t{1} << (bits_ - 1)) judge();
}

}  // namespace chunkwise::codegen
