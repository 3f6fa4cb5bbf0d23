#include "rows/fold.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

#include "base/text_ref.h"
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
void keep_only(void* values, std::span<const uint32_t> rows) {
  T* const own = static_cast<T*>(values);
  for (size_t i = 0; i < rows.size(); ++i) {
    own[i] = own[rows[i]];
  }
}

void keep_only(Bytes& values, size_t width, std::span<const uint32_t> rows) {
  if (width == sizeof(uint64_t)) keep_only<uint64_t>(values.data(), rows);
  if (width == sizeof(uint32_t)) keep_only<uint32_t>(values.data(), rows);
  if (width == sizeof(uint8_t)) keep_only<uint8_t>(values.data(), rows);
  values.resize(rows.size() * width);
}

class Folder {
 public:
  Folder(const Schema& schema, const RowFolds& folds, RecordBatch& rows)
      : folds_(folds),
        rows_(rows),
        numbers_(rows.columns.size()),
        tags_(folds.tag_column ? words_of(*folds.tag_column) : nullptr),
        positions_(reinterpret_cast<const int64_t*>(words_of(schema.key.back()))),
        is_kept_(rows.size, 1) {}

  // Returns how many of these rows go.
  size_t fold(std::span<const uint32_t> rows) {
    gone_ = 0;
    const size_t slots = std::bit_ceil(2 * rows.size() + 1);
    std::memset(packed::renew(groups_, slots), 0, slots * sizeof(Group));
    for (size_t count = 0; !rows.empty(); rows = rows.subspan(std::exchange(count, 0))) {
      const uint64_t tag = tag_of(rows[0]);
      while (count < std::min(rows.size(), kRowsAtOnce) && tag_of(rows[count]) == tag) {
        ++count;
      }
      if (tag < folds_.by_tag.size() && folds_.by_tag[tag].keep != RowFold::Keep::kAll) {
        fold_stretch(folds_.by_tag[tag], tag, rows.first(count));
      }
    }
    return gone_;
  }

  packed::Unset<uint32_t> kept() const {
    packed::Unset<uint32_t> rows(is_kept_.size());
    size_t count = 0;
    for (uint32_t row = 0; const uint8_t is_kept : is_kept_) {
      rows[count] = row++;
      count += is_kept;
    }
    rows.resize(count);
    return rows;
  }

 private:
  struct Group {
    uint32_t hash;
    uint32_t first;  // Its rows with the least and the greatest position.
    uint32_t last;
  };

  struct KeyColumn {
    const uint64_t* words;
    const uint8_t* nulls;
  };

  uint64_t tag_of(size_t row) const { return tags_ != nullptr ? tags_[row] : 0; }

  // Rows have the same word if they have the same value.
  const uint64_t* words_of(ColumnIndex index) {
    const ColumnData& column = rows_.columns[index];
    const ColumnView view = column.view();
    if (value_width(column.type) == sizeof(uint64_t))
      return static_cast<const uint64_t*>(view.values);
    packed::Unset<uint64_t>& words = numbers_[index];
    if (!words.empty()) return words.data();
    if (column.type == ColumnType::kBool) {
      words.assign(column.values.begin(), column.values.end());
      return words.data();
    }
    packed::Unset<packed::TextRef> texts;
    packed::refer_to_entries(view, texts);
    packed::TextDictionary dictionary;
    dictionary.build(texts);
    std::ranges::transform(std::span(static_cast<const uint32_t*>(view.values), rows_.size),
                           packed::renew(words, rows_.size),
                           [&](uint32_t code) { return dictionary.codes[code]; });
    return words.data();
  }

