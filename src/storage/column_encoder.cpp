#include "storage/column_encoder.h"

#include <absl/container/flat_hash_map.h>
#include <zstd.h>

#include <algorithm>
#include <cmath>
#include <memory>
#include <numeric>

#include "base/checksum.h"
#include "base/decimal_word.h"
#include "base/error.h"
#include "base/probe.h"
#include "storage/packed_array.h"

namespace chunkwise {
namespace {

constexpr size_t kMaxBoundBytes = 64;
// After this many records, text that has hardly repeated is taken to be unique. Wide text gets a
// shorter trial, as hashing it is costly and compression finds its repeats anyway.
constexpr size_t kTrialRecords = 1024;
constexpr size_t kWideTrialRecords = 128;
// Shorter entries, such as names, are mostly read by every scan that asks for them: keep in place.
constexpr size_t kWideEntryBytes = 48;
constexpr size_t kLeastCompressedBytes = 4096;
constexpr int kCompressionLevel = 1;

bool is_none(const ColumnView& view, size_t row) {
  return view.nulls != nullptr && view.nulls[row] != 0;
}

Key bound(const Column& column, const Field& field) {
  Key key;
  append_key_field(key.bytes, column, field);
  return key;
}

// The values with each None's replaced by a real one, so that it widens neither packing nor bounds.
template <class T>
std::span<const T> fill_nones(const ColumnView& view, size_t records, std::vector<T>& copy) {
  const std::span values(static_cast<const T*>(view.values), records);
  if (view.nulls == nullptr) return values;
  const size_t first = std::find(view.nulls, view.nulls + records, 0) - view.nulls;
  const T filler = first < records ? values[first] : T{};
  copy.resize(records);
  for (size_t row = 0; row < records; ++row) {
    copy[row] = view.nulls[row] != 0 ? filler : values[row];
  }
  return copy;
}

// T is the type of the values, Stored the integer type with their bits and Value their Field's.
template <class T, class Stored, class Value = T>
void encode_numbers(Bytes& out, ColumnBlock& block, const Column& column, const ColumnView& view,
                    size_t records) {
  std::vector<T> copy;
  const std::span<const T> values = fill_nones(view, records, copy);
  if constexpr (std::is_floating_point_v<T>) {
    std::vector<Stored> bits(records);
    std::memcpy(bits.data(), values.data(), values.size_bytes());
    block.values = pack<Stored>(out, bits);
    if (std::ranges::count_if(values, [](T value) { return std::isnan(value); }) > 0) return;
  } else {
    block.values = pack<Stored>(out, values);
  }
  const auto [least, greatest] = extremes_of(values);
  block.low = bound(column, static_cast<Value>(least));
  block.high = bound(column, static_cast<Value>(greatest));
}

struct TextHash {
  size_t operator()(std::string_view text) const { return checksum(text); }
};

struct Dictionary {
  std::vector<std::string_view> entries;
  std::vector<uint32_t> codes;
  bool sorted = false;

