#include "rows/fold.h"

#include <algorithm>
#include <bit>

#include "base/leading_hash.h"

namespace chunkwise::rows {
namespace {

constexpr uint32_t kTrialRows = 2048;
// Sending and replaying a row costs at least as much as looking up this many.
constexpr uint32_t kLookupsPerRow = 4;

class HandFolder {
 public:
  HandFolder(const Schema& schema, const RowFolds& folds, RecordBatch& rows)
      : schema_(schema),
        folds_(folds),
        rows_(rows),
        view_(rows.view(schema)),
        positions_(static_cast<const int64_t*>(view_.columns[schema.key.back()].values)),
        is_gone_(rows.size),
        all_hashes_(rows.size) {
    for (size_t tag = 0; tag < folds.by_tag.size(); ++tag) {
      if (folds.by_tag[tag].keep != RowFold::Keep::kAll) hash_rows(tag);
    }
  }

  bool is_gone(uint32_t row) const { return is_gone_[row] != 0; }

  // It judges by all the rows of a few groups.
  bool is_worthwhile() const {
    const uint32_t most = UINT32_MAX / (1 + rows_.size / kTrialRows);
    std::vector<uint32_t> some;
    std::ranges::copy_if(all_hashes_, std::back_inserter(some),
                         [&](uint32_t hash) { return hash - 1 < most; });
    std::ranges::sort(some);
    const size_t repeats = std::ranges::unique(some).size();
    return repeats * (1 + rows_.size / kTrialRows) * kLookupsPerRow > rows_.size;
  }

  void fold(std::span<const uint32_t> hand) {
    hashes_.resize(hand.size());
    std::ranges::transform(hand, hashes_.begin(), [&](uint32_t row) { return all_hashes_[row]; });
    groups_.assign(std::bit_ceil(2 * hand.size() + 1), {});
    const size_t mask = groups_.size() - 1;
    for (size_t i = 0; i < hand.size(); ++i) {
      const uint32_t row = hand[i];
      const uint32_t hash = hashes_[i];
      if (hash == 0) continue;
      size_t slot = hash >> 1 & mask;
      while (groups_[slot].hash != 0 &&
             (groups_[slot].hash != hash || !are_alike(groups_[slot].first, row))) {
        slot = (slot + 1) & mask;
      }
      if (groups_[slot].hash == 0) {
        groups_[slot] = {hash, row, row};
      } else {
        add(folds_.by_tag[tag_of(row)], groups_[slot], row);
      }
    }
  }

 private:
  struct Group {
    uint32_t hash = 0;
    uint32_t first = 0;  // Its rows with the least and the greatest position.
    uint32_t last = 0;
  };

  bool is_none(ColumnIndex index, uint32_t row) const {
    return view_.columns[index].nulls != nullptr && view_.columns[index].nulls[row] != 0;
  }

  uint64_t word_at(ColumnIndex index, uint32_t row) const {
    const void* const values = view_.columns[index].values;
    return schema_.columns[index].type == ColumnType::kBool
               ? static_cast<const uint8_t*>(values)[row]
               : static_cast<const uint64_t*>(values)[row];
  }

  std::string_view text_at(ColumnIndex index, uint32_t row) const {
    const ColumnView& column = view_.columns[index];
    return column.entry(static_cast<const uint32_t*>(column.values)[row]);
  }

  uint64_t tag_of(uint32_t row) const {
    return folds_.tag_column ? word_at(*folds_.tag_column, row) : 0;
  }

