#include "runtime/scalars.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/decimal_word.h"
#include "base/error.h"
#include "program/decimal.h"

namespace chunkwise {

bool is_flat(Kind kind) {
  return kind >= Kind::kNone && kind <= Kind::kTimedelta && kind != Kind::kBigInt;
}

Value ScalarsView::at(size_t row) const {
  const Kind own = kind_at(row);
  if (own == Kind::kNone) return Value::none();
  if (has_entries(own)) return Value::of_text(own, std::string(text_at(row)));
  if (own != Kind::kDecimal) return Value::of_number(own, word(row));
  return Value::of_text(
      own, decimal_text(fmt::format_int(coefficient_of(word(row))).str(), exponent_of(word(row))));
}

void Scalars::note_kind(Kind own) {
  if (kind == Kind::kNone) {
    kind = own;
  } else if (is_mixed() || own != Kind::kNone) {
    kinds.resize(size(), static_cast<uint8_t>(std::exchange(kind, Kind::kUnbound)));
    kinds.push_back(static_cast<uint8_t>(own));
  }
}

ScalarsView Scalars::view() const {
  return {kind,
          size(),
          words.data(),
          nones.empty() ? nullptr : nones.data(),
          offsets,
          text,
          is_mixed() ? kinds.data() : nullptr};
}

int64_t Scalars::add_entry(std::string_view entry) {
  if (text.size() + entry.size() > UINT32_MAX) throw std::bad_alloc();
  if (offsets.empty()) offsets.push_back(0);
  text += entry;
  offsets.push_back(text.size());
  return std::ssize(offsets) - 2;
}

bool Scalars::push_back(const Value& value) {
  if (!is_flat(value.kind())) return false;
  int64_t word = value.number();
  if (has_entries(value.kind())) word = add_entry(value.text());
  if (value.kind() == Kind::kDecimal) word = parse_plain_decimal(value.text());
  if (value.kind() == Kind::kDecimal && word == 0) return false;
  push_back(value.kind(), word);
  return true;
}

void Scalars::append(const ScalarsView& from, std::span<const uint32_t> rows) {
  if (is_mixed() || from.kinds != nullptr ||
      (kind != from.kind && kind != Kind::kNone && from.kind != Kind::kNone)) {
    for (const uint32_t row : rows) {
      const Kind own = from.kind_at(row);
      push_back(own, has_entries(own)     ? add_entry(from.text_at(row))
                     : own == Kind::kNone ? 0
                                          : from.word(row));
    }
    return;
  }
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
  std::vector<int64_t> copied(
      from.offsets.size() <= kEntriesPerRow * rows.size() ? from.offsets.size() : 0, -1);
  for (size_t i = 0; i < rows.size(); ++i) {
    int64_t fresh = -1;
    int64_t& number = copied.empty() ? fresh : copied[to[i]];
    if (number < 0) number = add_entry(from.entry(to[i]));
    to[i] = number;
  }
}

void Scalars::verify() const {
  const auto are_below = [](const auto& numbers, uint64_t bound) {
    return std::ranges::all_of(numbers, [=](uint64_t number) { return number < bound; });
  };
  bool sound = (is_mixed() ? kinds.size() == size() : is_flat(kind) && kinds.empty()) &&
               (nones.empty() || nones.size() == size()) && are_below(nones, 2);
  if (kind == Kind::kNone) {
    sound = sound && std::cmp_equal(std::ranges::count(nones, 1), size()) && are_below(words, 1);
  }
  if (kind == Kind::kBool) sound = sound && are_below(words, 2);
  if (is_mixed()) {
    sound = sound && std::ranges::is_sorted(offsets) &&
            (offsets.empty() ? 0 : offsets.back()) == text.size();
    for (size_t row = 0; sound && row < size(); ++row) {
      const Kind own = view().kind_at(row);
      const uint64_t word = words[row];
      sound = is_flat(own) && (own != Kind::kBool || word < 2) &&
              (!has_entries(own) || (!offsets.empty() && word < offsets.size() - 1));
    }
  } else if (has_entries(kind) && size() > 0) {
    sound = sound && !offsets.empty() && std::ranges::is_sorted(offsets) &&
            offsets.back() == text.size() && are_below(words, offsets.size() - 1);
  } else {
    sound = sound && offsets.empty() && text.empty();
  }
  if (!sound) throw Error(ErrorCode::kCorrupt, "a column of values is malformed");
}

}  // namespace chunkwise
