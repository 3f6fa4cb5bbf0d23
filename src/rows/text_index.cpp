#include "rows/text_index.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <cmath>
#include <utility>

namespace chunkwise::rows {
namespace {

constexpr size_t kSlotsPerText = 4;

size_t home_of(uint64_t hash, size_t mask) {
  return hash >> 32 & mask;
}

}  // namespace

uint32_t TextIndex::insert(std::string_view text) {
  const uint64_t hash = XXH3_64bits(text.data(), text.size());
  const size_t mask = slots_.size() - 1;
  size_t slot = home_of(hash, mask);
  for (; slots_[slot] != 0; slot = (slot + 1) & mask) {
    const uint32_t number = static_cast<uint32_t>(slots_[slot]) - 1;
    if ((slots_[slot] ^ hash) >> 32 == 0 && texts_[number] == text) return number;
  }
  texts_.push_back(text);
  slots_[slot] = hash >> 32 << 32 | texts_.size();
  if (texts_.size() * kSlotsPerText > slots_.size()) grow();
  return texts_.size() - 1;
}

void TextIndex::grow() {
  const size_t mask = 4 * slots_.size() - 1;
  for (const uint64_t taken : std::exchange(slots_, std::vector<uint64_t>(mask + 1))) {
    if (taken == 0) continue;
    size_t slot = home_of(taken, mask);
    while (slots_[slot] != 0) {
      slot = (slot + 1) & mask;
    }
    slots_[slot] = taken;
  }
}

void merge_repeats(ColumnData& column) {
  // If each text comes twice, this many times the root of the entries have about 32 repeats.
  constexpr double kTrialPerRoot = 8;
  constexpr size_t kLeastRepeats = 24;
  const ColumnView view = column.view();
  const auto trial = static_cast<uint32_t>(kTrialPerRoot * std::sqrt(view.dictionary_size));
  TextIndex index;
  std::vector<uint32_t> numbers;
  numbers.reserve(view.dictionary_size);
  for (uint32_t code = 0; code < view.dictionary_size; ++code) {
    if (code == trial && index.texts().size() + kLeastRepeats > trial) return;
    numbers.push_back(index.insert(view.entry(code)));
  }
  const size_t rows = column.values.size() / sizeof(uint32_t);
  for (uint32_t& code : std::span(reinterpret_cast<uint32_t*>(column.values.data()), rows)) {
    code = numbers[code];
  }
  Bytes text;
  column.offsets.assign(1, 0);
  for (const std::string_view entry : index.texts()) {
    column.offsets.push_back((text += entry).size());
  }
  column.text.assign(text);
}

}  // namespace chunkwise::rows
