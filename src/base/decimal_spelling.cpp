#include "base/decimal_spelling.h"

#include <charconv>

namespace chunkwise {
namespace {

// Python's own exponents are below half of this.
constexpr int64_t kMostPower = 4'000'000'000'000'000'000;

// Removes a leading sign and says whether it was a minus.
bool take_sign(std::string_view& text) {
  const bool negative = text.starts_with('-');
  if (negative || text.starts_with('+')) text.remove_prefix(1);
  return negative;
}

bool read_power(std::string_view text, DecimalSpelling& spelling) {
  if (text.empty()) return true;
  if (text.front() != 'e' && text.front() != 'E') return false;
  text.remove_prefix(1);
  const bool negative = take_sign(text);
  const std::string_view digits = take_digits(text);
  const auto read = std::from_chars(digits.begin(), digits.end(), spelling.power);
  if (read.ec != std::errc() || !text.empty() || spelling.power > kMostPower) return false;
  if (negative) spelling.power = -spelling.power;
  spelling.power_digits = digits.size();
  return true;
}

}  // namespace

std::string DecimalSpelling::coefficient() const {
  std::string digits = std::string(whole).append(fraction);
  return digits.erase(0, digits.find_first_not_of('0'));
}

std::optional<DecimalSpelling> read_decimal(std::string_view text) {
  using Kind = DecimalSpelling::Kind;
  DecimalSpelling spelling{.negative = take_sign(text)};
  if (text == "Infinity") return DecimalSpelling{Kind::kInfinity, spelling.negative};
  if (text == "NaN") return DecimalSpelling{Kind::kNan, spelling.negative};
  spelling.whole = take_digits(text);
  if (text.starts_with('.')) {
    text.remove_prefix(1);
    spelling.fraction = take_digits(text);
  }
  const bool has_digits = !spelling.whole.empty() || !spelling.fraction.empty();
  return has_digits && read_power(text, spelling) ? std::optional(spelling) : std::nullopt;
}

}  // namespace chunkwise
