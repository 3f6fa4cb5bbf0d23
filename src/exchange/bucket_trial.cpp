#include "exchange/bucket_trial.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <ctime>
#include <fstream>
#include <map>
#include <numeric>

#include "base/checksum.h"
#include "base/compression.h"
#include "base/error.h"
#include "base/packed_columns.h"
#include "io/image.h"
#include "rows/deal.h"
#include "rows/scatter.h"
#include "rows/sort.h"
#include "rows/text_index.h"
#include "storage/segment_writer.h"

namespace chunkwise::exchange {
namespace {

using Batches = std::vector<PackedRows>;

constexpr uint64_t kBucketBytes = 1 << 20;
constexpr uint64_t kHandBytes = 16 << 10;
constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;

double thread_nanoseconds() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return 1e9 * static_cast<double>(now.tv_sec) + static_cast<double>(now.tv_nsec);
}

uint64_t plain_bytes_of(std::span<const PackedRows> batches) {
  uint64_t bytes = 0;
  for (const PackedRows& rows : batches)
    bytes += rows.plain_bytes;
  return bytes;
}

// Blocks of 128 numbers, each with its own base and width in bits, or as differences if smaller.
uint64_t bytes_in_blocks(const packed::Numbers& numbers) {
  constexpr size_t kBlock = 128;
  constexpr size_t kHeadBytes = 6;
  std::vector<int64_t> all(numbers.count);
  numbers.read(all.data());
  const auto bits_for = [](std::span<const int64_t> values) {
    const auto [least, greatest] = std::ranges::minmax(values);
    return std::bit_width(static_cast<uint64_t>(greatest) - static_cast<uint64_t>(least));
  };
  uint64_t bytes = 0;
  for (size_t first = 0; first < all.size(); first += kBlock) {
    const auto block = std::span(all).subspan(first, std::min(kBlock, all.size() - first));
    std::vector<int64_t> steps(block.size());
    for (size_t i = 1; i < block.size(); ++i) {
      steps[i] = static_cast<int64_t>(static_cast<uint64_t>(block[i]) - block[i - 1]);
    }
    bytes += kHeadBytes + (std::min(bits_for(block), bits_for(steps)) * block.size() + 7) / 8;
  }
  return bytes;
}

class Trial {
 public:
  Trial(const Schema& schema, std::span<const PackedRows> batches)
      : schema_(schema), batches_(batches), buckets_(1 + plain_bytes_of(batches) / kBucketBytes) {}

  std::string run() {
    uint64_t rows = 0;
    for (const PackedRows& batch : batches_)
      rows += batch.size;
    for (const Batches& node : timed("range_to_3", [&] { return by_range(batches_, 3, true); })) {
      timed("range_3_to_parts", [&] { return by_range(node, 1 + buckets_ / 3, false); });
    }
    for (const Batches& part :
         timed("range_once", [&] { return by_range(batches_, buckets_, false); })) {
      sort(part);
    }
    uint64_t largest = 0;
    for (const Batches& bucket : timed("hash_once", [&] { return by_hash(batches_, buckets_); })) {
      largest = std::max(largest, plain_bytes_of(bucket));
      group(bucket);
    }
    for (const Batches& cell : timed("hash_to_32", [&] { return by_hash(batches_, 32); })) {
      weigh(cell);
    }
    std::string line = fmt::format(
        "rows={} columns={} key={} buckets={} largest_mib={} disordered={}", rows,
        schema_.columns.size(), name_of(leading().type), buckets_, largest >> 20, disordered_);
    for (const auto& [name, total] : totals_) {
      line += fmt::format(" {}={:.1f}", name, total / static_cast<double>(rows));
    }
    return line;
  }

 private:
  const Column& leading() const { return schema_.columns[schema_.key[0]]; }

  template <class Work>
  std::invoke_result_t<Work> timed(const std::string& name, Work work) {
    const double before = thread_nanoseconds();
    auto result = work();
    totals_[name] += thread_nanoseconds() - before;
    return result;
  }

