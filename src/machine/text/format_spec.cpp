#include "machine/text/format_spec.h"

#include <absl/strings/ascii.h>

#include <cmath>

#include "machine/decimals.h"
#include "machine/text/utf8.h"

namespace chunkwise::codegen {
namespace {

constexpr int kMostDigits = 2;  // In a width or a precision.

char take_one_of(std::string_view& text, std::string_view allowed) {
  if (text.empty() || allowed.find(text[0]) == std::string_view::npos) return 0;
  return take_character(text)[0];
}

std::optional<int> take_number(std::string_view& text) {
  std::optional<int> number;
  for (int i = 0; i < kMostDigits && !text.empty() && absl::ascii_isdigit(text[0]); ++i)
    number = 10 * number.value_or(0) + (take_character(text)[0] - '0');
  return number;
}

void append_padded(fmt::memory_buffer& out, std::string_view sign, std::string_view body,
                   const FormatSpec& spec, char usual_align) {
  const int64_t room =
      std::max<int64_t>(spec.width - std::ssize(sign) - count_code_points(body), 0);
  const char align = spec.align != 0 ? spec.align : usual_align;
  const int64_t before = align == '>' ? room : align == '^' ? room / 2 : 0;
  const int64_t between = align == '=' ? room : 0;
  const auto fill = [&](int64_t count) {
    std::fill_n(std::back_inserter(out), count,
                spec.fill != 0 ? spec.fill
                : spec.zeros   ? '0'
                               : ' ');
  };
  fill(before);
  out.append(sign);
  fill(between);
  out.append(body);
  fill(room - before - between);
}

// Writes a number that is not negative with that many places, if it is the nearest double to such
// a decimal of up to 15 digits. It is then too near to round to another, and no other of so few
// digits has that double.
bool append_exactly(fmt::memory_buffer& out, double number, size_t places) {
  constexpr std::array kScales = {1e0, 1e1, 1e2, 1e3, 1e4};
  if (places >= kScales.size() || !(number * kScales[places] < 1e15)) return false;
  const auto digits = static_cast<int64_t>(std::rint(number * kScales[places]));
  if (static_cast<double>(digits) / kScales[places] != number) return false;
  std::array<char, kMaxPlainDecimalBytes> text{};
  out.append(text.data(),
             write_plain_decimal(decimal_word(digits, -static_cast<int>(places)), text.data()));
  return true;
}

// Without its sign.
bool append_digits(fmt::memory_buffer& out, Cell value, const FormatSpec& spec) {
  if (value.tag == Tag::kInt && spec.type != 'f' && spec.type != '%') {
    const uint64_t magnitude = value.word < 0 ? -static_cast<uint64_t>(value.word) : value.word;
    if (spec.precision) return false;
    if (spec.type == 'x' && !spec.commas)
      return fmt::format_to(fmt::appender(out), "{:x}", magnitude), true;
    const fmt::format_int digits(magnitude);
    out.append(std::string_view(digits.data(), digits.size()));
    return spec.type == 0 || spec.type == 'd';
  }
  if (!is(value, Tag::kInt | Tag::kFloat) || (spec.type != 'f' && spec.type != '%')) return false;
  double number = value.tag == Tag::kInt ? static_cast<double>(value.word) : value.as_float();
  number = std::fabs(spec.type == '%' ? number * 100 : number);
  if (!(number < 1e30)) return false;
  if (const size_t places = spec.precision.value_or(6); !append_exactly(out, number, places))
    fmt::format_to(fmt::appender(out), "{:.{}f}", number, places);
  if (spec.type == '%') out.push_back('%');
  return true;
}

std::string with_commas(std::string_view digits) {
  std::string text(digits);
  for (size_t at = std::min(text.find_first_of(".%"), text.size()); at > 3; at -= 3)
    text.insert(at - 3, 1, ',');
  return text;
}

}  // namespace

std::optional<FormatSpec> parse_format_spec(std::string_view text) {
  constexpr std::string_view kAligns = "<>^=";
  FormatSpec spec;
  if (text.size() > 1 && text[0] > 0 && kAligns.find(text[1]) != std::string_view::npos)
    spec.fill = take_character(text)[0];
  spec.align = take_one_of(text, kAligns);
  spec.sign = take_one_of(text, "+- ");
  spec.zeros = spec.fill == 0 && take_one_of(text, "0") != 0;
  spec.width = take_number(text).value_or(0);
  spec.commas = take_one_of(text, ",") != 0;
  if (take_one_of(text, ".") != 0 && !(spec.precision = take_number(text))) return std::nullopt;
  spec.type = take_one_of(text, "sdxf%");
  return text.empty() ? std::optional(spec) : std::nullopt;
}

bool append_plain(fmt::memory_buffer& out, Cell value) {
  if (value.tag == Tag::kStr) {
    out.append(atom_of(value).text);
  } else if (value.tag == Tag::kInt) {
    const fmt::format_int digits(value.word);
    out.append(std::string_view(digits.data(), digits.size()));
  } else if (value.tag == Tag::kFloat) {
    // In this range neither fmt nor Python uses an exponent.
    const double number = value.as_float();
    if (!(std::fabs(number) >= 1e-4 && std::fabs(number) < 1e15)) return false;
    if (number > 0 && (append_exactly(out, number, 1) || append_exactly(out, number, 2)))
      return true;
    fmt::format_to(std::back_inserter(out), "{}{}", number,
                   number == std::trunc(number) ? ".0" : "");
  } else if (value.tag == Tag::kDecimal && !is_object(value)) {
    // Outside these it may have an exponent, and the context says whether that is a capital.
    if (exponent_of(value.word) > 0 || exponent_of(value.word) < -6) return false;
    std::array<char, kMaxPlainDecimalBytes> text{};
    out.append(text.data(), write_plain_decimal(value.word, text.data()));
  } else {
    return false;
  }
  return true;
}

bool append_formatted(fmt::memory_buffer& out, Cell value, const FormatSpec& spec) {
  if (value.tag == Tag::kStr) {
    if ((spec.type != 0 && spec.type != 's') || spec.sign != 0 || spec.commas || spec.align == '=')
      return false;
    std::string_view text = text_of(value);
    if (spec.precision) text.remove_suffix(skip_characters(text, *spec.precision).size());
    append_padded(out, "", text, spec, '<');
    return true;
  }
  fmt::memory_buffer digits;
  // Zeros in front would have commas of their own.
  if ((spec.commas && (spec.zeros || spec.fill == '0')) || !append_digits(digits, value, spec))
    return false;
  const bool is_negative = value.word < 0;  // Also a float's sign bit.
  const std::string_view sign = is_negative        ? "-"
                                : spec.sign == '+' ? "+"
                                : spec.sign == ' ' ? " "
                                                   : "";
  const std::string_view body(digits.data(), digits.size());
  const std::string grouped = spec.commas ? with_commas(body) : std::string();
  append_padded(out, sign, spec.commas ? std::string_view(grouped) : body, spec,
                spec.zeros ? '=' : '>');
  return true;
}

}  // namespace chunkwise::codegen