  // It goes a column at a time. A None's value may be anything, which only leaves rows unfolded.
  void hash_rows(uint64_t tag) {
    constexpr size_t kRowsAtOnce = 512;
    std::array<uint32_t, kRowsAtOnce> own{};
    std::array<uint64_t, kRowsAtOnce> hashes{};
    for (uint32_t row = 0; row < rows_.size;) {
      size_t count = 0;
      for (const size_t end = std::min(rows_.size, row + kRowsAtOnce); row < end; ++row) {
        if (tag_of(row) == tag) own[count++] = row;
      }
      std::fill_n(hashes.begin(), count, tag);
      const auto mix = [&](const auto& word_of) {
        for (size_t i = 0; i < count; ++i) {
          // It must differ from the hash that chose the hand.
          hashes[i] = leading_hash(static_cast<int64_t>(~(hashes[i] + word_of(own[i]))));
        }
      };
      for (const ColumnIndex index : folds_.by_tag[tag].keys) {
        is_text(schema_.columns[index].type)
            ? mix([&](uint32_t each) { return leading_hash(text_at(index, each)); })
            : mix([&](uint32_t each) { return word_at(index, each); });
      }
      for (size_t i = 0; i < count; ++i) {
        all_hashes_[own[i]] = hashes[i] >> 32 | 1;
      }
    }
  }

  bool are_alike(uint32_t left, uint32_t right) const {
    if (tag_of(left) != tag_of(right)) return false;
    return std::ranges::all_of(folds_.by_tag[tag_of(left)].keys, [&](ColumnIndex index) {
      if (is_none(index, left) || is_none(index, right)) {
        return is_none(index, left) && is_none(index, right);
      }
      return is_text(schema_.columns[index].type) ? text_at(index, left) == text_at(index, right)
                                                  : word_at(index, left) == word_at(index, right);
    });
  }

  void add(const RowFold& fold, Group& group, uint32_t row) {
    const bool was_alone = group.first == group.last;
    if (positions_[row] < positions_[group.first]) std::swap(row, group.first);
    if (fold.keep == RowFold::Keep::kEnds) {
      if (was_alone || positions_[row] > positions_[group.last]) std::swap(row, group.last);
      if (was_alone) return;
    } else if (fold.keep == RowFold::Keep::kSum) {
      Bytes& values = std::ranges::find(rows_.columns, fold.sum, &ColumnData::index)->values;
      auto* const sums = reinterpret_cast<int64_t*>(values.data());
      int64_t sum = 0;
      if (__builtin_add_overflow(sums[group.first], sums[row], &sum)) return;
      sums[group.first] = sum;
    }
    is_gone_[row] = 1;
  }

  const Schema& schema_;
  const RowFolds& folds_;
  RecordBatch& rows_;
  const ColumnBatch view_;
  const int64_t* positions_;
  std::vector<uint8_t> is_gone_;
  std::vector<uint32_t> all_hashes_;  // By row. It is 0 only for one that has no fold.
  std::vector<uint32_t> hashes_;      // Of the current hand's rows.
  std::vector<Group> groups_;         // Open addressing.
};

}  // namespace

std::vector<ColumnIndex> columns_to_fold(const RowFolds& folds) {
  std::vector<ColumnIndex> columns;
  if (folds.tag_column) columns.push_back(*folds.tag_column);
  for (const RowFold& fold : folds.by_tag) {
    columns.insert(columns.end(), fold.keys.begin(), fold.keys.end());
    if (fold.keep == RowFold::Keep::kSum) columns.push_back(fold.sum);
  }
  return columns;
}

void fold_hands(const Schema& schema, const RowFolds& folds, RecordBatch& rows,
                std::vector<uint32_t>& order, std::span<uint32_t> ends) {
  HandFolder folder(schema, folds, rows);
  if (rows.size >= kTrialRows && !folder.is_worthwhile()) return;
  uint32_t seen = 0;
  uint32_t kept = 0;
  for (uint32_t& end : ends) {
    folder.fold(std::span(order).subspan(seen, end - seen));
    for (; seen < end; ++seen) {
      order[kept] = order[seen];
      kept += folder.is_gone(order[seen]) ? 0 : 1;
    }
    end = kept;
  }
  order.resize(kept);
}

}  // namespace chunkwise::rows