  template <class Deal>
  static std::vector<Batches> in_waves(std::span<const PackedRows> batches, size_t hands,
                                       Deal deal) {
    std::vector<Batches> piles(hands);
    while (!batches.empty()) {
      size_t count = 0;
      for (uint64_t bytes = 0;
           count < batches.size() && bytes < std::max(kBucketBytes, hands * kHandBytes);) {
        bytes += batches[count++].plain_bytes;
      }
      for (size_t i = 0; PackedRows & hand : deal(batches.first(count))) {
        if (hand.size > 0) piles[i].push_back(std::move(hand));
        ++i;
      }
      batches = batches.subspan(count);
    }
    return piles;
  }

  std::vector<Batches> by_range(std::span<const PackedRows> batches, size_t parts,
                                bool with_samples) {
    rows::Sample sample;
    for (const PackedRows& batch : batches) {
      rows::add_keys(sample, schema_, batch.unpack_sample(schema_), batch.plain_bytes);
    }
    const auto cuts =
        rows::choose_cuts(schema_, rows::thin(std::move(sample), 16 * parts + 128), parts, false);
    return in_waves(batches, cuts.size() + 1,
                    [&](auto wave) { return rows::deal(schema_, wave, cuts, with_samples); });
  }

  std::vector<Batches> by_hash(std::span<const PackedRows> batches, uint64_t hands) {
    std::vector<uint32_t> routes;
    std::vector<uint32_t> offsets;
    std::vector<uint32_t> by_code;
    const auto hand_of = [hands](uint64_t hash) { return (hash >> 32) * hands >> 32; };
    return in_waves(batches, hands, [&](std::span<const PackedRows> wave) {
      routes.clear();
      for (const PackedRows& batch : wave) {
        const packed::Column keys = packed::columns_of(schema_, batch)[schema_.key[0]];
        routes.resize(routes.size() + batch.size);
        uint32_t* const out = routes.data() + routes.size() - batch.size;
        if (!is_text(leading().type)) {
          keys.values.for_each(
              0, [=](size_t i, uint64_t key) { out[i] = hand_of(key * kMultiplier); });
          continue;
        }
        offsets.resize(keys.lengths.count + 1);
        keys.read_offsets(offsets.data() + 1);
        by_code.resize(keys.lengths.count);
        for (size_t code = 0; code < by_code.size(); ++code) {
          by_code[code] =
              hand_of(checksum(keys.text.substr(offsets[code], offsets[code + 1] - offsets[code])));
        }
        keys.values.for_each(0, [&](size_t i, uint64_t code) { out[i] = by_code[code]; });
      }
      return rows::scatter(schema_, wave, routes, hands, false);
    });
  }

  void sort(const Batches& part) {
    const rows::SortedRows sorted =
        timed("range_unpack_and_sort", [&] { return rows::sort(schema_, part); });
    const Bytes segment = timed("range_segment", [&] {
      SegmentWriter writer({.schema = schema_}, {.compress = false, .is_scratch = true});
      writer.add_distinct(sorted.rows.view(schema_), sorted.order);
      return writer.finish();
    });
    totals_["bytes_segment"] += static_cast<double>(segment.size());
    images_.push_back(timed("image_fresh", [&] { return make_shared_image(segment); }));
    timed("image_reused", [&] { return arena_.assign(segment).size(); });
  }

