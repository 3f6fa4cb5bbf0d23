#include "base/decimal_word.h"

#include <fmt/format.h>

#include <algorithm>

namespace chunkwise {

int64_t parse_plain_decimal(std::string_view text) {
  const bool negative = text.starts_with('-');
  text.remove_prefix(negative ? 1 : 0);
  if (text.empty() || text.size() > kMaxPlainDecimalBytes || text.front() == '.' ||
      text.back() == '.' || (text[0] == '0' && text.size() > 1 && text[1] != '.')) {
    return 0;
  }
  int64_t size = 0;
  int exponent = 0;
  for (size_t i = 0; i < text.size(); ++i) {
    if (text[i] == '.' && exponent == 0) {
      exponent = static_cast<int>(i + 1) - static_cast<int>(text.size());
      continue;
    }
    if (text[i] < '0' || text[i] > '9' || size > kMaxCoefficient) return 0;
    size = 10 * size + (text[i] - '0');
  }
  return negative && size == 0 ? 0 : decimal_word(negative ? -size : size, exponent);
}

char* write_plain_decimal(int64_t word, char* out) {
  if (word < 0) *out++ = '-';
  const fmt::format_int digits(std::abs(coefficient_of(word)));
  const int places = -exponent_of(word);
  const int whole = std::max(static_cast<int>(digits.size()) - places, 0);
  out = whole > 0 ? std::copy_n(digits.data(), whole, out) : std::fill_n(out, 1, '0');
  if (places == 0) return out;
  *out++ = '.';
  out = std::fill_n(out, std::max(places - static_cast<int>(digits.size()), 0), '0');
  return std::copy(digits.data() + whole, digits.data() + digits.size(), out);
}

}  // namespace chunkwise
