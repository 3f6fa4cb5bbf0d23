// Entries are their count, their lengths, the number of words in the longest or else 0, and their
// text. Short texts, such as ids and the identities of tuples, differ in few of their bits. Each
// word of those is an array: the first text's word, how many low bits of each byte may differ from
// it, and those bits of every text.
#include "base/packed_columns.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <numeric>

#include "base/choose.h"
#include "base/error.h"
#include "base/optimisation.h"
#include "base/vector_clones.h"

namespace chunkwise::packed {
namespace {

constexpr size_t kWord = sizeof(uint64_t);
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
  std::array<uint64_t, kShortTextWords> model{};
  for (size_t lane = 0; lane < lanes; ++lane) {
    model[lane] = in.read_varint();
    const uint64_t mask = in.read_varint();
    read_words(in, words.data() + lane * count, count);
    move_bits(words.data() + lane * count, count, mask, /*together=*/false);
  }
  text.resize(offsets.back() + kShortTextBytes);
  char* const out = text.data();
  for (size_t i = 0; i < count; ++i) {
    char* const to = out + offsets[i];
    for (size_t lane = 0; lane < lanes; ++lane) {
      const uint64_t word = words[lane * count + i] ^ model[lane];
      std::memcpy(to + lane * kWord, &word, kWord);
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

}  // namespace

void EntryPicker::pick(const ColumnView& column, std::span<const uint32_t> rows) {
  if (numbers_.size() < column.dictionary_size) numbers_.resize(column.dictionary_size, 0);
  codes.resize(rows.size());
  lengths.resize(rows.size());
  uint32_t* __restrict const old_codes = lengths.data();
  for (size_t i = 0; i < rows.size(); ++i) {
    old_codes[i] = static_cast<const uint32_t*>(column.values)[rows[i]];
  }
  // It has no branch on the codes, which would be mispredicted. Nor does it store where a load has
  // just said, which later loads might wait for.
  const uint64_t first = next_;
  uint32_t count = 0;
  for (size_t i = 0; i < rows.size(); ++i) {
    uint64_t& number = numbers_[old_codes[i]];
    const uint32_t is_new = number < first ? 1 : 0;
    codes[i] = choose(is_new, count, static_cast<uint32_t>(number - first));
    number = first + codes[i];
    count += is_new;
  }
  entries.resize(count);
  for (size_t i = 0; i < rows.size(); ++i) {
    entries[codes[i]] = old_codes[i];
  }
  next_ += count;
  lengths.resize(count);
  uint64_t bytes = 0;
  for (size_t i = 0; i < count; ++i) {
    bytes += lengths[i] = column.offsets[entries[i] + 1] - column.offsets[entries[i]];
  }
  text_bytes = bytes;
}

void EntryPicker::copy_texts(const ColumnView& column, char* out) const {
  const ColumnView from = column;
  for (const uint32_t code : std::span(entries)) {
    const std::string_view text = from.entry(code);
    // A copy of a fixed size needs no call.
    if (text.size() <= kShortTextBytes &&
        from.offsets[from.dictionary_size] - from.offsets[code] >= kShortTextBytes) {
      std::memcpy(out, text.data(), kShortTextBytes);
    } else {
      std::ranges::copy(text, out);
    }
    out += text.size();
  }
}

char* ColumnWriter::grow(size_t more) {
  const size_t size = bytes.size();
  if (size + more > bytes.capacity()) {
    // A vector with its own allocator would move them one by one.
    Unset<char> larger(std::max(size + more, 2 * size));
    std::ranges::copy(bytes, larger.begin());
    bytes = std::move(larger);
  }
  bytes.resize(size + more);
  return bytes.data() + size;
}

template <class Number>
void ColumnWriter::add_numbers(size_t count, Meaning meaning, const Number& number_at) {
  char* out = grow((count / kBlockNumbers + 1) * kMostBlockBytes);
  NumberBlock block;  // NOLINT(*-member-init)
  for (size_t first = 0; first < count; first += kBlockNumbers) {
    const size_t size = std::min(kBlockNumbers, count - first);
    for (size_t i = 0; i < size; ++i) {
      block[i] = number_at(first + i);
    }
    out = write_block(out, block, size, meaning);
  }
  bytes.resize(out - bytes.data());
}

void ColumnWriter::add_varint(uint64_t number) {
  const char* const end = write_varint(grow(kMostVarintBytes), number);
  bytes.resize(end - bytes.data());
}

ColumnWriter::Sizes ColumnWriter::add(const ColumnData& column, std::span<const uint32_t> rows) {
  const ColumnView view = column.view();
  const auto add_array = [&]<class T>(const T* array, Meaning meaning) {
    add_numbers(rows.size(), meaning, [array, rows](size_t i) { return array[rows[i]]; });
  };
  const uint64_t plain = rows.size() * (value_width(column.type) + (column.nullable ? 1 : 0));
  if (column.nullable) add_array(view.nulls, Meaning::kInt);
  if (is_text(column.type)) {
    picker_.pick(view, rows);
    return {plain + add_entries(view), picker_.text_bytes / picker_.entries.size()};
  }
  if (column.type == ColumnType::kBool) {
    add_array(static_cast<const uint8_t*>(view.values), Meaning::kInt);
  } else {
    const bool is_int = column.type == ColumnType::kInt || column.type == ColumnType::kDate;
    const Meaning other = column.type == ColumnType::kFloat ? Meaning::kFloat : Meaning::kTime;
    add_array(static_cast<const uint64_t*>(view.values), is_int ? Meaning::kInt : other);
  }
  return {plain};
}

uint64_t ColumnWriter::add_entries(const ColumnView& column) {
  add_varint(picker_.entries.size());
  for (const std::span<const uint32_t> array :
       {std::span(picker_.codes), std::span(picker_.lengths)}) {
    add_numbers(array.size(), Meaning::kInt, [array](size_t i) { return array[i]; });
  }
  if (!add_short_texts(column)) {
    add_varint(0);
    picker_.copy_texts(column, grow(picker_.text_bytes + kShortTextBytes));
    bytes.resize(bytes.size() - kShortTextBytes);
  }
  return (picker_.entries.size() + 1) * sizeof(uint32_t) + picker_.text_bytes;
}

bool ColumnWriter::add_short_texts(const ColumnView& column) {
  const std::span<const uint32_t> lengths = picker_.lengths;
  const size_t count = lengths.size();
  if (count < kLeastShortTexts || !is_for_sending) return false;
  const size_t lanes = (std::ranges::max(lengths) + kWord - 1) / kWord;
  if (lanes == 0 || lanes > kShortTextWords) return false;
  words_.resize(count * lanes);
  const uint32_t readable = column.offsets[column.dictionary_size];
  std::array<uint64_t, kShortTextWords> model{};
  std::array<uint64_t, kShortTextWords> masks{};
  size_t bits = 0;
  for (size_t lane = 0; lane < lanes; ++lane) {
    uint64_t* const words = words_.data() + lane * count;
    const size_t skipped = lane * kWord;
    // Past a text's end, it is taken to agree with `other`.
    const auto difference = [&](size_t i, uint64_t other) -> uint64_t {
      const size_t begin = column.offsets[picker_.entries[i]] + skipped;
      uint64_t word = 0;
      if (begin + kWord <= readable) [[likely]] {
        std::memcpy(&word, column.text + begin, kWord);
      } else if (begin < readable) {
        std::memcpy(&word, column.text + begin, readable - begin);
      }
      return (word ^ other) & low_bytes(std::max<size_t>(lengths[i], skipped) - skipped);
    };
    const uint64_t first = model[lane] = difference(0, 0);
    uint64_t mask = 0;
    for (size_t i = 0; i < count; ++i) {
      mask |= words[i] = difference(i, first);
    }
    bits += std::popcount(masks[lane] = fill_bytes_down(mask));
    // It must save a quarter.
    if (bits * count > picker_.text_bytes * 6) return false;
  }
  if (!CW_OPTIMISE("short_texts_in_bits")) return false;
  add_varint(lanes);
  for (size_t lane = 0; lane < lanes; ++lane) {
    uint64_t* const words = words_.data() + lane * count;
    add_varint(model[lane]);
    add_varint(masks[lane]);
    move_bits(words, count, masks[lane], /*together=*/true);
    add_numbers(count, Meaning::kInt, [words](size_t i) { return words[i]; });
  }
  return true;
}

void append_column(ColumnData& column, std::string_view bytes, size_t rows,
                   size_t most_text_bytes) {
  Reader in(bytes);
  if (column.nullable) read_narrow(in, extend<uint8_t>(column.nulls, rows), rows, 2);
  if (is_text(column.type)) {
    append_texts(column, in, rows, most_text_bytes);
  } else if (column.type == ColumnType::kBool) {
    read_narrow(in, extend<uint8_t>(column.values, rows), rows, 2);
  } else {
    read_words(in, extend<uint64_t>(column.values, rows), rows);
  }
  require(in.is_at_end());
}

}  // namespace chunkwise::packed
