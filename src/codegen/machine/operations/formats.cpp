// Values written as text: str(), f-strings and `%`.
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <cmath>

#include "codegen/machine/builtins.h"
#include "codegen/machine/decimals.h"

namespace chunkwise::codegen {
namespace {

using Buffer = fmt::memory_buffer;

Cell str_of(const Call& call, const Buffer& text) {
  return call.machine.heap().str({text.data(), text.size()});
}

// As str() writes it. False, with nothing written, for a value that is left to CPython.
bool append_plain(Buffer& out, Cell value) {
  if (value.tag == Tag::kStr) {
    out.append(atom_of(value).text);
  } else if (value.tag == Tag::kInt) {
    const fmt::format_int digits(value.word);
    out.append(std::string_view(digits.data(), digits.size()));
  } else if (value.tag == Tag::kFloat) {
    // In this range neither fmt nor Python uses an exponent.
    const double number = value.as_float();
    if (!(std::fabs(number) >= 1e-4 && std::fabs(number) < 1e15)) return false;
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

Cell plain_text(const Call& call) {
  if (call[0].tag == Tag::kStr) return call[0];
  Buffer text;
  return append_plain(text, call[0]) ? str_of(call, text) : kDeclined;
}

Cell make_str(const Call& call) {
  if (call.takes(0)) return call.machine.heap().str("");
  return call.takes(1) ? plain_text(call) : kDeclined;
}

Cell format(const Call& call) {
  const std::string& conversion = call.operation.name;
  if (call.size() == 2 && call[1].tag != Tag::kStr) return kDeclined;
  const std::string_view spec = call.size() == 2 ? atom_of(call[1]).text : "";
  if (spec.empty() && (conversion.empty() || conversion == "s")) return plain_text(call);
  // ".2f" and the like.
  if (!conversion.empty() || call[0].tag != Tag::kFloat || !std::isfinite(call[0].as_float()) ||
      spec.size() != 3 || spec[0] != '.' || !absl::ascii_isdigit(spec[1]) || spec[2] != 'f') {
    return kDeclined;
  }
  return call.machine.heap().str(fmt::format("{:.{}f}", call[0].as_float(), spec[1] - '0'));
}

// A part that is not a str stands for its format with an empty specification.
Cell concatenate(const Call& call) {
  static const Instruction kFormat{.op = Op::kFormat};
  Buffer text;
  for (const Cell part : call.arguments) {
    if (append_plain(text, part)) continue;
    const Cell operands[] = {part, call.machine.heap().str("")};
    const Cell written = call.machine.evaluate({call.machine, kFormat, operands});
    if (written.tag != Tag::kStr) give_up();
    text.append(atom_of(written).text);
  }
  return str_of(call, text);
}

// Only %s, and %d of an int.
bool append_interpolated(Buffer& out, std::string_view pattern, std::span<const Cell> values) {
  for (size_t mark = 0; (mark = pattern.find('%')) != std::string_view::npos;) {
    out.append(pattern.substr(0, mark));
    const std::string_view code = pattern.substr(mark + 1, 1);
    if (values.empty() || !(code == "s" || (code == "d" && values[0].tag == Tag::kInt)) ||
        !append_plain(out, values[0])) {
      return false;
    }
    values = values.subspan(1);
    pattern.remove_prefix(mark + 2);
  }
  out.append(pattern);
  return values.empty();
}

Cell interpolate(const Call& call) {
  static const Instruction kRemainder{.op = Op::kBinary, .name = "%"};
  const std::span<const Cell> values = call.arguments.subspan(1);
  if (Buffer text; append_interpolated(text, atom_of(call[0]).text, values))
    return str_of(call, text);
  const Cell operands[] = {call[0], call.machine.heap().sequence(Tag::kTuple, values)};
  return call.machine.evaluate({call.machine, kRemainder, operands});
}

constexpr BuiltinEntry kBuiltins[] = {
    {Op::kConcatenate, "", concatenate},
    {Op::kFormat, "", format},
    {Op::kCallLibrary, "builtins.str", make_str},
    {Op::kCallLibrary, kSpreadFormat, interpolate},
};

}  // namespace

std::span<const BuiltinEntry> format_builtins() {
  return kBuiltins;
}

}  // namespace chunkwise::codegen
