// A column of scalars in flat arrays. It costs a word for each row,
// where a Value costs four and an allocation for its text.
#pragma once

#include <cstring>
#include <span>
#include <vector>

#include "base/fields.h"
#include "program/value.h"

namespace chunkwise {

// Whether Scalars can be of this kind. Decimals must fit their words (base/decimal_word.h).
bool is_flat(Kind kind);

inline bool has_entries(Kind kind) {
  return kind == Kind::kStr || kind == Kind::kBytes;
}

struct ScalarsView {
  Kind kind = Kind::kNone;
  size_t size = 0;
  const void* words = nullptr;
  const uint8_t* nones = nullptr;  // Null if there are none.
  std::span<const uint32_t> offsets;
  std::string_view text;
  const uint8_t* kinds = nullptr;  // Null unless they are mixed.

  bool is_none(size_t row) const { return nones != nullptr && nones[row] != 0; }
  Kind kind_at(size_t row) const {
    return is_none(row) ? Kind::kNone : kinds != nullptr ? static_cast<Kind>(kinds[row]) : kind;
  }
  int64_t word(size_t row) const {
    int64_t word = 0;
    std::memcpy(&word, static_cast<const int64_t*>(words) + row, sizeof word);
    return word;
  }
  std::string_view entry(size_t number) const {
    return {text.data() + offsets[number], offsets[number + 1] - offsets[number]};
  }
  std::string_view text_at(size_t row) const { return entry(word(row)); }
  Value at(size_t row) const;
};

struct Scalars {
  Kind kind = Kind::kNone;  // Until a row is something else.
  // A Value's number, a Decimal's word, or the number of a text's entry. Zero for a None.
  std::vector<int64_t> words;
  std::vector<uint8_t> nones;  // Empty if there are none.
  // Entry n is text[offsets[n], offsets[n + 1]). Entries may repeat or go unused.
  std::vector<uint32_t> offsets;
  Bytes text;
  // By row, once they are *mixed*: of two kinds besides None. `kind` is then kUnbound.
  std::vector<uint8_t> kinds;

  size_t size() const { return words.size(); }
  ScalarsView view() const;
  bool is_mixed() const { return kind == Kind::kUnbound; }
  // The word is as `words` has it.
  void push_back(Kind own, int64_t word) {
    if (own != kind) note_kind(own);
    words.push_back(word);
    if (!nones.empty() || own == Kind::kNone) {
      nones.resize(size());
      nones.back() = own == Kind::kNone ? 1 : 0;
    }
  }

  // Returns its number.
  int64_t add_entry(std::string_view entry);
  // False, with nothing changed, if it does not fit.
  bool push_back(const Value& value);
  void append(const ScalarsView& from, std::span<const uint32_t> rows);

  // Throws kCorrupt.
  void verify() const;

  CW_FIELDS(kind, words, nones, offsets, text, kinds)

 private:
  void note_kind(Kind own);
};

}  // namespace chunkwise
