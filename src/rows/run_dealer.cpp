#include "rows/run_dealer.h"

#include <algorithm>
#include <array>
#include <bit>
#include <map>
#include <numeric>
#include <queue>
#include <ranges>

#include "base/error.h"
#include "base/leading_hash.h"
#include "base/probe.h"
#include "base/row_reader.h"
#include "base/size_cap.h"
#include "base/vector_clones.h"
#include "rows/deal.h"
#include "rows/route.h"

namespace chunkwise::rows {
namespace {

constexpr uint64_t kSignBit = uint64_t{1} << 63;
constexpr SizeCap kLeastRows{1024};
// A batch costs its nodes as much as a hundred of its rows, so smaller buckets are joined.
constexpr SizeCap kRowsWorthHalving{1024};
constexpr uint64_t kMostBuckets = 256;
constexpr uint64_t kLeastBuckets = 4;
constexpr uint64_t kLeastRowsPerBucket = 16;
constexpr uint64_t kRowsPerLastBucket = 256;
constexpr uint64_t kRowsToChoose = 16 << 10;
// These are unpacked.
constexpr uint64_t kFullBucketBytes = 768 << 10;
constexpr uint64_t kBytesToChoose = 1 << 20;
constexpr size_t kMostRowBytes = 4096;
constexpr size_t kSampledPerBucket = 8;
// Rows are nearly in order unless a sample falls at least this often.
constexpr size_t kSampledPerFall = 16;

// The first bytes of a key, after those that all of a sample share.
using Head = unsigned __int128;
constexpr int kWordBits = 64;

Head head_of(int64_t word) {
  return Head{static_cast<uint64_t>(word) ^ kSignBit} << kWordBits;
}

Head head_of(std::string_view text) {
  Head head = 0;
  for (size_t i = 0; i < sizeof head; ++i) {
    head = head << 8 | (i < text.size() ? static_cast<uint8_t>(text[i]) : 0);
  }
  return head;
}

struct Heads {
  std::optional<std::string_view> stem;  // For texts.
  std::vector<Head> heads;

