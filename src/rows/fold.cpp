#include "rows/fold.h"

#include <algorithm>
#include <array>
#include <bit>

#include "base/word_hash.h"

namespace chunkwise::rows {
namespace {

constexpr int64_t kTrialRows = 2048;
// Sending and replaying a row costs at least as much as looking up this many.
constexpr int64_t kLookupsPerRow = 8;
// While folding does not pay, it is still tried on one row in this many.
constexpr int64_t kRowsPerTried = 16;
constexpr size_t kRowsAtOnce = 256;

template <class T>
void keep_only(packed::Unset<T>& values, size_t begin, std::span<const uint32_t> rows) {
  if (values.empty()) return;
  T* const own = values.data() + begin;
  for (size_t i = 0; i < rows.size(); ++i) {
    own[i] = own[rows[i]];
  }
}

}  // namespace

HandFolder::HandFolder(const Schema& schema, const RowFolds& folds, std::span<DealtColumn> columns,
                       size_t usual_rows)
    : folds_(folds),
      columns_(columns),
      usual_rows_(usual_rows),
      tags_(folds.tag_column ? columns[*folds.tag_column].words.data() : nullptr),
      positions_(reinterpret_cast<const int64_t*>(columns[schema.key.back()].words.data())),
      credit_(kTrialRows) {}

size_t HandFolder::fold(size_t begin, size_t size) {
  const auto rows = static_cast<int64_t>(size);
  // A large hand has a hot key, which is likely to fold.
  if (folds_.by_tag.empty() || (credit_ <= 0 && size <= 2 * usual_rows_)) {
    credit_ += 1 + rows / kRowsPerTried;
    return size;
  }
  begin_ = begin;
  std::memset(packed::renew(is_kept_, size), 1, size);
  const size_t slots = std::bit_ceil(2 * size + 1);
  std::memset(packed::renew(groups_, slots), 0, slots * sizeof(Group));
  for (size_t first = begin, end = begin; first < begin + size; first = end) {
    const uint64_t tag = tag_of(first);
    for (const size_t most = std::min(begin + size, first + kRowsAtOnce);
         end < most && tag_of(end) == tag;) {
      ++end;
    }
    if (tag < folds_.by_tag.size() && folds_.by_tag[tag].keep != RowFold::Keep::kAll) {
      fold_stretch(folds_.by_tag[tag], tag, first, end - first);
    }
  }
  const size_t left = close_gaps(size);
  credit_ += static_cast<int64_t>(size - left) * kLookupsPerRow - rows;
  return left;
}

// A None's value may be anything, which only leaves rows unfolded.
void HandFolder::fold_stretch(const RowFold& fold, uint64_t tag, uint32_t begin, uint32_t size) {
  std::array<uint64_t, kRowsAtOnce> hashes;  // NOLINT(*-member-init)
  std::fill_n(hashes.begin(), size, tag);
  const auto mix = [&](const auto& word_at) {
    for (size_t i = 0; i < size; ++i) {
      hashes[i] = hash_word(hashes[i] + word_at(begin + i));
    }
  };
  for (const ColumnIndex index : fold.keys) {
    const DealtColumn& column = columns_[index];
    column.texts.empty() ? mix([words = column.words.data()](size_t i) { return words[i]; })
                         : mix([texts = column.texts.data()](size_t i) { return texts[i].hash(); });
  }
  Group* const groups = groups_.data();
  const size_t mask = groups_.size() - 1;
  const int shift = std::countl_zero(mask);
  for (uint32_t i = 0; i < size; ++i) {
    const uint32_t row = begin + i;
    const uint32_t hash = hashes[i] >> 16 | 1;
    size_t slot = hashes[i] >> shift;
    while (groups[slot].hash != 0 &&
           (groups[slot].hash != hash || tag_of(groups[slot].first) != tag ||
            !are_alike(fold, groups[slot].first, row))) {
      slot = (slot + 1) & mask;
    }
    if (groups[slot].hash == 0) {
      groups[slot] = {hash, row, row};
    } else {
      add(fold, groups[slot], row);
    }
  }
}

inline bool HandFolder::are_alike(const RowFold& fold, uint32_t left, uint32_t right) const {
  return std::ranges::all_of(fold.keys, [&](ColumnIndex index) {
    const auto& [words, texts, nulls] = columns_[index];
    if (!nulls.empty() && (nulls[left] | nulls[right]) != 0) return nulls[left] == nulls[right];
    return texts.empty() ? words[left] == words[right] : texts[left] == texts[right];
  });
}

inline void HandFolder::add(const RowFold& fold, Group& group, uint32_t row) {
  const bool was_alone = group.first == group.last;
  if (positions_[row] < positions_[group.first]) std::swap(row, group.first);
  if (fold.keep == RowFold::Keep::kEnds) {
    if (was_alone || positions_[row] > positions_[group.last]) std::swap(row, group.last);
    if (was_alone) return;
  } else if (fold.keep == RowFold::Keep::kSum) {
    auto* const sums = reinterpret_cast<int64_t*>(columns_[fold.sum].words.data());
    int64_t sum = 0;
    if (__builtin_add_overflow(sums[group.first], sums[row], &sum)) return;
    sums[group.first] = sum;
  }
  is_kept_[row - begin_] = 0;
}

size_t HandFolder::close_gaps(size_t size) {
  uint32_t* __restrict const kept = packed::renew(kept_, size);
  size_t count = 0;
  for (uint32_t row = 0; const uint8_t is_kept : is_kept_) {
    kept[count] = row++;
    count += is_kept;
  }
  if (count == size) return size;
  for (auto& [words, texts, nulls] : columns_) {
    keep_only(words, begin_, {kept, count});
    keep_only(texts, begin_, {kept, count});
    keep_only(nulls, begin_, {kept, count});
  }
  return count;
}

}  // namespace chunkwise::rows
