// Values written as text: str(), f-strings, format() and `%`.
#include <fmt/format.h>

#include "machine/builtins.h"
#include "machine/text/format_spec.h"

namespace chunkwise::codegen {
namespace {

using Buffer = fmt::memory_buffer;

Cell str_of(const Call& call, const Buffer& text) {
  return call.machine.heap().loose_str({text.data(), text.size()});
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

bool append_by_spec(Buffer& out, Cell value, std::string_view text) {
  if (text.empty()) return append_plain(out, value);
  const std::optional<FormatSpec> spec = parse_format_spec(text);
  return spec && append_formatted(out, value, *spec);
}

Cell format(const Call& call) {
  if (!call.takes(1, 2) || (call.size() == 2 && call[1].tag != Tag::kStr)) return kDeclined;
  const std::string_view conversion =
      call.operation.op == Op::kFormat ? std::string_view(call.operation.name) : "";
  const std::string_view spec = call.size() == 2 ? text_of(call[1]) : "";
  if (spec.empty() && (conversion.empty() || conversion == "s")) return plain_text(call);
  Buffer text;
  return conversion.empty() && append_by_spec(text, call[0], spec) ? str_of(call, text) : kDeclined;
}

// Only {} and {:spec}.
Cell format_method(const Call& call) {
  if (call[0].tag != Tag::kStr || !call.operation.keywords.empty()) return kDeclined;
  Buffer text;
  std::string_view rest = text_of(call[0]);
  for (size_t next = 1, open = 0; (open = rest.find_first_of("{}")) != std::string_view::npos;
       ++next) {
    const size_t close = rest.find_first_of("{}", open + 1);
    if (rest[open] != '{' || close == std::string_view::npos || rest[close] != '}')
      return kDeclined;
    text.append(rest.substr(0, open));
    const std::string_view field = rest.substr(open + 1, close - open - 1);
    if (next >= call.size() || !(field.empty() || field[0] == ':') ||
        !append_by_spec(text, call[next], field.substr(field.empty() ? 0 : 1))) {
      return kDeclined;
    }
    rest.remove_prefix(close + 1);
  }
  text.append(rest);
  return str_of(call, text);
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

// Only %s, and %d and %f with a width, zeros or a precision.
bool append_interpolated(Buffer& out, std::string_view pattern, std::span<const Cell> values) {
  for (size_t mark = 0; (mark = pattern.find('%')) != std::string_view::npos;) {
    out.append(pattern.substr(0, mark));
    const size_t end = pattern.find_first_not_of(".0123456789", mark + 1);
    if (values.empty() || end == std::string_view::npos) return false;
    const std::string_view spec = pattern.substr(mark + 1, end - mark);
    const bool is_number =
        is(values[0], Tag::kInt | Tag::kFloat) && (spec.back() == 'd' || spec.back() == 'f');
    if (!(spec == "s" || is_number) || !append_by_spec(out, values[0], is_number ? spec : ""))
      return false;
    values = values.subspan(1);
    pattern.remove_prefix(end + 1);
  }
  out.append(pattern);
  return values.empty();
}

Cell interpolate_one(const Call& call) {
  Buffer text;
  const bool is_written = call[0].tag == Tag::kStr &&
                          append_interpolated(text, text_of(call[0]), call.arguments.subspan(1));
  return is_written ? str_of(call, text) : kDeclined;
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
    {Op::kCallLibrary, "builtins.format", format},
    {Op::kCallMethod, "format", format_method},
    {Op::kBinary, "%", interpolate_one},
    {Op::kCallLibrary, "builtins.str", make_str},
    {Op::kCallLibrary, kSpreadFormat, interpolate},
};

}  // namespace

std::span<const BuiltinEntry> format_builtins() {
  return kBuiltins;
}

}  // namespace chunkwise::codegen