  // The least key with that head.
  Key key_of(const Column& column, Head head) const {
    Key key;
    if (!stem) {
      append_key_field(key.bytes, {}, static_cast<int64_t>(uint64_t(head >> kWordBits) ^ kSignBit));
      return key;
    }
    Bytes text(*stem);
    for (; head != 0; head <<= 8) {
      text += static_cast<char>(head >> (8 * sizeof head - 8));
    }
    append_key_field(key.bytes, column, std::string_view(text));
    return key;
  }
};

Heads sample_heads(const Column& column, const ColumnView& leading, size_t rows, size_t count) {
  Heads sample;
  std::vector<std::string_view> texts;
  for (size_t i = 0; i < count; ++i) {
    const Field field = leading.field(column.type, i * rows / count);
    if (const auto* const word = std::get_if<int64_t>(&field)) {
      sample.heads.push_back(head_of(column.is_hashed ? leading_hash(*word) : *word));
    } else if (const auto text = std::get<std::string_view>(field); column.is_hashed) {
      sample.heads.push_back(head_of(leading_hash(text)));
    } else {
      const std::string_view stem = sample.stem.value_or(texts.emplace_back(text));
      sample.stem = {stem.begin(), std::ranges::mismatch(stem, text).in1};
    }
  }
  for (const std::string_view text : texts) {
    sample.heads.push_back(head_of(text.substr(sample.stem->size())));
  }
  return sample;
}

// Up to `count` - 1 cuts, with their depths. The largest stretch is always parted at its first bit
// that varies, so samples of the same keys give mostly the same cuts.
std::map<Head, int> part_by_bits(std::span<const Head> sorted, size_t count) {
  std::map<Head, int> cuts;
  using Stretch = std::span<const Head>;
  const auto is_smaller = [](Stretch a, Stretch b) { return a.size() < b.size(); };
  std::priority_queue<Stretch, std::vector<Stretch>, decltype(is_smaller)> open;
  for (open.push(sorted); !open.empty() && cuts.size() + 1 < count;) {
    const Stretch heads = open.top();
    open.pop();
    const Head varies = heads.front() ^ heads.back();
    if (varies == 0 || heads.size() < std::min<size_t>(kSampledPerBucket, sorted.size())) continue;
    const auto high = static_cast<uint64_t>(varies >> kWordBits);
    const int depth =
        high != 0 ? std::countl_zero(high) : kWordBits + std::countl_zero(uint64_t(varies));
    const Head cut = heads.back() & ~Head{0} << (2 * kWordBits - 1 - depth);
    cuts[cut] = depth;
    const auto middle = std::ranges::lower_bound(heads, cut);
    open.emplace(heads.begin(), middle);
    open.emplace(middle, heads.end());
  }
  return cuts;
}

CW_VECTOR_CLONES void take_high_bits(const int64_t* hashes, size_t count, int bits,
                                     uint32_t* __restrict buckets) {
  for (size_t i = 0; i < count; ++i) {
    buckets[i] = (static_cast<uint64_t>(hashes[i]) ^ kSignBit) >> (kWordBits - bits);
  }
}

size_t longest_row(const RecordBatch& rows) {
  size_t bytes = 0;
  for (const ColumnData& column : rows.columns) {
    uint32_t longest = 0;
    for (size_t i = 1; i < column.offsets.size(); ++i) {
      longest = std::max(longest, column.offsets[i] - column.offsets[i - 1]);
    }
    bytes += sizeof(uint64_t) + longest;
  }
  return bytes;
}

// Their dictionaries are joined as they are.
void append_all(ColumnData& column, const ColumnData& more) {
  const size_t known = column.values.size();
  column.values += more.values;
  column.nulls += more.nulls;
  if (!is_text(column.type)) return;
  const uint32_t entries = column.offsets.size() - 1;
  for (uint32_t& code : std::span(reinterpret_cast<uint32_t*>(column.values.data() + known),
                                  more.values.size() / sizeof(uint32_t))) {
    code += entries;
  }
  const uint32_t shift = column.offsets.back() - more.offsets.front();
  column.text.resize(column.offsets.back());
  column.text.append(more.text, more.offsets.front());
  column.offsets.insert(column.offsets.end(), more.offsets.begin() + 1, more.offsets.end());
  for (uint32_t& offset : std::span(column.offsets).subspan(entries + 1)) {
    offset += shift;
  }
}

bool are_enough(const RecordBatch& rows) {
  return rows.size >= kRowsToChoose || rows.byte_size() >= kBytesToChoose;
}

}  // namespace

void RunDealer::add(RecordBatch rows, bool are_last) {
  const bool can_join =
      !are_enough(rows) &&
      std::ranges::equal(waiting_.columns, rows.columns, {}, &ColumnData::type, &ColumnData::type);
  if (waiting_.size > 0 && !can_join) deal(/*are_last=*/false);
  wait(std::move(rows));
  if (packer_ || are_enough(waiting_)) deal(are_last);
}

void RunDealer::wait(RecordBatch rows) {
  if (waiting_.size == 0) {
    waiting_ = std::move(rows);
    return;
  }
  for (size_t i = 0; i < rows.columns.size(); ++i) {
    append_all(waiting_.columns[i], rows.columns[i]);
  }
  waiting_.size += rows.size;
}

void RunDealer::deal(bool are_last) {
  const RecordBatch rows = std::exchange(waiting_, {});
  if (longest_row(rows) > kMostRowBytes || (!packer_ && !choose_buckets(rows, are_last))) {
    std::ranges::move(pack_in_order(schema_, rows, /*is_sorted=*/false),
                      std::back_inserter(batches_));
    return;
  }
  CW_PROBE("rows were dealt by their writer");
  if (!packer_) packer_.emplace(schema_, cuts_.size() + 1);
  const ColumnBatch view = packed::view_to_pack(schema_, rows);
  find_buckets(view);
  packer_->deal(view, buckets_, [this] { take_full_buckets(); });
}

void RunDealer::take_full_buckets() {
  const auto buckets = std::views::iota(size_t{0}, cuts_.size() + 1);
  const auto is_used = [&](size_t bucket) { return packer_->rows_in(bucket) > 0; };
  has_few_keys_ = std::ranges::count_if(buckets, is_used) <= int{kMostBuckets / 2};
  for (const size_t bucket : buckets) {
    if (packer_->bytes_in(bucket) >= kFullBucketBytes) take(bucket, bucket);
  }
}

bool RunDealer::choose_buckets(const RecordBatch& rows, bool are_last) {
  if (schema_.key.empty() || rows.size < kLeastRows ||
      !can_be_hashed(schema_.columns[schema_.key[0]].type)) {
    return false;
  }
  const uint64_t wanted = rows.size / (are_last ? kRowsPerLastBucket : kLeastRowsPerBucket);
  const uint64_t count = std::bit_floor(std::clamp(wanted, kLeastBuckets, kMostBuckets));
  const Column& column = schema_.columns[schema_.key[0]];
  const size_t sampled = column.is_hashed ? kMostBuckets : count * kSampledPerBucket;
  Heads sample = sample_heads(column, rows.columns[schema_.key[0]].view(), rows.size,
                              std::min(rows.size, sampled));
  std::vector<Head>& heads = sample.heads;
  const size_t falls = std::transform_reduce(heads.begin() + 1, heads.end(), heads.begin(),
                                             size_t{0}, std::plus(), std::less());
  // Such runs mostly stay where they are.
  if (falls * kSampledPerFall < heads.size()) return false;
  cuts_.clear();
  depths_.clear();
  if (column.is_hashed) {
    for (uint64_t part = 1; part < count; ++part) {
      cuts_.push_back(hash_cut(part, count));
      depths_.push_back(-std::countr_zero(part));
    }
    return true;
  }
  std::ranges::sort(heads);
  for (const auto& [head, depth] : part_by_bits(heads, count)) {
    cuts_.push_back(sample.key_of(column, head));
    depths_.push_back(depth);
  }
  return !cuts_.empty();
}

void RunDealer::find_buckets(const ColumnBatch& rows) {
  packed::renew(buckets_, rows.size);
  if (!schema_.is_hashed()) return route(schema_, rows, cuts_, buckets_);
  const ColumnIndex leading = schema_.key[0];
  packed::renew(hashes_, rows.size);
  find_leading_hashes(schema_.columns[leading].type, rows.columns[leading], hashes_);
  take_high_bits(hashes_.data(), rows.size, std::bit_width(cuts_.size()), buckets_.data());
}

void RunDealer::finish(std::vector<PackedRows>& batches) {
  if (waiting_.size > 0) deal(/*are_last=*/true);
  if (packer_) take(0, cuts_.size());
  packer_.reset();
  std::ranges::move(std::exchange(batches_, {}), std::back_inserter(batches));
}

void RunDealer::take(size_t first, size_t last) {
  uint64_t rows = 0;
  uint64_t bytes = 0;
  for (size_t bucket = first; bucket <= last; ++bucket) {
    rows += packer_->rows_in(bucket);
    bytes += packer_->bytes_in(bucket);
  }
  if (rows == 0) return;
  if (first < last && (rows >= kRowsWorthHalving || bytes >= kFullBucketBytes)) {
    const size_t cut = std::min_element(&depths_[first], depths_.data() + last) - depths_.data();
    take(first, cut);
    return take(cut + 1, last);
  }
  PackedRows& batch = batches_.emplace_back(packer_->take(first, last + 1));
  if (first > 0) batch.within.begin = cuts_[first - 1];
  if (last < cuts_.size()) batch.within.end = cuts_[last];
  if (has_few_keys_ && first == last) narrow_to_one_key(batch);
}

// Nodes can then cut a hot key's rows by position, between its runs, without reading them.
void RunDealer::narrow_to_one_key(PackedRows& batch) {
  if (schema_.key.size() != 2 || schema_.columns[schema_.key[1]].type != ColumnType::kInt) return;
  packed::RowReader reader(schema_);
  reader.open(std::array{batch.view()});
  const auto unpacked = [&](ColumnIndex index) {
    ColumnData column;
    reader.read(index, column);
    return column;
  };
  const auto extremes = [&](const ColumnData& column) {
    return std::ranges::minmax(
        std::span(reinterpret_cast<const int64_t*>(column.values.data()), batch.size));
  };
  const ColumnData leading = unpacked(schema_.key[0]);
  const ColumnView texts = leading.view();
  const auto* const codes = static_cast<const uint32_t*>(texts.values);
  const auto is_other = [&](uint32_t code) {
    return code != codes[0] && texts.entry(code) != texts.entry(codes[0]);
  };
  if (is_text(leading.type) ? std::any_of(codes, codes + batch.size, is_other)
                            : extremes(leading).min != extremes(leading).max) {
    return;
  }
  const auto [least, greatest] = extremes(unpacked(schema_.key[1]));
  const auto key_at = [&](int64_t position) {
    return make_key(schema_, std::array{leading.view().field(leading.type, 0), Field(position)});
  };
  batch.within = {key_at(least), key_at(greatest).successor()};
  CW_PROBE("a bucket had one key");
}

}  // namespace chunkwise::rows
