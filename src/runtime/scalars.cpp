#include "runtime/scalars.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/choose.h"
#include "base/decimal_word.h"
#include "base/error.h"
#include "program/decimal.h"

namespace chunkwise {

bool is_flat(Kind kind) {
  return kind >= Kind::kNone && kind <= Kind::kTimedelta && kind != Kind::kBigInt;
}

Value ScalarsView::at(size_t row) const {
  if (is_none(row)) return Value::none();
  if (has_entries(kind)) return Value::of_text(kind, std::string(text_at(row)));
  if (kind != Kind::kDecimal) return Value::of_number(kind, word(row));
  return Value::of_text(
      kind, decimal_text(fmt::format_int(coefficient_of(word(row))).str(), exponent_of(word(row))));
}

ScalarsView Scalars::view() const {
  return {kind, size(), words.data(), nones.empty() ? nullptr : nones.data(), offsets, text};
}

int64_t Scalars::add_entry(std::string_view entry) {
  if (text.size() + entry.size() > UINT32_MAX) throw std::bad_alloc();
  if (offsets.empty()) offsets.push_back(0);
  text += entry;
  offsets.push_back(text.size());
  return std::ssize(offsets) - 2;
}

void Scalars::add_entries(std::span<const uint32_t> their_offsets, const char* their_text,
                          std::span<const uint32_t> numbers) {
  // A copy of a fixed size needs no call.
  constexpr size_t kShortText = 16;
  if (offsets.empty()) offsets.push_back(0);
  offsets.resize(offsets.size() + numbers.size());
  const size_t start = text.size();
  size_t end = start;
  for (uint32_t* out = offsets.data() + offsets.size() - numbers.size(); const uint32_t n : numbers)
    *out++ = end += their_offsets[n + 1] - their_offsets[n];
  if (end > UINT32_MAX) throw std::bad_alloc();
  text.resize(end + kShortText);
  for (char* out = text.data() + start; const uint32_t n : numbers) {
    const size_t length = their_offsets[n + 1] - their_offsets[n];
    if (length <= kShortText && their_offsets.back() - their_offsets[n] >= kShortText) {
      std::memcpy(out, their_text + their_offsets[n], kShortText);
    } else {
      std::copy_n(their_text + their_offsets[n], length, out);
    }
    out += length;
  }
  text.resize(end);
}

bool Scalars::push_back(const Value& value) {
  if (!is_flat(value.kind()) || !takes(value.kind())) return false;
  const bool is_none = value.kind() == Kind::kNone;
  int64_t word = value.number();
  if (has_entries(value.kind())) word = add_entry(value.text());
  if (value.kind() == Kind::kDecimal) word = parse_plain_decimal(value.text());
  if (value.kind() == Kind::kDecimal && word == 0) return false;
  if (!is_none) kind = value.kind();
  words.push_back(word);
  if (is_none || !nones.empty()) {
    nones.resize(size());
    nones.back() = is_none ? 1 : 0;
  }
  return true;
}

void Scalars::append(const ScalarsView& from, std::span<const uint32_t> rows) {
  if (from.kind != Kind::kNone) kind = from.kind;
  const size_t first = size();
  words.resize(first + rows.size());
  int64_t* const to = words.data() + first;
  if (from.nones != nullptr || !nones.empty()) nones.resize(size());
  for (size_t i = 0; from.nones != nullptr && i < rows.size(); ++i) {
    nones[first + i] = from.nones[rows[i]];
  }
  for (size_t i = 0; i < rows.size(); ++i) {
    to[i] = from.word(rows[i]);
  }
  if (!has_entries(from.kind)) return;
  // An entry is copied once, unless the rows are so few that they seldom share one.
  constexpr size_t kEntriesPerRow = 4;
  std::vector<uint32_t> copied(
      from.offsets.size() <= kEntriesPerRow * rows.size() ? from.offsets.size() : 0);
  std::vector<uint32_t> numbers(rows.size() + 1);
  const uint32_t known = std::max<size_t>(offsets.size(), 1) - 1;
  uint32_t added = 0;
  for (size_t i = 0; i < rows.size(); ++i) {
    uint32_t fresh = 0;
    uint32_t& place = copied.empty() ? fresh : copied[to[i]];  // Among the added, plus one.
    numbers[added] = to[i];
    const uint32_t is_new = place == 0 ? 1 : 0;
    added += is_new;
    place = choose(is_new, added, place);
    to[i] = known + place - 1;
  }
  if (added > 0) add_entries(from.offsets, from.text.data(), {numbers.data(), added});
}

void Scalars::verify() const {
  const auto are_below = [](const auto& numbers, uint64_t bound) {
    return std::ranges::all_of(numbers, [=](uint64_t number) { return number < bound; });
  };
  bool sound = is_flat(kind) && (nones.empty() || nones.size() == size()) && are_below(nones, 2);
  if (kind == Kind::kNone) {
    sound = sound && std::cmp_equal(std::ranges::count(nones, 1), size()) && are_below(words, 1);
  }
  if (kind == Kind::kBool) sound = sound && are_below(words, 2);
  if (has_entries(kind) && size() > 0) {
    sound = sound && !offsets.empty() && std::ranges::is_sorted(offsets) &&
            offsets.back() == text.size() && are_below(words, offsets.size() - 1);
  } else {
    sound = sound && offsets.empty() && text.empty();
  }
  if (!sound) throw Error(ErrorCode::kCorrupt, "a column of values is malformed");
}

}  // namespace chunkwise
