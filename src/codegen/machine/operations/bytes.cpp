// Bytes, and the ways from text to them and back.
#include <absl/strings/escaping.h>

#include <algorithm>

#include "base/text.h"
#include "codegen/machine/builtins.h"
#include "codegen/machine/text/utf8.h"
#include "program/operations.h"

namespace chunkwise::codegen {
namespace {

// What a call of `encode` or `decode` gives at `position`, or by its keyword.
std::string_view option_of(const Call& call, size_t position, const char* keyword,
                           std::string_view otherwise) {
  const Cell given = position < call.size() ? call[position] : call.keyword(keyword);
  return !given.bound() ? otherwise : given.tag == Tag::kStr ? text_of(given) : "?";
}

// The same text in the other type, if the two are written alike.
Cell recode(const Call& call) {
  const bool encodes = call.operation.name == Operation::kEncode;
  if (call[0].tag != (encodes ? Tag::kStr : Tag::kBytes) || call.arguments.size() > 3 ||
      !(call.size() == 1 ? call.only_keywords({"encoding", "errors"})
                         : call.only_keywords({"errors"}))) {
    return kDeclined;
  }
  const std::string_view encoding = option_of(call, 1, "encoding", "utf-8");
  const std::string_view errors = option_of(call, 2, "errors", "strict");
  const bool is_utf8 = among(encoding, {"utf-8", "utf8", "UTF-8"});
  if ((!is_utf8 && !among(encoding, {"ascii", "ASCII"})) || !among(errors, {"strict", "ignore"}))
    return kDeclined;
  const std::string_view text = text_of(call[0]);
  const Tag tag = encodes ? Tag::kBytes : Tag::kStr;
  // A lone surrogate would be an error, and starts with this byte.
  const bool is_same = encodes && is_utf8 ? text.find('\xed') == std::string_view::npos
                                          : std::ranges::all_of(text, is_ascii_byte);
  if (is_same) return call.machine.heap().text(tag, text);
  if (is_utf8 || errors != "ignore") return kDeclined;
  std::string plain;
  std::ranges::copy_if(text, std::back_inserter(plain), is_ascii_byte);
  return call.machine.heap().text(tag, plain);
}

Cell to_hex(const Call& call) {
  if (!call.takes(1) || call[0].tag != Tag::kBytes) return kDeclined;
  return call.machine.heap().str(absl::BytesToHexString(std::string(text_of(call[0]))));
}

Cell join_bytes(const Call& call) {
  if (call[0].tag != Tag::kBytes || call[1].tag != Tag::kBytes) return kDeclined;
  return call.machine.heap().text(Tag::kBytes,
                                  std::string(atom_of(call[0]).text).append(atom_of(call[1]).text));
}

Cell subscript_bytes(const Call& call) {
  if (!call.takes(2) || call[0].tag != Tag::kBytes) return kDeclined;
  const std::string_view bytes = atom_of(call[0]).text;
  if (call[1].tag == Tag::kInt && static_cast<size_t>(call[1].word) < bytes.size()) {
    return Cell::integer(static_cast<uint8_t>(bytes[call[1].word]));
  }
  if (call[1].tag != Tag::kSlice) return kDeclined;
  const SliceRange range = resolve_slice(call[1], std::ssize(bytes));
  return range.step == 1
             ? call.machine.heap().text(Tag::kBytes, bytes.substr(range.start, range.count))
             : kDeclined;
}

constexpr BuiltinEntry kBuiltins[] = {
    {Op::kCallMethod, "encode", recode}, {Op::kCallMethod, "decode", recode},
    {Op::kCallMethod, "hex", to_hex},    {Op::kBinary, "+", join_bytes},
    {Op::kGetItem, "", subscript_bytes},
};

}  // namespace

std::span<const BuiltinEntry> byte_builtins() {
  return kBuiltins;
}

}  // namespace chunkwise::codegen