  // Fills `numbers_` with each row's group, in the order that the groups first come.
  size_t number_groups(const ColumnView& keys, size_t rows) {
    numbers_.resize(rows);
    if (is_text(leading().type)) {
      rows::TextIndex index;
      std::vector<uint32_t> by_code(keys.dictionary_size);
      for (uint32_t code = 0; code < by_code.size(); ++code)
        by_code[code] = index.insert(keys.entry(code));
      for (size_t row = 0; row < rows; ++row)
        numbers_[row] = by_code[static_cast<const uint32_t*>(keys.values)[row]];
      return index.texts().size();
    }
    const int bits = std::bit_width(rows) + 1;
    slots_.assign(size_t{1} << bits, 0);
    words_.resize(1);
    for (size_t row = 0; row < rows; ++row) {
      const uint64_t key = static_cast<const uint64_t*>(keys.values)[row];
      size_t slot = key * 0xff51afd7ed558ccd >> (64 - bits);
      while (slots_[slot] != 0 && words_[slots_[slot]] != key)
        slot = (slot + 1) & (slots_.size() - 1);
      if (slots_[slot] == 0) slots_[slot] = words_.size(), words_.push_back(key);
      numbers_[row] = slots_[slot] - 1;
    }
    return words_.size() - 1;
  }

  void group(const Batches& bucket) {
    timed("hash_unpack", [&] { return packed::unpack_into(rows_, schema_, bucket), 0; });
    const ColumnBatch view = rows_.view(schema_);
    const size_t groups = timed("hash_number_groups", [&] {
      return number_groups(view.columns[schema_.key[0]], view.size);
    });
    timed("hash_make_adjacent", [&] {
      starts_.assign(groups, 0);
      order_.resize(view.size);
      for (const uint32_t number : numbers_)
        ++starts_[number];
      std::exclusive_scan(starts_.begin(), starts_.end(), starts_.begin(), 0U);
      for (uint32_t row = 0; row < view.size; ++row)
        order_[starts_[numbers_[row]]++] = row;
      return 0;
    });
    const auto* const positions = static_cast<const int64_t*>(view.columns[schema_.key[1]].values);
    for (size_t i = 1; i < order_.size(); ++i) {
      const bool is_same = numbers_[order_[i - 1]] == numbers_[order_[i]];
      disordered_ += is_same && positions[order_[i - 1]] >= positions[order_[i]] ? 1 : 0;
    }
  }

  void weigh(const Batches& cell) {
    Bytes message;
    for (const PackedRows& hand : cell) {
      totals_["bytes_sent"] += static_cast<double>(hand.bytes.size());
      for (const packed::Column& column : packed::columns_of(schema_, hand)) {
        totals_["bytes_in_blocks"] +=
            static_cast<double>(bytes_in_blocks(column.nulls) + bytes_in_blocks(column.values) +
                                bytes_in_blocks(column.lengths) + column.text.size());
      }
      message += hand.bytes;
      if (message.size() < 256 << 10 && &hand != &cell.back()) continue;
      totals_["bytes_zstd"] += static_cast<double>(timed("zstd_both_ways", [&] {
        const Bytes frame = compress(message, 1);
        CW_CHECK(decompress(frame, message.size()).size() == message.size());
        return frame.size();
      }));
      message.clear();
    }
  }

  const Schema& schema_;
  std::span<const PackedRows> batches_;
  size_t buckets_;
  std::map<std::string, double> totals_;
  uint64_t disordered_ = 0;
  std::vector<ImagePtr> images_;
  // These are reused from bucket to bucket.
  RecordBatch rows_ = RecordBatch::with_all_columns(schema_);
  std::vector<uint32_t> slots_, numbers_, starts_, order_;
  std::vector<uint64_t> words_;
  Bytes arena_;
};

const char* trial_file() {
  return std::getenv("CHUNKWISE_BUCKET_TRIAL");  // NOLINT(concurrency-mt-unsafe)
}

}  // namespace

bool has_bucket_trial() {
  return trial_file() != nullptr;
}

void run_bucket_trial(const Schema& schema, std::span<const PackedRows> batches) {
  const ColumnType type = schema.columns[schema.key[0]].type;
  if (schema.key.size() != 2 || schema.columns[schema.key[1]].type != ColumnType::kInt ||
      !(is_text(type) || is_word(type)) || plain_bytes_of(batches) < 16 * kBucketBytes) {
    return;
  }
  std::ofstream(trial_file(), std::ios::app) << Trial(schema, batches).run() << '\n';
}

}  // namespace chunkwise::exchange
