// The common operations on strs, for text too varied for the memo to help. Whatever needs
// Unicode's tables is done only on ASCII.
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

#include "codegen/machine/builtins.h"
#include "codegen/machine/iterate.h"

namespace chunkwise::codegen {
namespace {

constexpr size_t kNowhere = std::string_view::npos;
constexpr std::string_view kWhitespace = " \t\n\v\f\r\x1c\x1d\x1e\x1f";

std::string_view text_of(Cell cell) {
  return atom_of(cell).text;
}
bool is_str(Cell cell) {
  return cell.tag == Tag::kStr;
}
bool is_ascii(Cell cell) {
  return is_str(cell) && atom_of(cell).is_ascii();
}

bool takes_strs(const Call& call, size_t count) {
  return call.takes(count) && std::ranges::all_of(call.arguments, is_str);
}

Cell subscript(const Call& call) {
  if (!call.takes(2) || !is_ascii(call[0]) || call[1].tag != Tag::kInt) return kDeclined;
  const std::string_view text = text_of(call[0]);
  const int64_t position = call[1].word < 0 ? call[1].word + std::ssize(text) : call[1].word;
  if (position < 0 || position >= std::ssize(text)) return Cell::failed(Failure::kIndexError);
  return call.machine.heap().str(text.substr(position, 1));
}

// The bounds come as separate arguments, so that the memo can hold them.
Cell slice(const Call& call) {
  Heap& heap = call.machine.heap();
  if (!is_str(call[0]) || (call.size() != 4 && call[1].tag != Tag::kSlice)) return kDeclined;
  const Cell* bounds = call.size() == 4 ? &call.arguments[1] : sequence_of(call[1]).items;
  const SliceRange range = resolve_slice(bounds, atom_of(call[0]).size);
  if (is_ascii(call[0]) && range.step == 1)
    return heap.str(text_of(call[0]).substr(range.start, range.count));
  const std::span<const Cell> characters = items_of(call.machine, call[0]);
  std::string result;
  for (int64_t i = 0; i < range.count; ++i)
    result += text_of(characters[range.start + i * range.step]);
  return heap.str(result);
}

Cell add_strs(const Call& call) {
  if (!takes_strs(call, 2)) return kDeclined;
  fmt::memory_buffer result;
  for (const Cell part : call.arguments)
    result.append(text_of(part));
  return call.machine.heap().str({result.data(), result.size()});
}

Cell join(const Call& call) {
  if (!call.takes(2) || !is_str(call[0])) return kDeclined;
  std::string result;
  std::string_view separator;
  for (const Cell part : items_of(call.machine, call[1])) {
    if (!is_str(part)) raise(is(part, kImmediates) ? Failure::kTypeError : Failure::kGiveUp);
    result.append(separator).append(text_of(part));
    separator = text_of(call[0]);
  }
  return call.machine.heap().str(result);
}

Cell has_affix(const Call& call) {
  if (!call.takes(2) || !is_str(call[0])) return kDeclined;
  const bool prefix = call.operation.name == "startswith";
  const std::span<const Cell> affixes =
      call[1].tag == Tag::kTuple ? sequence_of(call[1]).cells() : call.arguments.subspan(1);
  if (!std::ranges::all_of(affixes, is_str)) return kDeclined;
  return Cell::boolean(std::ranges::any_of(affixes, [&](Cell affix) {
    return prefix ? text_of(call[0]).starts_with(text_of(affix))
                  : text_of(call[0]).ends_with(text_of(affix));
  }));
}

Cell change_case(const Call& call) {
  if (!call.takes(1) || !is_ascii(call[0])) return kDeclined;
  std::string text(text_of(call[0]));
  (call.operation.name == "upper" ? absl::AsciiStrToUpper(&text) : absl::AsciiStrToLower(&text));
  return call.machine.heap().str(text);
}

Cell strip(const Call& call) {
  if (!call.takes(1, 2) || !is_str(call[0]) || !is_ascii(call.arguments.back())) return kDeclined;
  const std::string_view unwanted = call.size() == 2 ? text_of(call[1]) : kWhitespace;
  std::string_view text = text_of(call[0]);
  const char side = call.operation.name[0];
  if (side != 'r') text.remove_prefix(std::min(text.find_first_not_of(unwanted), text.size()));
  if (side != 'l') text = text.substr(0, text.find_last_not_of(unwanted) + 1);
  return call.machine.heap().str(text);
}

Cell split_words(const Call& call) {
  if (!call.takes(1) || !is_ascii(call[0])) return kDeclined;
  Heap& heap = call.machine.heap();
  const std::string_view text = text_of(call[0]);
  const Cell list = heap.sequence(Tag::kList);
  for (size_t start = text.find_first_not_of(kWhitespace); start != kNowhere;) {
    const size_t end = text.find_first_of(kWhitespace, start);
    heap.append(sequence_of(list), heap.str(text.substr(start, end - start)));
    start = text.find_first_not_of(kWhitespace, end);
  }
  return list;
}

Cell split(const Call& call) {
  if (!call.takes(2, 3) || !is_str(call[0]) || !is_str(call[1])) return kDeclined;
  if (text_of(call[1]).empty() || (call.size() == 3 && call[2].tag != Tag::kInt)) return kDeclined;
  Heap& heap = call.machine.heap();
  std::string_view rest = text_of(call[0]);
  const Cell list = heap.sequence(Tag::kList);
  while (call.size() == 2 || sequence_of(list).size != call[2].word) {
    const size_t end = rest.find(text_of(call[1]));
    if (end == kNowhere) break;
    heap.append(sequence_of(list), heap.str(rest.substr(0, end)));
    rest.remove_prefix(end + text_of(call[1]).size());
  }
  heap.append(sequence_of(list), heap.str(rest));
  return list;
}

Cell partition(const Call& call) {
  if (!takes_strs(call, 2) || text_of(call[1]).empty()) return kDeclined;
  Heap& heap = call.machine.heap();
  const std::string_view text = text_of(call[0]);
  const size_t start = std::min(text.find(text_of(call[1])), text.size());
  const size_t end = std::min(start + text_of(call[1]).size(), text.size());
  const Cell parts[] = {heap.str(text.substr(0, start)), heap.str(text.substr(start, end - start)),
                        heap.str(text.substr(end))};
  return heap.sequence(Tag::kTuple, parts);
}

Cell find_text(const Call& call) {
  if (!takes_strs(call, 2) || !is_ascii(call[0])) return kDeclined;
  const std::string_view text = text_of(call[0]);
  const std::string& name = call.operation.name;
  const size_t place = name[0] == 'r' ? text.rfind(text_of(call[1])) : text.find(text_of(call[1]));
  if (place != kNowhere) return Cell::integer(static_cast<int64_t>(place));
  return name == "index" ? Cell::failed(Failure::kValueError) : Cell::integer(-1);
}

Cell count_text(const Call& call) {
  if (!takes_strs(call, 2) || text_of(call[1]).empty()) return kDeclined;
  const std::string_view part = text_of(call[1]);
  int64_t count = 0;
  for (size_t at = 0; (at = text_of(call[0]).find(part, at)) != kNowhere; at += part.size())
    ++count;
  return Cell::integer(count);
}

Cell replace(const Call& call) {
  if (!takes_strs(call, 3) || text_of(call[1]).empty()) return kDeclined;
  std::string_view rest = text_of(call[0]);
  std::string result;
  for (size_t at = 0; (at = rest.find(text_of(call[1]))) != kNowhere;) {
    result.append(rest.substr(0, at)).append(text_of(call[2]));
    rest.remove_prefix(at + text_of(call[1]).size());
  }
  return call.machine.heap().str(result.append(rest));
}

template <bool (*kTest)(unsigned char)>
Cell all_characters(const Call& call) {
  if (!call.takes(1) || !is_ascii(call[0])) return kDeclined;
  return Cell::boolean(!text_of(call[0]).empty() && std::ranges::all_of(text_of(call[0]), kTest));
}

Cell all_ascii(const Call& call) {
  return takes_strs(call, 1) ? Cell::boolean(is_ascii(call[0])) : kDeclined;
}

constexpr BuiltinEntry kBuiltins[] = {
    {Op::kGetItem, "", subscript},
    {Op::kGetItem, "", slice},
    {Op::kBinary, "+", add_strs},
    {Op::kCallMethod, "join", join},
    {Op::kCallMethod, "startswith", has_affix},
    {Op::kCallMethod, "endswith", has_affix},
    {Op::kCallMethod, "lower", change_case},
    {Op::kCallMethod, "casefold", change_case},
    {Op::kCallMethod, "upper", change_case},
    {Op::kCallMethod, "strip", strip},
    {Op::kCallMethod, "lstrip", strip},
    {Op::kCallMethod, "rstrip", strip},
    {Op::kCallMethod, "split", split_words},
    {Op::kCallMethod, "split", split},
    {Op::kCallMethod, "partition", partition},
    {Op::kCallMethod, "find", find_text},
    {Op::kCallMethod, "rfind", find_text},
    {Op::kCallMethod, "index", find_text},
    {Op::kCallMethod, "count", count_text},
    {Op::kCallMethod, "replace", replace},
    {Op::kCallMethod, "isdigit", all_characters<absl::ascii_isdigit>},
    {Op::kCallMethod, "isalpha", all_characters<absl::ascii_isalpha>},
    {Op::kCallMethod, "isalnum", all_characters<absl::ascii_isalnum>},
    {Op::kCallMethod, "isascii", all_ascii},
};

}  // namespace

std::span<const BuiltinEntry> text_builtins() {
  return kBuiltins;
}

}  // namespace chunkwise::codegen
