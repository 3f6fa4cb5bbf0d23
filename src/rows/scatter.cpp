#include "rows/scatter.h"

#include <absl/container/flat_hash_map.h>

#include <numeric>
#include <utility>

namespace chunkwise::rows {
namespace {

// Every hand gets a whole dictionary if it has this many rows for each entry, and the entries are
// few.
constexpr size_t kRowsPerSharedEntry = 4;
constexpr size_t kMostSharedEntries = 256;

class Scatterer {
 public:
  Scatterer(const Schema& schema, std::span<const RecordBatch> batches, size_t hands)
      : hands_(hands, RecordBatch::with_all_columns(schema)), recoded_(schema.columns.size()) {
    for (const RecordBatch& batch : batches) {
      views_.push_back(batch.view(schema));
      rows_ += batch.size;
      for (const ColumnData& column : batch.columns) {
        text_bytes_[column.index] += column.text.size();
        entries_[column.index] += column.offsets.size();
      }
    }
  }

  // With no routes, there is one hand.
  std::vector<RecordBatch> run(std::span<const uint32_t> routes) && {
    if (routes.empty()) hands_.front().size = rows_;
    for (const uint32_t hand : routes) {
      ++hands_[hand].size;
    }
    for (ColumnIndex column = 0; column < recoded_.size(); ++column) {
      prepare(column);
    }
    for (size_t batch = 0; batch < views_.size(); ++batch) {
      const size_t size = views_[batch].size;
      if (!routes.empty()) group_by_hand(std::exchange(routes, routes.subspan(size)).first(size));
      for (ColumnIndex column = 0; column < recoded_.size(); ++column) {
        copy(batch, column);
      }
    }
    return std::move(hands_);
  }

 private:
  void prepare(ColumnIndex index) {
    const bool has_texts = is_text(hands_.front().columns[index].type) && !share_dictionary(index);
    for (RecordBatch& hand : hands_) {
      if (hand.size == 0) continue;
      ColumnData& column = hand.columns[index];
      column.values.reserve(hand.size * value_width(column.type));
      if (column.nullable) column.nulls.reserve(hand.size);
      if (!has_texts) continue;
      const auto share = [&](size_t all) { return (all + all / 8) * hand.size / rows_ + 64; };
      column.text.reserve(share(text_bytes_[index]));
      column.offsets.reserve(share(entries_[index]));
    }
  }

  bool share_dictionary(ColumnIndex column) {
    if (entries_[column] * kRowsPerSharedEntry > rows_) return false;
    const size_t most = std::min(kMostSharedEntries, rows_ / hands_.size() / kRowsPerSharedEntry);
    ColumnData shared{.type = ColumnType::kBytes};
    absl::flat_hash_map<std::string_view, uint32_t> known;
    std::vector<std::vector<uint32_t>> recoded;
    for (const ColumnBatch& batch : views_) {
      const ColumnView& view = batch.columns[column];
      std::vector<uint32_t>& codes = recoded.emplace_back();
      for (uint32_t code = 0; code < view.dictionary_size; ++code) {
        const auto [entry, is_new] = known.try_emplace(view.entry(code), known.size());
        if (is_new) shared.append(entry->first);
        if (known.size() > most) return false;
        codes.push_back(entry->second);
      }
    }
    recoded_[column] = std::move(recoded);
    for (RecordBatch& hand : hands_) {
      if (hand.size == 0) continue;
      hand.columns[column].offsets = shared.offsets;
      hand.columns[column].text = shared.text;
    }
    return true;
  }

  // One pass over the routes then serves all columns, which are each written in order.
  void group_by_hand(std::span<const uint32_t> routes) {
    ends_.assign(hands_.size(), 0);
    for (const uint32_t hand : routes) {
      ++ends_[hand];
    }
    std::exclusive_scan(ends_.begin(), ends_.end(), ends_.begin(), uint32_t{0});
    grouped_.resize(routes.size());
    for (uint32_t row = 0; row < routes.size(); ++row) {
      grouped_[ends_[routes[row]]++] = row;
    }
  }

  void copy(size_t batch, ColumnIndex index) {
    const ColumnView& from = views_[batch].columns[index];
    const size_t size = views_[batch].size;
    if (ends_.empty()) {
      ColumnData& to = hands_.front().columns[index];
      if (recoded_[index].empty()) return to.append(from, 0, size);
      grouped_.resize(size);
      std::iota(grouped_.begin(), grouped_.end(), 0);
      return recode(to, from, recoded_[index][batch], grouped_);
    }
    for (size_t hand = 0, begin = 0; hand < hands_.size(); begin = ends_[hand++]) {
      const auto rows = std::span(grouped_).subspan(begin, ends_[hand] - begin);
      if (rows.empty()) continue;
      ColumnData& to = hands_[hand].columns[index];
      recoded_[index].empty() ? to.append(from, rows)
                              : recode(to, from, recoded_[index][batch], rows);
    }
  }

  static void recode(ColumnData& to, const ColumnView& from, std::span<const uint32_t> recoded,
                     std::span<const uint32_t> rows) {
    for (size_t i = 0; to.nullable && i < rows.size(); ++i) {
      to.nulls += static_cast<char>(from.nulls[rows[i]]);
    }
    to.values.resize(to.values.size() + rows.size() * sizeof(uint32_t));
    auto* code = reinterpret_cast<uint32_t*>(to.values.data() + to.values.size()) - rows.size();
    for (const uint32_t row : rows) {
      *code++ = recoded[static_cast<const uint32_t*>(from.values)[row]];
    }
  }

  std::vector<RecordBatch> hands_;
  std::vector<ColumnBatch> views_;
  size_t rows_ = 0;
  // By column. Where the hands share a dictionary, then by batch and code.
  std::vector<std::vector<std::vector<uint32_t>>> recoded_;
  std::vector<size_t> text_bytes_ = std::vector<size_t>(recoded_.size());
  std::vector<size_t> entries_ = std::vector<size_t>(recoded_.size());
  std::vector<uint32_t> grouped_;  // The current batch's rows, hand after hand.
  std::vector<uint32_t> ends_;     // Of each hand's.
};

}  // namespace

std::vector<RecordBatch> scatter(const Schema& schema, std::span<const RecordBatch> batches,
                                 std::span<const uint32_t> routes, size_t hands) {
  return Scatterer(schema, batches, hands).run(routes);
}

RecordBatch concatenate(const Schema& schema, std::span<const RecordBatch> batches) {
  return std::move(Scatterer(schema, batches, 1).run({}).front());
}

}  // namespace chunkwise::rows
