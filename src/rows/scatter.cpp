#include "rows/scatter.h"

#include <absl/container/flat_hash_map.h>

#include <cstring>
#include <numeric>

#include "base/error.h"

namespace chunkwise::rows {
namespace {

// Every hand gets a whole dictionary if it has this many rows for each entry.
constexpr size_t kRowsPerSharedEntry = 4;

class Scatterer {
 public:
  Scatterer(const Schema& schema, std::span<const RecordBatch> batches,
            std::span<const uint32_t> routes, size_t hands)
      : schema_(schema), routes_(routes), hands_(hands, RecordBatch::with_all_columns(schema)) {
    for (const RecordBatch& batch : batches) {
      views_.push_back(batch.view(schema));
    }
    for (const uint32_t hand : routes) {
      ++hands_[hand].size;
    }
  }

  std::vector<RecordBatch> run() && {
    for (column_ = 0; column_ < schema_.columns.size(); ++column_) {
      const Column& column = schema_.columns[column_];
      if (column.nullable) {
        copy<uint8_t>(&ColumnData::nulls, [&](size_t batch) { return view_of(batch).nulls; });
      }
      if (is_text(column.type)) {
        if (!share_dictionary()) copy_texts();
      } else if (column.type == ColumnType::kBool) {
        copy<uint8_t>(&ColumnData::values, [&](size_t batch) { return view_of(batch).values; });
      } else {
        copy<uint64_t>(&ColumnData::values, [&](size_t batch) { return view_of(batch).values; });
      }
    }
    return std::move(hands_);
  }

 private:
  const ColumnView& view_of(size_t batch) const { return views_[batch].columns[column_]; }

  template <class T, class ArrayOf>
  void copy(Bytes ColumnData::* buffer, const ArrayOf& array_of) {
    std::vector<T*> ends;
    for (RecordBatch& hand : hands_) {
      Bytes& bytes = hand.columns[column_].*buffer;
      bytes.resize(hand.size * sizeof(T));
      ends.push_back(reinterpret_cast<T*>(bytes.data()));
    }
    T** const next = ends.data();
    const uint32_t* route = routes_.data();
    for (size_t batch = 0; batch < views_.size(); ++batch) {
      const auto* const from = static_cast<const T*>(array_of(batch));
      for (const T value : std::span(from, views_[batch].size)) {
        *next[*route++]++ = value;
      }
    }
  }

  bool share_dictionary() {
    size_t entries = 0;
    for (size_t batch = 0; batch < views_.size(); ++batch) {
      entries += view_of(batch).dictionary_size;
    }
    if (entries * kRowsPerSharedEntry > routes_.size()) return false;
    ColumnData shared{.type = ColumnType::kBytes};
    absl::flat_hash_map<std::string_view, uint32_t> known;
    std::vector<std::vector<uint32_t>> recoded(views_.size());
    for (size_t batch = 0; batch < views_.size(); ++batch) {
      for (uint32_t code = 0; code < view_of(batch).dictionary_size; ++code) {
        const auto [entry, is_new] = known.try_emplace(view_of(batch).entry(code), known.size());
        if (is_new) shared.append(entry->first);
        recoded[batch].push_back(entry->second);
      }
      if (known.size() * hands_.size() * kRowsPerSharedEntry > routes_.size()) return false;
    }
    std::vector<uint32_t> codes;
    copy<uint32_t>(&ColumnData::values, [&](size_t batch) {
      const auto* const own = static_cast<const uint32_t*>(view_of(batch).values);
      codes.resize(views_[batch].size);
      std::transform(own, own + codes.size(), codes.begin(),
                     [&](uint32_t code) { return recoded[batch][code]; });
      return codes.data();
    });
    for (RecordBatch& hand : hands_) {
      if (hand.size == 0) continue;
      hand.columns[column_].offsets = shared.offsets;
      hand.columns[column_].text = shared.text;
    }
    return true;
  }

  template <class Visit>
  void for_each_text(const Visit& visit) const {
    const uint32_t* route = routes_.data();
    for (size_t batch = 0; batch < views_.size(); ++batch) {
      const ColumnView view = view_of(batch);
      for (const uint32_t code :
           std::span(static_cast<const uint32_t*>(view.values), views_[batch].size)) {
        visit(*route++, view.entry(code));
      }
    }
  }

  // Each row gets an entry of its own.
  void copy_texts() {
    struct Target {
      uint64_t bytes = 0;
      char* text = nullptr;
      uint32_t* offset = nullptr;
    };
    std::vector<Target> targets(hands_.size());
    for_each_text(
        [&](uint32_t hand, std::string_view text) { targets[hand].bytes += text.size(); });
    for (size_t i = 0; i < hands_.size(); ++i) {
      if (hands_[i].size == 0) continue;
      if (targets[i].bytes > UINT32_MAX) {
        throw Error(ErrorCode::kLimitExceeded, "one column of a batch holds over 4 GiB of text");
      }
      ColumnData& column = hands_[i].columns[column_];
      column.text.resize(targets[i].bytes);
      column.offsets.resize(hands_[i].size + 1);
      column.values.resize(hands_[i].size * sizeof(uint32_t));
      std::iota(reinterpret_cast<uint32_t*>(column.values.data()),
                reinterpret_cast<uint32_t*>(column.values.data()) + hands_[i].size, 0);
      targets[i] = {0, column.text.data(), column.offsets.data()};
    }
    for_each_text([&](uint32_t hand, std::string_view text) {
      Target& target = targets[hand];
      text.copy(target.text + target.bytes, text.size());
      *++target.offset = target.bytes += text.size();
    });
  }

  const Schema& schema_;
  std::span<const uint32_t> routes_;
  std::vector<RecordBatch> hands_;
  std::vector<ColumnBatch> views_;
  ColumnIndex column_ = 0;
};

}  // namespace

std::vector<RecordBatch> scatter(const Schema& schema, std::span<const RecordBatch> batches,
                                 std::span<const uint32_t> routes, size_t hands) {
  return Scatterer(schema, batches, routes, hands).run();
}

}  // namespace chunkwise::rows