  // A None's value may be anything, which only leaves rows unfolded.
  void fold_stretch(const RowFold& fold, uint64_t tag, std::span<const uint32_t> rows) {
    std::array<uint64_t, kRowsAtOnce> hashes;  // NOLINT(*-member-init)
    std::fill_n(hashes.begin(), rows.size(), tag);
    keys_.clear();
    for (const ColumnIndex index : fold.keys) {
      const uint64_t* const words = words_of(index);
      keys_.push_back({words, rows_.columns[index].view().nulls});
      for (size_t i = 0; i < rows.size(); ++i) {
        hashes[i] = hash_word(hashes[i] + words[rows[i]]);
      }
    }
    Group* const groups = groups_.data();
    const size_t mask = groups_.size() - 1;
    const int shift = std::countl_zero(mask);
    for (size_t i = 0; i < rows.size(); ++i) {
      const uint32_t row = rows[i];
      const uint32_t hash = hashes[i] >> 16 | 1;
      size_t slot = hashes[i] >> shift;
      while (groups[slot].hash != 0 &&
             (groups[slot].hash != hash || tag_of(groups[slot].first) != tag ||
              !are_alike(groups[slot].first, row))) {
        slot = (slot + 1) & mask;
      }
      if (groups[slot].hash == 0) {
        groups[slot] = {hash, row, row};
      } else {
        add(fold, groups[slot], row);
      }
    }
  }

  bool are_alike(uint32_t left, uint32_t right) const {
    return std::ranges::all_of(keys_, [&](const KeyColumn& key) {
      const auto [words, nulls] = key;
      if (nulls != nullptr && (nulls[left] | nulls[right]) != 0) return nulls[left] == nulls[right];
      return words[left] == words[right];
    });
  }

  void add(const RowFold& fold, Group& group, uint32_t row) {
    const bool was_alone = group.first == group.last;
    if (positions_[row] < positions_[group.first]) std::swap(row, group.first);
    if (fold.keep == RowFold::Keep::kEnds) {
      if (was_alone || positions_[row] > positions_[group.last]) std::swap(row, group.last);
      if (was_alone) return;
    } else if (fold.keep == RowFold::Keep::kSum) {
      auto* const sums = reinterpret_cast<int64_t*>(rows_.columns[fold.sum].values.data());
      int64_t sum = 0;
      if (__builtin_add_overflow(sums[group.first], sums[row], &sum)) return;
      sums[group.first] = sum;
    }
    is_kept_[row] = 0;
    ++gone_;
  }

  const RowFolds& folds_;
  RecordBatch& rows_;
  std::vector<packed::Unset<uint64_t>> numbers_;  // By column, for those that are no words.
  const uint64_t* tags_;
  const int64_t* positions_;
  std::vector<uint8_t> is_kept_;
  std::vector<KeyColumn> keys_;  // Of the current tag.
  packed::Unset<Group> groups_;  // Open addressing. A free one's hash is 0.
  size_t gone_ = 0;
};

}  // namespace

void fold(const Schema& schema, const RowFolds& folds, size_t count, RecordBatch& rows,
          std::vector<uint32_t>& hands) {
  if (folds.by_tag.empty()) return;
  Folder folder(schema, folds, rows);
  std::vector<uint32_t> ends(count);
  for (const uint32_t hand : hands) {
    ++ends[hand];
  }
  std::exclusive_scan(ends.begin(), ends.end(), ends.begin(), uint32_t{0});
  packed::Unset<uint32_t> order(rows.size);
  for (uint32_t row = 0; const uint32_t hand : hands) {
    order[ends[hand]++] = row++;
  }
  int64_t credit = kTrialRows;  // The rows that it may yet look up in vain.
  for (uint32_t begin = 0; const uint32_t end : ends) {
    const uint32_t size = end - begin;
    const auto own = std::span(order).subspan(std::exchange(begin, end), size);
    if (size == 0) continue;
    // A large hand has a hot key, which is likely to fold.
    const bool is_tried = credit > 0 || size > 2 * (rows.size / count);
    credit +=
        is_tried ? int64_t(folder.fold(own)) * kLookupsPerRow - size : 1 + size / kRowsPerTried;
  }
  const packed::Unset<uint32_t> kept = folder.kept();
  if (kept.size() == rows.size) return;
  rows.size = kept.size();
  for (ColumnData& column : rows.columns) {
    keep_only(column.values, value_width(column.type), kept);
    if (column.nullable) keep_only(column.nulls, 1, kept);
  }
  keep_only<uint32_t>(hands.data(), kept);
  hands.resize(kept.size());
}

}  // namespace chunkwise::rows
