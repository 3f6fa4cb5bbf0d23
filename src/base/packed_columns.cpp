// Entries are their count, their lengths, the number of words in the longest or else 0, and their
// text. Short texts, such as ids and the identities of tuples, differ in few of their bits. Each
// word of those is an array: whether its hex digits have been moved together, the first text's
// word, how many low bits of each byte may differ from it, and those bits of every text.
#include "base/packed_columns.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <numeric>
#include <utility>

#include "base/decimal_word.h"
#include "base/error.h"
#include "base/optimisation.h"
#include "base/vector_clones.h"

namespace chunkwise::packed {
namespace {

constexpr size_t kWord = sizeof(uint64_t);
constexpr size_t kShortTextBytes = 40;
constexpr size_t kShortTextWords = kShortTextBytes / kWord;
constexpr size_t kLeastShortTexts = 16;

uint64_t low_bytes(size_t count) {
  return count >= kWord ? UINT64_MAX : (uint64_t{1} << 8 * count) - 1;
}

// Each byte's bits up to its highest one.
uint64_t fill_bytes_down(uint64_t bits) {
  bits |= bits >> 1 & 0x7f7f7f7f7f7f7f7f;
  bits |= bits >> 2 & 0x3f3f3f3f3f3f3f3f;
  return bits | (bits >> 4 & 0x0f0f0f0f0f0f0f0f);
}

// Moves the bits under `mask`, which fill_bytes_down() gave, together or back to their bytes.
CW_VECTOR_CLONES void move_bits(uint64_t* words, size_t count, uint64_t mask, bool together) {
  std::array<uint64_t, kWord> fields{};
  std::array<uint64_t, kWord> shifts{};
  for (size_t byte = 0; byte < kWord; ++byte) {
    fields[byte] = mask & uint64_t{0xff} << 8 * byte;
    shifts[byte] = 8 * byte - std::popcount(mask & low_bytes(byte));
  }
  for (size_t i = 0; i < count; ++i) {
    uint64_t moved = 0;
    for (size_t byte = 0; byte < kWord; ++byte) {
      moved |= together ? (words[i] & fields[byte]) >> shifts[byte]
                        : words[i] << shifts[byte] & fields[byte];
    }
    words[i] = moved;
  }
}

// Swaps the letters a to f with the six bytes after 9, so that hex digits differ in only four bits.
CW_VECTOR_CLONES void swap_hex_letters(uint64_t* words, size_t count) {
  constexpr uint8_t kAfterNine = '9' + 1;
  constexpr uint8_t kDistance = 'a' - kAfterNine;
  auto* const bytes = reinterpret_cast<uint8_t*>(words);
  for (size_t i = 0; i < count * kWord; ++i) {
    const uint8_t byte = bytes[i];
    bytes[i] = byte + (uint8_t(byte - kAfterNine) < 6 ? kDistance : 0) -
               (uint8_t(byte - 'a') < 6 ? kDistance : 0);
  }
}

// The word of a text that starts `skipped` bytes in. Past the text's end it may have anything.
uint64_t word_of(const TextRef& text, size_t skipped) {
  if (text.is_inline()) return skipped == 0 ? text.low : text.high;
  const size_t begin = std::min<size_t>(skipped, text.size() - kWord);
  uint64_t word = 0;
  std::memcpy(&word, text.data() + begin, kWord);
  return word >> 8 * ((skipped - begin) % kWord);
}

// Leaves such words with the bits in which they differ from the first, and returns all of those.
// Past a text's end, it is taken to agree.
CW_VECTOR_CLONES uint64_t keep_differences(uint64_t* words, const uint32_t* lengths, size_t count,
                                           uint64_t skipped) {
  const uint64_t first = words[0];
  uint64_t all = 0;
  for (size_t i = 0; i < count; ++i) {
    const uint64_t rest = std::max<uint64_t>(lengths[i], skipped) - skipped;
    const uint64_t beyond = rest < kWord ? UINT64_MAX << 8 * (rest % kWord) : 0;
    all |= words[i] = (words[i] ^ first) & ~beyond;
  }
  return all;
}

// By the first few.
bool seem_hex(const uint64_t* words, const uint32_t* lengths, size_t skipped) {
  const auto bits = [&](bool swapped) {
    std::array<uint64_t, kLeastShortTexts> some{};
    std::copy_n(words, some.size(), some.begin());
    if (swapped) swap_hex_letters(some.data(), some.size());
    return std::popcount(
        fill_bytes_down(keep_differences(some.data(), lengths, some.size(), skipped)));
  };
  return bits(true) < bits(false);
}

template <class T>
T* extend(Bytes& bytes, size_t count) {
  const size_t size = bytes.size();
  bytes.resize(size + count * sizeof(T));
  return reinterpret_cast<T*>(bytes.data() + size);
}

// Each must be below `bound`, and is then moved by `shift`.
template <class T>
void read_narrow(Reader& in, T* __restrict out, size_t count, uint64_t bound, T shift = 0) {
  NumberBlock block;  // NOLINT(*-member-init)
  uint64_t signs = 0;
  for (size_t first = 0; first < count; first += kBlockNumbers) {
    const size_t size = std::min(kBlockNumbers, count - first);
    in.read_block(block.data(), size);
    for (size_t i = 0; i < size; ++i) {
      signs |= block[i] | (bound - 1 - block[i]);
      out[first + i] = static_cast<T>(block[i] + shift);
    }
  }
  require(signs >> 63 == 0);
}

void read_words(Reader& in, uint64_t* out, size_t count) {
  for (size_t first = 0; first < count; first += kBlockNumbers) {
    in.read_block(out + first, std::min(kBlockNumbers, count - first));
  }
}

// `offsets` are where the texts begin in `text`, and where the last ends.
void read_short_texts(Reader& in, size_t lanes, std::span<const uint32_t> offsets, Bytes& text) {
  const size_t count = offsets.size() - 1;
  require(lanes <= kShortTextWords && offsets.back() - offsets.front() <= count * lanes * kWord);
  Unset<uint64_t> words(count * lanes);
  for (size_t lane = 0; lane < lanes; ++lane) {
    const bool is_hex = in.read_varint() != 0;
    const uint64_t model = in.read_varint();
    const uint64_t mask = in.read_varint();
    uint64_t* const own = words.data() + lane * count;
    read_words(in, own, count);
    move_bits(own, count, mask, /*together=*/false);
    std::for_each_n(own, count, [model](uint64_t& word) { word ^= model; });
    if (is_hex) swap_hex_letters(own, count);
  }
  text.resize(offsets.back() + kShortTextBytes);
  char* const out = text.data();
  const uint64_t* const from = words.data();
  for (size_t i = 0; i < count; ++i) {
    char* const to = out + offsets[i];
    for (size_t lane = 0; lane < lanes; ++lane) {
      std::memcpy(to + lane * kWord, from + lane * count + i, kWord);
    }
  }
  text.resize(offsets.back());
}

void append_texts(ColumnData& column, Reader& in, size_t rows, size_t most_bytes) {
  const uint64_t count = in.read_varint();
  require(count <= rows);
  if (column.offsets.empty()) column.offsets.push_back(0);
  const auto first = static_cast<uint32_t>(column.offsets.size() - 1);
  read_narrow(in, extend<uint32_t>(column.values, rows), rows, count, first);
  column.offsets.resize(first + count + 1);
  const std::span<uint32_t> offsets = std::span(column.offsets).subspan(first);
  read_narrow(in, offsets.data() + 1, count, UINT32_MAX);
  uint64_t end = offsets[0];
  for (uint32_t& offset : offsets.subspan(1)) {
    offset = end += offset;
  }
  require(end <= UINT32_MAX && end - offsets[0] <= most_bytes);
  if (const uint64_t lanes = in.read_varint(); lanes > 0) {
    return read_short_texts(in, lanes, offsets, column.text);
  }
  column.text += in.take(end - offsets[0]);
}

void read_decimals(Reader& in, uint64_t* words, size_t count) {
  read_words(in, words, count);
  NumberBlock places;  // NOLINT(*-member-init)
  bool are_sound = true;
  for (size_t first = 0; first < count; first += kBlockNumbers) {
    const size_t size = std::min(kBlockNumbers, count - first);
    in.read_block(places.data(), size);
    for (size_t i = 0; uint64_t& word : std::span(words + first, size)) {
      word = decimal_word(static_cast<int64_t>(word), -static_cast<uint8_t>(places[i++]));
      are_sound &= word != 0;
    }
  }
  require(are_sound);
}

void append_decimal_texts(ColumnData& column, Reader& in, size_t rows) {
  Unset<uint64_t> words(rows);
  read_decimals(in, words.data(), rows);
  if (column.offsets.empty()) column.offsets.push_back(0);
  auto* const codes = extend<uint32_t>(column.values, rows);
  std::iota(codes, codes + rows, column.offsets.size() - 1);
  std::array<char, kMaxPlainDecimalBytes> text{};
  for (const uint64_t word : words) {
    column.text.append(text.data(), write_plain_decimal(static_cast<int64_t>(word), text.data()));
    column.offsets.push_back(column.text.size());
  }
  require(column.text.size() <= UINT32_MAX);
}

}  // namespace

Meaning meaning_of(ColumnType type) {
  if (type == ColumnType::kFloat) return Meaning::kFloat;
  const bool is_time = is_word(type) && type != ColumnType::kInt && type != ColumnType::kDate;
  return is_time ? Meaning::kTime : Meaning::kInt;
}

void Blocked::unpack(Unset<uint64_t>& words) const {
  uint64_t* out = renew(words, size());
  for (const std::string_view block : blocks) {
    Reader(block).read_block(std::exchange(out, out + kBlockNumbers), kBlockNumbers);
  }
  std::ranges::copy(rest, out);
}

char* BatchWriter::make_room(size_t more) {
  if (used_ + more > bytes_.size()) {
    // A vector with its own allocator would move them one by one.
    Unset<char> larger(std::max(used_ + more, 2 * used_));
    std::copy_n(bytes_.data(), used_, larger.data());
    bytes_ = std::move(larger);
  }
  return bytes_.data() + used_;
}

template <class T>
void BatchWriter::add_numbers(std::span<const T> numbers, Meaning meaning) {
  char* out = make_room((numbers.size() / kBlockNumbers + 1) * kMostBlockBytes);
  NumberBlock block;  // NOLINT(*-member-init)
  for (size_t first = 0; first < numbers.size(); first += kBlockNumbers) {
    const size_t size = std::min(kBlockNumbers, numbers.size() - first);
    std::copy_n(numbers.data() + first, size, block.data());
    out = write_block(out, block, size, meaning);
  }
  used_ = out - bytes_.data();
}

void BatchWriter::add_varint(uint64_t number) {
  const char* const end = write_varint(make_room(kMostVarintBytes), number);
  used_ = end - bytes_.data();
}

void BatchWriter::begin_column(ColumnType type, size_t rows, std::span<const uint8_t> nulls,
                               bool has_words) {
  begins_.push_back(used_);
  if (type == ColumnType::kDecimal) add_varint(has_words ? 1 : 0);
  head_.size = rows;
  head_.plain_bytes += rows * value_width(type) + nulls.size();
  add_numbers(nulls);
}

void BatchWriter::add_words(ColumnType type, std::span<const uint64_t> words,
                            std::span<const uint8_t> nulls) {
  begin_column(type, words.size(), nulls, /*has_words=*/true);
  add_numbers(words, meaning_of(type));
}

void BatchWriter::add_blocked(const Column& column, std::span<const Blocked> lanes) {
  const size_t rows = lanes.front().size();
  begin_column(column.type, rows, {}, /*has_words=*/true);
  if (column.nullable) head_.plain_bytes += rows;
  if (column.type == ColumnType::kDecimal) head_.plain_bytes += rows * sizeof(uint64_t);
  for (const Blocked& lane : lanes) {
    for (const std::string_view block : lane.blocks) {
      used_ += block.copy(make_room(block.size()), block.size());
    }
    add_numbers(lane.rest, &lane == &lanes.back() ? meaning_of(column.type) : Meaning::kInt);
  }
}

void BatchWriter::add_decimals(std::span<const uint64_t> words, std::span<const uint8_t> nulls) {
  begin_column(ColumnType::kDecimal, words.size(), nulls, /*has_words=*/true);
  head_.plain_bytes += words.size_bytes();
  std::ranges::transform(words, renew(words_, words.size()), coefficient_of);
  add_numbers<uint64_t>(words_);
  std::ranges::transform(words, words_.begin(), [](int64_t word) { return -exponent_of(word); });
  add_numbers<uint64_t>(words_);
}

void BatchWriter::add_texts(ColumnType type, std::span<const TextRef> texts,
                            std::span<const uint8_t> nulls, bool grouped) {
  begin_column(type, texts.size(), nulls, /*has_words=*/false);
  grouped || !is_for_sending ? dictionary_.build(texts, grouped) : build_for_sending(texts);
  add_dictionary();
}

void BatchWriter::add_numbered(ColumnType type, std::span<const TextRef> texts,
                               std::span<const uint64_t> numbers, std::span<const uint8_t> nulls) {
  begin_column(type, numbers.size(), nulls, /*has_words=*/false);
  dictionary_.build_of_some(texts, numbers);
  add_dictionary();
}

void BatchWriter::add_dictionary() {
  add_codes(dictionary_.codes, dictionary_.lengths, dictionary_.text_bytes);
  if (add_short_texts()) return;
  add_varint(0);
  dictionary_.copy_texts(make_room(dictionary_.text_bytes + sizeof(TextRef)));
  used_ += dictionary_.text_bytes;
}

void BatchWriter::build_for_sending(std::span<const TextRef> texts) {
  constexpr uint8_t kBatchesBetweenTrials = 7;
  untried_.resize(std::max(untried_.size(), begins_.size()));
  uint8_t& untried = untried_[begins_.size() - 1];
  if (untried > 0) {
    --untried;
    dictionary_.build(texts, /*grouped=*/true);
    if (dictionary_.text_bytes <= kShortTextBytes * texts.size()) return;
  }
  dictionary_.build(texts);
  const std::span<const uint32_t> codes = dictionary_.codes;
  const size_t entries = dictionary_.entries.size();
  const size_t groups = std::transform_reduce(codes.begin() + 1, codes.end(), codes.begin(), 1U,
                                              std::plus(), std::not_equal_to());
  if (groups == entries) untried = kBatchesBetweenTrials;
  // If only neighbours share entries, a code takes one bit. That may save more than repeats cost.
  const size_t entry_bits = 4 + 4 * dictionary_.text_bytes / entries;
  if (groups > entries && std::ranges::max(dictionary_.lengths) <= kShortTextBytes &&
      (groups - entries) * entry_bits + codes.size() < codes.size() * std::bit_width(entries)) {
    dictionary_.build(texts, /*grouped=*/true);
  }
}

void BatchWriter::add_coded(ColumnType type, const ColumnView& column, size_t rows) {
  begin_column(type, rows, {column.nulls, column.nulls != nullptr ? rows : 0}, /*has_words=*/false);
  const std::span offsets(column.offsets, column.dictionary_size + 1);
  std::ranges::transform(offsets.subspan(1), offsets,
                         renew(dictionary_.lengths, column.dictionary_size), std::minus());
  const std::string_view text(column.text + offsets.front(), column.text + offsets.back());
  add_codes({static_cast<const uint32_t*>(column.values), rows}, dictionary_.lengths, text.size());
  add_varint(0);
  std::ranges::copy(text, make_room(text.size()));
  used_ += text.size();
}

void BatchWriter::add_codes(std::span<const uint32_t> codes, std::span<const uint32_t> lengths,
                            uint64_t text_bytes) {
  add_varint(lengths.size());
  add_numbers(codes);
  add_numbers(lengths);
  head_.plain_bytes += (lengths.size() + 1) * sizeof(uint32_t) + text_bytes;
  head_.row_text_bytes += text_bytes / lengths.size();
}

bool BatchWriter::add_short_texts() {
  const std::span<const TextRef> entries = dictionary_.entries;
  const uint32_t* const lengths = dictionary_.lengths.data();
  const size_t count = entries.size();
  if (count < kLeastShortTexts || !is_for_sending) return false;
  const size_t longest =
      std::reduce(lengths, lengths + count, 0U, [](auto a, auto b) { return std::max(a, b); });
  const size_t lanes = (longest + kWord - 1) / kWord;
  if (lanes == 0 || lanes > kShortTextWords) return false;
  renew(words_, count * lanes);
  struct Lane {
    bool is_hex;
    uint64_t model;
    uint64_t mask;
  };
  std::array<Lane, kShortTextWords> heads{};
  size_t bits = 0;
  for (size_t lane = 0; lane < lanes; ++lane) {
    auto& [is_hex, model, mask] = heads[lane];
    uint64_t* __restrict const words = words_.data() + lane * count;
    const size_t skipped = lane * kWord;
    for (size_t i = 0; i < count; ++i) {
      words[i] = word_of(entries[i], skipped);
    }
    is_hex = seem_hex(words, lengths, skipped) && CW_OPTIMISE("hex_digits_in_four_bits");
    if (is_hex) swap_hex_letters(words, count);
    model = words[0];
    mask = fill_bytes_down(keep_differences(words, lengths, count, skipped));
    bits += std::popcount(mask);
    // It must save a quarter.
    if (bits * count > dictionary_.text_bytes * 6) return false;
  }
  if (!CW_OPTIMISE("short_texts_in_bits")) return false;
  add_varint(lanes);
  for (size_t lane = 0; lane < lanes; ++lane) {
    uint64_t* const words = words_.data() + lane * count;
    add_varint(heads[lane].is_hex ? 1 : 0);
    add_varint(heads[lane].model);
    add_varint(heads[lane].mask);
    move_bits(words, count, heads[lane].mask, /*together=*/true);
    add_numbers<uint64_t>({words, count});
  }
  return true;
}

PackedRows BatchWriter::finish() {
  PackedRows batch{std::exchange(head_, {})};
  Bytes& out = batch.bytes;
  out.reserve(used_ + begins_.size() * kMostVarintBytes + kSlack);
  begins_.push_back(std::exchange(used_, 0));
  for (size_t i = 0; i + 1 < begins_.size(); ++i) {
    const size_t size = begins_[i + 1] - begins_[i];
    std::array<char, kMostVarintBytes> head{};
    out.append(head.data(), write_varint(head.data(), size));
    out.append(bytes_.data() + begins_[i], size);
  }
  out.append(kSlack, '\0');
  begins_.clear();
  return batch;
}

void append_column(ColumnData& column, std::string_view bytes, size_t rows,
                   size_t most_text_bytes) {
  Reader in(bytes);
  const bool has_decimal_words = column.type == ColumnType::kDecimal && in.read_varint() != 0;
  if (column.nullable) read_narrow(in, extend<uint8_t>(column.nulls, rows), rows, 2);
  if (has_decimal_words) {
    append_decimal_texts(column, in, rows);
  } else if (is_text(column.type)) {
    append_texts(column, in, rows, most_text_bytes);
  } else if (column.type == ColumnType::kBool) {
    read_narrow(in, extend<uint8_t>(column.values, rows), rows, 2);
  } else {
    read_words(in, extend<uint64_t>(column.values, rows), rows);
  }
  require(in.is_at_end());
}

std::string_view bytes_of_column(const PackedView& batch, ColumnIndex index) {
  require(batch.bytes.size() >= kSlack);
  Reader in(batch.bytes.substr(0, batch.bytes.size() - kSlack));
  for (; index > 0; --index) {
    in.take(in.read_varint());
  }
  return in.take(in.read_varint());
}

bool has_decimal_words(const Schema& schema, ColumnIndex index,
                       std::span<const PackedView> batches) {
  const auto has_words = [&](const PackedView& batch) {
    return batch.size == 0 || Reader(bytes_of_column(batch, index)).read_varint() != 0;
  };
  return schema.columns[index].type == ColumnType::kDecimal &&
         std::ranges::all_of(batches, has_words);
}

void unpack_decimals(ColumnData& column, const Schema& schema, ColumnIndex index,
                     std::span<const PackedView> batches) {
  column.clear();
  column.index = index;
  column.type = ColumnType::kInt;
  column.nullable = schema.columns[index].nullable;
  for (const PackedView& batch : batches) {
    if (batch.size == 0) continue;
    Reader in(bytes_of_column(batch, index));
    in.read_varint();
    if (column.nullable) read_narrow(in, extend<uint8_t>(column.nulls, batch.size), batch.size, 2);
    read_decimals(in, extend<uint64_t>(column.values, batch.size), batch.size);
    require(in.is_at_end());
  }
}

}  // namespace chunkwise::packed
