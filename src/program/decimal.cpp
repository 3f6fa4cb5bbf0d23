#include "program/decimal.h"

#include <fmt/format.h>

#include <cstdlib>

#include "base/decimal_spelling.h"

namespace chunkwise {

std::optional<DecimalParts> split_decimal(std::string_view text) {
  constexpr int kMaxExponent = 1000;
  if (text.size() > kMaxExponent) return std::nullopt;
  const std::optional<DecimalSpelling> read = read_decimal(text);
  if (!read || read->kind != DecimalSpelling::Kind::kFinite || std::abs(read->power) > kMaxExponent)
    return std::nullopt;
  return DecimalParts{read->negative, read->coefficient(), static_cast<int>(read->exponent())};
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
