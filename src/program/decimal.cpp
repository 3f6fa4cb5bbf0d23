#include "program/decimal.h"

#include <fmt/format.h>

#include <charconv>
#include <cstdlib>

namespace chunkwise {

std::optional<DecimalParts> split_decimal(std::string_view text) {
  constexpr int kMaxExponent = 1000;
  if (text.size() > kMaxExponent) return std::nullopt;
  DecimalParts parts{.negative = text.starts_with('-')};
  if (parts.negative || text.starts_with('+')) text.remove_prefix(1);
  if (const size_t mark = text.find_first_of("Ee"); mark != std::string_view::npos) {
    std::string_view power = text.substr(mark + 1);
    if (power.starts_with('+')) power.remove_prefix(1);
    const auto [end, error] = std::from_chars(power.begin(), power.end(), parts.exponent);
    if (error != std::errc() || end != power.end() || std::labs(parts.exponent) > kMaxExponent) {
      return std::nullopt;
    }
    text = text.substr(0, mark);
  }
  bool in_fraction = false;
  for (const char c : text) {
    if (c == '.' && !in_fraction) {
      in_fraction = true;
      continue;
    }
    if (c < '0' || c > '9') return std::nullopt;
    if (c != '0' || !parts.digits.empty()) parts.digits += c;
    if (in_fraction) --parts.exponent;
  }
  return parts;
}

std::string decimal_text(std::string text, int exponent) {
  const size_t sign = text.front() == '-' ? 1 : 0;
  const int digits = static_cast<int>(text.size() - sign);
  const int before_point = digits + exponent;
  if (exponent > 0 || before_point <= -6) {
    if (digits > 1) text.insert(sign + 1, ".");
    return fmt::format("{}E{:+}", text, before_point - 1);
  }
  if (before_point <= 0) return text.insert(sign, "0." + std::string(-before_point, '0'));
  return exponent == 0 ? text : text.insert(sign + before_point, ".");
}

}  // namespace chunkwise
