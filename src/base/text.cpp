#include "base/text.h"

#include <simdjson.h>

#include "base/decimal_spelling.h"

namespace chunkwise {
namespace {

constexpr size_t kMaxExponentDigits = 6;

}  // namespace

bool is_utf8(std::string_view text) {
  char all_bits = 0;
  for (const char c : text) {
    all_bits = static_cast<char>(all_bits | c);
  }
  // Most texts are short and ASCII, and not worth the library's call.
  return (all_bits & 0x80) == 0 || simdjson::validate_utf8(text.data(), text.size());
}

std::optional<DecimalValue> parse_decimal(std::string_view text) {
  using Kind = DecimalValue::Kind;
  if (text.size() > kMaxDecimalBytes) return std::nullopt;
  const std::optional<DecimalSpelling> read = read_decimal(text);
  if (!read || read->power_digits > kMaxExponentDigits) return std::nullopt;
  if (read->kind != DecimalSpelling::Kind::kFinite) {
    const bool is_nan = read->kind == DecimalSpelling::Kind::kNan;
    return DecimalValue{is_nan ? Kind::kNan : Kind::kInfinity, read->negative};
  }
  const std::string digits = read->coefficient();
  if (digits.empty()) return DecimalValue{Kind::kZero, read->negative};
  return DecimalValue{Kind::kFinite, read->negative,
                      digits.substr(0, digits.find_last_not_of('0') + 1),
                      static_cast<int32_t>(read->exponent() + std::ssize(digits))};
}

}  // namespace chunkwise
