#include "base/text.h"

#include <simdjson.h>

namespace chunkwise {
namespace {

constexpr size_t kMaxExponentDigits = 6;

// Removes a leading sign and says whether it was a minus.
bool take_sign(std::string_view& text) {
  const bool negative = text.starts_with('-');
  if (negative || text.starts_with('+')) text.remove_prefix(1);
  return negative;
}

std::optional<int32_t> parse_exponent(std::string_view text) {
  if (text.empty()) return 0;
  if (text.front() != 'e' && text.front() != 'E') return std::nullopt;
  text.remove_prefix(1);
  const bool negative = take_sign(text);
  const std::string_view digits = take_digits(text);
  if (digits.empty() || digits.size() > kMaxExponentDigits || !text.empty()) return std::nullopt;
  const int32_t magnitude = std::stoi(std::string(digits));
  return negative ? -magnitude : magnitude;
}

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
  const bool negative = take_sign(text);
  if (text == "Infinity") return DecimalValue{Kind::kInfinity, negative};
  if (text == "NaN") return DecimalValue{Kind::kNan, negative};

  std::string digits(take_digits(text));
  const auto whole_digits = static_cast<int32_t>(digits.size());
  if (text.starts_with('.')) {
    text.remove_prefix(1);
    digits += take_digits(text);
  }
  const auto exponent = parse_exponent(text);
  if (digits.empty() || !exponent) return std::nullopt;

  const size_t first = digits.find_first_not_of('0');
  if (first == std::string::npos) return DecimalValue{Kind::kZero, negative};
  return DecimalValue{Kind::kFinite, negative,
                      digits.substr(first, digits.find_last_not_of('0') + 1 - first),
                      *exponent + whole_digits - static_cast<int32_t>(first)};
}

}  // namespace chunkwise