  void sort() {
    std::vector<uint32_t> order(entries.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::sort(order, {}, [&](uint32_t code) { return entries[code]; });
    std::vector<uint32_t> ranks(order.size());
    std::vector<std::string_view> in_order(order.size());
    for (uint32_t rank = 0; rank < order.size(); ++rank) {
      ranks[order[rank]] = rank;
      in_order[rank] = entries[order[rank]];
    }
    for (uint32_t& code : codes) {
      code = ranks[code];
    }
    entries = std::move(in_order);
    sorted = true;
  }
};

// Sorted and without repeats, unless the text turns out to be nearly unique.
Dictionary build_dictionary(const ColumnView& view, size_t records) {
  constexpr uint32_t kUnseen = UINT32_MAX;
  Dictionary dictionary{.codes = std::vector<uint32_t>(records)};
  std::vector<uint32_t> recoded(view.dictionary_size, kUnseen);
  absl::flat_hash_map<std::string_view, uint32_t, TextHash> known;
  const bool wide = view.offsets[view.dictionary_size] >= view.dictionary_size * kWideEntryBytes;
  const size_t trial = wide ? kWideTrialRecords : kTrialRecords;
  bool repeats = true;
  for (size_t row = 0; row < records; ++row) {
    if (row == trial && known.size() > trial * 9 / 10) repeats = false;
    if (is_none(view, row)) continue;
    const uint32_t given = static_cast<const uint32_t*>(view.values)[row];
    if (recoded[given] == kUnseen) {
      const auto next = static_cast<uint32_t>(dictionary.entries.size());
      recoded[given] = repeats ? known.try_emplace(view.entry(given), next).first->second : next;
      if (recoded[given] == next) dictionary.entries.push_back(view.entry(given));
    }
    dictionary.codes[row] = recoded[given];
  }
  if (dictionary.entries.empty()) dictionary.entries.emplace_back("0");  // Also a decimal.
  if (repeats) dictionary.sort();
  return dictionary;
}

void set_text_bounds(ColumnBlock& block, const Column& column, const Dictionary& dictionary) {
  if (column.type == ColumnType::kDecimal) return;  // Its text is not in the order of its values.
  const auto [least, greatest] = std::ranges::minmax(dictionary.entries);
  block.low = bound(column, least.substr(0, kMaxBoundBytes));
  if (greatest.size() <= kMaxBoundBytes) block.high = bound(column, greatest);
}

// Empty if that would save little.
Bytes compress_text(std::string_view text) {
  thread_local const std::unique_ptr<ZSTD_CCtx, size_t (*)(ZSTD_CCtx*)> context(ZSTD_createCCtx(),
                                                                                ZSTD_freeCCtx);
  const size_t room = text.size() * 3 / 4;
  // NOLINTNEXTLINE(modernize-avoid-c-arrays): most of it is never touched, so it is not zeroed.
  const auto out = std::make_unique_for_overwrite<char[]>(room);
  const size_t size = ZSTD_compressCCtx(context.get(), out.get(), room, text.data(), text.size(),
                                        kCompressionLevel);
  return {out.get(), ZSTD_isError(size) != 0 ? 0 : size};
}

// Unique text is usually in a row already, and is then not copied to `buffer`.
std::string_view join(std::span<const std::string_view> entries, Bytes& buffer) {
  const auto apart = [](std::string_view a, std::string_view b) { return a.end() != b.begin(); };
  if (std::ranges::adjacent_find(entries, apart) == entries.end()) {
    return {entries.front().begin(), entries.back().end()};
  }
  for (const std::string_view entry : entries) {
    buffer += entry;
  }
  return buffer;
}

void append_dictionary(Bytes& out, ColumnBlock& block, const Dictionary& dictionary,
                       bool compress) {
  std::vector<uint32_t> offsets = {0};
  offsets.reserve(dictionary.entries.size() + 1);
  for (const std::string_view entry : dictionary.entries) {
    offsets.push_back(offsets.back() + static_cast<uint32_t>(entry.size()));
  }
  out.append(reinterpret_cast<const char*>(offsets.data()), offsets.size() * sizeof(uint32_t));
  out.resize(padded(out.size()));
  block.dictionary_size = static_cast<uint32_t>(dictionary.entries.size());
  block.text_bytes = offsets.back();
  block.sorted_dictionary = dictionary.sorted;

  Bytes joined;
  const std::string_view text = join(dictionary.entries, joined);
  Bytes compressed;
  if (compress && text.size() >= kLeastCompressedBytes &&
      text.size() >= block.dictionary_size * kWideEntryBytes) {
    compressed = compress_text(text);
  }
  block.compressed_bytes = static_cast<uint32_t>(compressed.size());
  out += compressed.empty() ? text : compressed;
  out.resize(padded(out.size()));
}

// False, with nothing written, unless every field is short and its text can be written again.
bool encode_decimal_words(Bytes& out, ColumnBlock& block, const ColumnView& view, size_t records) {
  std::vector<int64_t> parsed(records, decimal_word(0, 0));
  for (size_t row = 0; row < records; ++row) {
    if (is_none(view, row)) continue;
    parsed[row] = parse_plain_decimal(view.entry(static_cast<const uint32_t*>(view.values)[row]));
    if (parsed[row] == 0) return false;
  }
  std::vector<int64_t> copy;
  const std::span<const int64_t> filled =
      fill_nones<int64_t>({parsed.data(), view.nulls}, records, copy);
  std::vector<int64_t> words(filled.begin(), filled.end());
  if (words[0] == 0) std::ranges::fill(words, decimal_word(0, 0));  // All are None.
  const auto scale = static_cast<uint8_t>(words[0]);
  if (std::ranges::all_of(words,
                          [&](int64_t word) { return static_cast<uint8_t>(word) == scale; })) {
    block.decimal_scale = scale;
    std::ranges::transform(words, words.begin(), coefficient_of);
  }
  block.values = pack<int64_t>(out, words);
  return true;
}

struct Liberties {
  bool compress = false;
  bool decimal_words = false;
};

ColumnBlock encode(Bytes& out, const Column& column, const ColumnView& view, size_t records,
                   Liberties may) {
  CW_CHECK(records > 0);
  ColumnBlock block{.offset = out.size()};
  Dictionary dictionary;
  if (column.type == ColumnType::kDecimal && may.decimal_words &&
      encode_decimal_words(out, block, view, records)) {
    CW_PROBE("storage.decimal_words");
  } else if (is_text(column.type)) {
    dictionary = build_dictionary(view, records);
    block.values = pack<uint32_t>(out, dictionary.codes);
    set_text_bounds(block, column, dictionary);
  } else if (column.type == ColumnType::kBool) {
    encode_numbers<uint8_t, uint8_t, bool>(out, block, column, view, records);
  } else if (column.type == ColumnType::kFloat) {
    encode_numbers<double, int64_t>(out, block, column, view, records);
  } else {
    encode_numbers<int64_t, int64_t>(out, block, column, view, records);
  }
  if (column.nullable) {
    block.nulls = pack(out, std::span(view.nulls, records));
    block.all_none = block.nulls.width == 0 && block.nulls.base != 0;
  }
  if (!dictionary.entries.empty()) append_dictionary(out, block, dictionary, may.compress);
  block.size = out.size() - block.offset;
  block.checksum = checksum(std::string_view(out).substr(block.offset));
  return block;
}

}  // namespace

ColumnBlock encode_column(Bytes& out, const Column& column, const ColumnView& view, size_t records,
                          bool compress) {
  return encode(out, column, view, records, {.compress = compress, .decimal_words = true});
}

ColumnBlock encode_key_column(Bytes& out, const Column& column, const ColumnView& view,
                              size_t records) {
  return encode(out, column, view, records, {});
}

}  // namespace chunkwise
