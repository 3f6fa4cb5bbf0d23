// Ints that are made of a digest's bytes or digits, and what turns them into buckets and shares.
#include <fmt/format.h>

#include <charconv>

#include "codegen/machine/builtins.h"
#include "program/operations.h"

namespace chunkwise::codegen {
namespace {

using Long = unsigned __int128;

Cell cell_of_long(const Call& call, Long number) {
  if (number <= INT64_MAX) return Cell::integer(static_cast<int64_t>(number));
  return call.machine.heap().text(Tag::kBigInt, fmt::to_string(number));
}

std::optional<Long> parse_long(std::string_view digits, int base) {
  const size_t step = base == 16 ? 15 : 18;
  Long number = 0;
  for (size_t at = 0; at < digits.size(); at += step) {
    const std::string_view part = digits.substr(at, step);
    uint64_t value = 0;
    uint64_t scale = 1;
    for (size_t i = 0; i < part.size(); ++i)
      scale *= base;
    const auto [end, error] = std::from_chars(part.begin(), part.end(), value, base);
    if (error != std::errc() || end != part.end() || number >= ~Long{0} / scale)
      return std::nullopt;
    number = number * scale + value;
  }
  return digits.empty() ? std::nullopt : std::optional(number);
}

// None if it is negative, or longer.
std::optional<Long> long_in(Cell cell) {
  if (cell.tag == Tag::kBigInt) return parse_long(text_of(cell), 10);
  return cell.tag == Tag::kInt && cell.word >= 0 ? std::optional<Long>(cell.word) : std::nullopt;
}

Cell from_hex(const Call& call) {
  if (!call.takes(2) || call[0].tag != Tag::kStr || call[1] != Cell::integer(16)) return kDeclined;
  const std::optional<Long> number = parse_long(text_of(call[0]), 16);
  return number ? cell_of_long(call, *number) : kDeclined;
}

Cell from_bytes(const Call& call) {
  if (call.size() == 0 || call.arguments.size() > 2 || !call.only_keywords({"byteorder"}) ||
      call[0].tag != Tag::kBytes || text_of(call[0]).size() > sizeof(Long) ||
      (call.arguments.size() == 2 && call[1].tag != Tag::kStr)) {
    return kDeclined;
  }
  const std::string_view order = call.arguments.size() == 2 ? text_of(call[1]) : "big";
  if (order != "big" && order != "little") return kDeclined;
  const std::string_view bytes = text_of(call[0]);
  Long number = 0;
  for (size_t i = 0; i < bytes.size(); ++i)
    number = number << 8 | static_cast<uint8_t>(bytes[order[0] == 'b' ? i : bytes.size() - 1 - i]);
  return cell_of_long(call, number);
}

Cell big_remainder(const Call& call) {
  if (call[0].tag != Tag::kBigInt || call[1].tag != Tag::kInt || call[1].word <= 0)
    return kDeclined;
  const std::string_view digits = atom_of(call[0]).text;
  if (digits.starts_with('-') || call[1].word > INT64_MAX / 16) return kDeclined;
  int64_t remainder = 0;
  for (const char digit : digits) {
    remainder = remainder * 10 + (digit - '0');
    if (remainder > INT64_MAX / 16) remainder %= call[1].word;
  }
  return Cell::integer(remainder % call[1].word);
}

// Those operators that make a number no larger.
Cell shrink(const Call& call) {
  if (call[0].tag != Tag::kBigInt && call[1].tag != Tag::kBigInt) return kDeclined;
  const std::optional<Long> left = long_in(call[0]);
  const std::optional<Long> right = long_in(call[1]);
  if (!left || !right) return kDeclined;
  const Name& name = call.operation.name;
  if (name == Operation::kBitAnd) return cell_of_long(call, *left & *right);
  if (name == Operation::kBitXor) return cell_of_long(call, *left ^ *right);
  if (name == Operation::kShiftRight) return cell_of_long(call, *right < 128 ? *left >> *right : 0);
  if (*right == 0) return kDeclined;
  if (name == Operation::kFloorDivide) return cell_of_long(call, *left / *right);
  if (name == Operation::kModulo) return cell_of_long(call, *left % *right);
  // The conversion rounds once, and a power of two divides exactly.
  const bool is_power = (*right & (*right - 1)) == 0;
  return name == Operation::kDivide && is_power
             ? Cell::real(static_cast<double>(*left) / static_cast<double>(*right))
             : kDeclined;
}

constexpr BuiltinEntry kBuiltins[] = {
    {Op::kCallLibrary, "builtins.int", from_hex},
    {Op::kCallLibrary, "builtins.int.from_bytes", from_bytes},
    {Op::kBinary, "%", big_remainder},
    {Op::kBinary, "", shrink},
};

}  // namespace

std::span<const BuiltinEntry> long_int_builtins() {
  return kBuiltins;
}

}  // namespace chunkwise::codegen
