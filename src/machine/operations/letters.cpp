// The operations on strs that go by what Unicode says of their characters.
#include <fmt/format.h>

#include <algorithm>

#include "base/text.h"
#include "machine/builtins.h"
#include "machine/text/bytes.h"
#include "machine/text/utf8.h"

namespace chunkwise::codegen {
namespace {

// Its lower case depends on its neighbours.
constexpr std::string_view kCapitalSigma = "\u03a3";

bool takes_str(const Call& call) {
  return call.takes(1) && call[0].tag == Tag::kStr;
}

template <Casing kCasing>
Cell change_case(const Call& call) {
  if (!takes_str(call)) return kDeclined;
  Heap& heap = call.machine.heap();
  char* out = nullptr;
  const Cell flipped = heap.blank_str(text_of(call[0]).size(), atom_of(call[0]).size, out);
  flip_letters(text_of(call[0]), kCasing == Casing::kUpper ? 'a' : 'A', out);
  if (atom_of(flipped).is_ascii()) return flipped;
  fmt::memory_buffer result;
  for (std::string_view rest = text_of(flipped);;) {
    const size_t plain = ascii_prefix(rest);
    result.append(rest.substr(0, plain));
    rest.remove_prefix(plain);
    if (rest.empty()) return heap.loose_str({result.data(), result.size()});
    const std::string_view character = take_character(rest);
    if (kCasing == Casing::kLower && character == kCapitalSigma) return kDeclined;
    result.append(call.machine.characters.recased(kCasing, character));
  }
}

bool is_cased(Characters& characters, std::string_view character) {
  return characters.is(Test::kLower, character) || characters.is(Test::kTitle, character);
}

// title(), or capitalize().
template <bool kEachWord>
Cell raise_initials(const Call& call) {
  if (!takes_str(call)) return kDeclined;
  Characters& characters = call.machine.characters;
  fmt::memory_buffer result;
  bool is_initial = true;
  for (std::string_view rest = text_of(call[0]); !rest.empty();) {
    const std::string_view character = take_character(rest);
    if (character == kCapitalSigma) return kDeclined;
    for (const char byte :
         characters.recased(is_initial ? Casing::kTitle : Casing::kLower, character))
      result.push_back(byte);
    is_initial = kEachWord && !is_cased(characters, character);
  }
  return call.machine.heap().loose_str({result.data(), result.size()});
}

template <Test kTest>
Cell all_characters(const Call& call) {
  if (!takes_str(call)) return kDeclined;
  for (std::string_view rest = text_of(call[0]); !rest.empty();) {
    if (!call.machine.characters.is(kTest, take_character(rest))) return Cell::boolean(false);
  }
  return Cell::boolean(kTest == Test::kPrintable || !text_of(call[0]).empty());
}

template <Test kCase>
Cell all_cased_characters(const Call& call) {
  if (!takes_str(call)) return kDeclined;
  Characters& characters = call.machine.characters;
  bool any = false;
  for (std::string_view rest = text_of(call[0]); !rest.empty();) {
    const std::string_view character = take_character(rest);
    if (characters.is(kCase, character)) {
      any = true;
    } else if (is_cased(characters, character)) {
      return Cell::boolean(false);
    }
  }
  return Cell::boolean(any);
}

Cell all_ascii(const Call& call) {
  return takes_str(call) ? Cell::boolean(atom_of(call[0]).is_ascii()) : kDeclined;
}

Cell ordinal_of(const Call& call) {
  if (!takes_str(call) || atom_of(call[0]).size != 1) return kDeclined;
  return Cell::integer(code_point_of(text_of(call[0])));
}

Cell combining_class(const Call& call) {
  return takes_str(call) && text_of(call[0]).size() == 1 ? Cell::integer(0) : kDeclined;
}

// No form changes ASCII, or joins it to what comes before. So CPython is asked only about each run
// of other characters, with the one before it. Those repeat, and its answers are remembered.
Cell normalize(const Call& call) {
  if (!call.takes(2) || call[0].tag != Tag::kStr || call[1].tag != Tag::kStr ||
      !among(text_of(call[0]), {"NFKD", "NFKC", "NFD", "NFC"})) {
    return kDeclined;
  }
  if (atom_of(call[1]).is_ascii()) return call[1];
  Machine& machine = call.machine;
  fmt::memory_buffer result;
  for (std::string_view rest = text_of(call[1]); !rest.empty();) {
    const size_t plain = ascii_prefix(rest);
    const size_t start = plain == rest.size() || plain == 0 ? plain : plain - 1;
    const size_t end = std::ranges::find_if(rest.substr(plain), is_ascii_byte) - rest.begin();
    result.append(rest.substr(0, start));
    if (start < end) {
      const Cell run[] = {call[0], machine.heap().str(rest.substr(start, end - start))};
      result.append(text_of(checked(machine.evaluate({machine, call.operation, run}))));
    }
    rest.remove_prefix(end);
  }
  return machine.heap().loose_str({result.data(), result.size()});
}

constexpr BuiltinEntry kBuiltins[] = {
    {Op::kCallMethod, "lower", change_case<Casing::kLower>},
    {Op::kCallMethod, "casefold", change_case<Casing::kFold>},
    {Op::kCallMethod, "upper", change_case<Casing::kUpper>},
    {Op::kCallMethod, "title", raise_initials<true>},
    {Op::kCallMethod, "capitalize", raise_initials<false>},
    {Op::kCallMethod, "isalpha", all_characters<Test::kAlpha>},
    {Op::kCallMethod, "isalnum", all_characters<Test::kAlnum>},
    {Op::kCallMethod, "isdecimal", all_characters<Test::kDecimal>},
    {Op::kCallMethod, "isdigit", all_characters<Test::kDigit>},
    {Op::kCallMethod, "isnumeric", all_characters<Test::kNumeric>},
    {Op::kCallMethod, "isspace", all_characters<Test::kSpace>},
    {Op::kCallMethod, "isprintable", all_characters<Test::kPrintable>},
    {Op::kCallMethod, "islower", all_cased_characters<Test::kLower>},
    {Op::kCallMethod, "isupper", all_cased_characters<Test::kUpper>},
    {Op::kCallMethod, "isascii", all_ascii},
    {Op::kCallLibrary, "builtins.ord", ordinal_of},
    {Op::kCallLibrary, "unicodedata.combining", combining_class},
    {Op::kCallLibrary, "unicodedata.normalize", normalize},
};

}  // namespace

std::span<const BuiltinEntry> letter_builtins() {
  return kBuiltins;
}

}  // namespace chunkwise::codegen
