// Cutting, joining and searching strs. A part shares the text of its whole.
#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include <algorithm>

#include "machine/builtins.h"
#include "machine/iterate.h"
#include "machine/table.h"
#include "machine/text/bytes.h"
#include "machine/text/utf8.h"

namespace chunkwise::codegen {
namespace {

// Anything longer is left to CPython, and to its limits.
constexpr int64_t kMostRepeatedBytes = 1 << 20;

bool is_str(Cell cell) {
  return cell.tag == Tag::kStr;
}

bool takes_strs(const Call& call, size_t count) {
  return call.takes(count) && std::ranges::all_of(call.arguments, is_str);
}

Cell part_of(const Call& call, std::string_view part) {
  return call.machine.heap().part_of(atom_of(call[0]), part);
}

Cell str_of(const Call& call, const fmt::memory_buffer& text) {
  return call.machine.heap().loose_str({text.data(), text.size()});
}

// They are in range.
std::string_view characters_at(const Atom& atom, int64_t start, int64_t count) {
  if (atom.is_ascii()) return atom.text.substr(start, count);
  const std::string_view rest = skip_characters(atom.text, start);
  return rest.substr(0, rest.size() - skip_characters(rest, count).size());
}

Cell subscript(const Call& call) {
  if (!call.takes(2) || !is_str(call[0]) || call[1].tag != Tag::kInt) return kDeclined;
  const Atom& text = atom_of(call[0]);
  const int64_t position = call[1].word < 0 ? call[1].word + text.size : call[1].word;
  if (position < 0 || position >= text.size) return Cell::failed(Failure::kIndexError);
  return part_of(call, characters_at(text, position, 1));
}

// The bounds may come as separate arguments.
Cell slice(const Call& call) {
  if (!is_str(call[0]) || (call.size() != 4 && call[1].tag != Tag::kSlice)) return kDeclined;
  const Cell* bounds = call.size() == 4 ? &call.arguments[1] : sequence_of(call[1]).items;
  const Atom& text = atom_of(call[0]);
  const SliceRange range = resolve_slice(bounds, text.size);
  if (range.step == 1) return part_of(call, characters_at(text, range.start, range.count));
  const std::span<const Cell> characters =
      items_of(call.machine, call.machine.heap().kept(call[0]));
  fmt::memory_buffer result;
  for (int64_t i = 0; i < range.count; ++i)
    result.append(text_of(characters[range.start + i * range.step]));
  return str_of(call, result);
}

Cell joined(Heap& heap, std::span<const Cell> parts, const Atom* separator) {
  size_t bytes = 0;
  int64_t size = 0;
  for (const Cell part : parts) {
    bytes += text_of(part).size();
    size += atom_of(part).size;
  }
  const bool separates = separator != nullptr && separator->size > 0 && !parts.empty();
  if (separates) {
    bytes += (parts.size() - 1) * separator->text.size();
    size += (std::ssize(parts) - 1) * separator->size;
  }
  char* out = nullptr;
  const Cell result = heap.blank_str(bytes, size, out);
  for (const Cell& part : parts) {
    if (separates && &part != parts.data()) out = copy_text(separator->text, out);
    out = copy_text(text_of(part), out);
  }
  return result;
}

Cell add_strs(const Call& call) {
  if (!std::ranges::all_of(call.arguments, is_str)) return kDeclined;
  return joined(call.machine.heap(), call.arguments, nullptr);
}

Cell join(const Call& call) {
  if (!call.takes(2) || !is_str(call[0])) return kDeclined;
  Heap& heap = call.machine.heap();
  const std::span<const Cell> parts = items_of(call.machine, heap.kept(call[1]));
  for (const Cell part : parts) {
    if (!is_str(part)) raise(is(part, kImmediates) ? Failure::kTypeError : Failure::kGiveUp);
  }
  return joined(heap, parts, &atom_of(call[0]));
}

Cell repeat(const Call& call) {
  const Cell text = call[is_str(call[0]) ? 0 : 1];
  const Cell count = call[is_str(call[0]) ? 1 : 0];
  if (!is_str(text) || count.tag != Tag::kInt || text_of(text).empty() ||
      count.word > kMostRepeatedBytes / std::ssize(text_of(text))) {
    return kDeclined;
  }
  const int64_t times = std::max<int64_t>(count.word, 0);
  char* out = nullptr;
  const Cell result =
      call.machine.heap().blank_str(times * text_of(text).size(), times * atom_of(text).size, out);
  for (int64_t i = 0; i < times; ++i)
    out = copy_text(text_of(text), out);
  return result;
}

Cell is_inside(const Call& call) {
  if (!takes_strs(call, 2)) return kDeclined;
  return Cell::boolean(find_part(text_of(call[1]), text_of(call[0])) != kNowhere);
}

template <bool (*kHas)(std::string_view, std::string_view)>
Cell has_affix(const Call& call) {
  if (!call.takes(2) || !is_str(call[0])) return kDeclined;
  const std::span<const Cell> affixes =
      call[1].tag == Tag::kTuple ? sequence_of(call[1]).cells() : call.arguments.subspan(1);
  for (const Cell affix : affixes) {
    if (!is_str(affix)) return kDeclined;
    if (kHas(text_of(call[0]), text_of(affix))) return Cell::boolean(true);
  }
  return Cell::boolean(false);
}

Cell remove_prefix(const Call& call) {
  if (!takes_strs(call, 2)) return kDeclined;
  if (!starts_with(text_of(call[0]), text_of(call[1]))) return call[0];
  return part_of(call, text_of(call[0]).substr(text_of(call[1]).size()));
}

Cell remove_suffix(const Call& call) {
  if (!takes_strs(call, 2)) return kDeclined;
  const std::string_view text = text_of(call[0]);
  if (!ends_with(text, text_of(call[1]))) return call[0];
  return part_of(call, text.substr(0, text.size() - text_of(call[1]).size()));
}

enum class Side : uint8_t { kLeft, kRight, kBoth };

template <Side kSide, class Unwanted>
std::string_view trimmed(std::string_view text, Unwanted unwanted) {
  while (kSide != Side::kRight && !text.empty() && unwanted(first_character(text)))
    take_character(text);
  while (kSide != Side::kLeft && !text.empty() && unwanted(last_character(text)))
    text.remove_suffix(last_character(text).size());
  return text;
}

auto space_test(const Call& call, bool wanted = true) {
  return [&characters = call.machine.characters, wanted](std::string_view character) {
    return characters.is(Test::kSpace, character) == wanted;
  };
}

template <Side kSide>
Cell strip(const Call& call) {
  if (!call.takes(1, 2) || !is_str(call[0])) return kDeclined;
  if (call.size() == 1 || call[1].tag == Tag::kNone)
    return part_of(call, trimmed<kSide>(text_of(call[0]), space_test(call)));
  if (!is_str(call[1])) return kDeclined;
  return part_of(call, trimmed<kSide>(text_of(call[0]), [&](std::string_view character) {
                   return find_part(text_of(call[1]), character) != kNowhere;
                 }));
}

template <Side kSide>
size_t find_from(std::string_view text, std::string_view part) {
  return kSide == Side::kLeft ? find_part(text, part) : find_last_part(text, part);
}

// Calls `add` with each piece, beginning from that side. A negative `cuts` is no limit.
template <Side kSide, class Add>
void cut_at(std::string_view text, std::string_view separator, int64_t cuts, Add add) {
  for (size_t at = 0; cuts != 0 && (at = find_from<kSide>(text, separator)) != kNowhere; --cuts) {
    const std::string_view before = text.substr(0, at);
    const std::string_view after = text.substr(at + separator.size());
    add(kSide == Side::kLeft ? before : after);
    text = kSide == Side::kLeft ? after : before;
  }
  add(text);
}

template <Side kSide, class Add>
void cut_at_spaces(const Call& call, int64_t cuts, Add add) {
  std::string_view text = text_of(call[0]);
  if (kSide == Side::kLeft && cuts < 0 && text.size() < kWindow && atom_of(call[0]).is_ascii()) {
    const uint64_t solid = places_where(text.data(), text.size(), [](const char* p) {
      const Bytes16 bytes = load_bytes(p);
      return equal_to(_mm_or_si128(between(bytes, '\t', '\r'), between(bytes, '\x1c', ' ')), 0);
    });
    for (uint64_t starts = solid & ~(solid << 1); starts != 0; starts &= starts - 1) {
      const int start = std::countr_zero(starts);
      add(text.substr(start, std::countr_one(solid >> start)));
    }
    return;
  }
  for (; !(text = trimmed<kSide>(text, space_test(call))).empty(); --cuts) {
    if (cuts == 0) return add(text);
    const std::string_view rest = trimmed<kSide>(text, space_test(call, false));
    add(kSide == Side::kLeft ? text.substr(0, text.size() - rest.size())
                             : text.substr(rest.size()));
    text = rest;
  }
}

// False, having called nothing, for arguments that are left to CPython.
template <Side kSide, class Add>
bool for_each_piece(const Call& call, Add add) {
  if (!is_str(call[0]) || call.size() > 3) return false;
  Cell limit = call.size() == 3 ? call[2] : Cell::integer(-1);
  if (!call.operation.keywords.empty()) {
    if (call.size() == 3 || !call.only_keywords({"maxsplit"})) return false;
    limit = call.arguments.back();
  }
  if (limit.tag != Tag::kInt) return false;
  const int64_t cuts = std::max<int64_t>(limit.word, -1);
  if (call.size() == 1 || call[1].tag == Tag::kNone)
    return cut_at_spaces<kSide>(call, cuts, add), true;
  if (!is_str(call[1])) return false;
  if (text_of(call[1]).empty()) raise(Failure::kValueError);
  cut_at<kSide>(text_of(call[0]), text_of(call[1]), cuts, add);
  return true;
}

template <Side kSide>
Cell split(const Call& call) {
  Heap& heap = call.machine.heap();
  const Cell list = heap.sequence(Tag::kList);
  const auto add = [&](std::string_view piece) {
    heap.append(sequence_of(list), heap.padded_str(piece));
  };
  if (!for_each_piece<kSide>(call, add)) return kDeclined;
  if (kSide == Side::kRight) std::ranges::reverse(sequence_of(list).cells());
  return list;
}

template <Side kSide>
std::array<std::string_view, 3> partitioned(const Call& call) {
  const std::string_view text = text_of(call[0]);
  const size_t at = find_from<kSide>(text, text_of(call[1]));
  const size_t start = at != kNowhere ? at : kSide == Side::kLeft ? text.size() : 0;
  const size_t end = at != kNowhere ? at + text_of(call[1]).size() : start;
  return {text.substr(0, start), text.substr(start, end - start), text.substr(end)};
}

template <Side kSide>
Cell partition(const Call& call) {
  if (!takes_strs(call, 2) || text_of(call[1]).empty()) return kDeclined;
  Heap& heap = call.machine.heap();
  const auto [before, separator, after] = partitioned<kSide>(call);
  return heap.sequence(Tag::kTuple, std::array{heap.padded_str(before), heap.padded_str(separator),
                                               heap.padded_str(after)});
}

// The part of the receiver that the arguments from the third pick. None if they are not plain.
std::optional<std::string_view> searched_part(const Call& call) {
  if (!call.takes(2, 4) || !is_str(call[0]) || !is_str(call[1])) return std::nullopt;
  if (call.size() == 2) return text_of(call[0]);
  const Cell bounds[] = {call[2], call.size() == 4 ? call[3] : Cell::none(), Cell::none()};
  // An empty part is not found beyond the end, which a slice cannot show.
  if (text_of(call[1]).empty() || bounds[0].tag != Tag::kInt ||
      !is(bounds[1], Tag::kInt | Tag::kNone)) {
    return std::nullopt;
  }
  const SliceRange range = resolve_slice(bounds, atom_of(call[0]).size);
  return characters_at(atom_of(call[0]), range.start, range.count);
}

template <Side kSide, bool kRaises>
Cell find_text(const Call& call) {
  const std::optional<std::string_view> text = searched_part(call);
  if (!text) return kDeclined;
  const size_t place = find_from<kSide>(*text, text_of(call[1]));
  if (place == kNowhere) return kRaises ? Cell::failed(Failure::kValueError) : Cell::integer(-1);
  const std::string_view before(text_of(call[0]).data(), text->data() + place);
  return Cell::integer(atom_of(call[0]).is_ascii() ? std::ssize(before) : count_characters(before));
}

Cell count_text(const Call& call) {
  const std::optional<std::string_view> text = searched_part(call);
  if (!text || text_of(call[1]).empty()) return kDeclined;
  int64_t pieces = 0;
  cut_at<Side::kLeft>(*text, text_of(call[1]), -1, [&](std::string_view) { ++pieces; });
  return Cell::integer(pieces - 1);
}

Cell replace(const Call& call) {
  if (!call.takes(3, 4) || !std::ranges::all_of(call.arguments.first(3), is_str) ||
      text_of(call[1]).empty() || (call.size() == 4 && call[3].tag != Tag::kInt)) {
    return kDeclined;
  }
  if (find_part(text_of(call[0]), text_of(call[1])) == kNowhere) return call[0];
  fmt::memory_buffer result;
  std::string_view between;
  const int64_t cuts = call.size() == 4 ? std::max<int64_t>(call[3].word, -1) : -1;
  cut_at<Side::kLeft>(text_of(call[0]), text_of(call[1]), cuts, [&](std::string_view piece) {
    if (result.size() > text_of(call[0]).size() + kMostRepeatedBytes) give_up();
    result.append(std::exchange(between, text_of(call[2])));
    result.append(piece);
  });
  return str_of(call, result);
}

Cell translate(const Call& call) {
  if (!call.takes(2) || !is_str(call[0]) || call[1].tag != Tag::kDict) return kDeclined;
  fmt::memory_buffer result;
  for (std::string_view rest = text_of(call[0]); !rest.empty();) {
    const std::string_view character = take_character(rest);
    const Cell* to =
        find_plain(call.machine, table_of(call[1]), Cell::integer(code_point_of(character)));
    if (to == nullptr || is_str(*to)) {
      result.append(to == nullptr ? character : text_of(*to));
    } else if (to->tag == Tag::kInt && to->word >= 0 && to->word < 0xd800) {
      result.append(character_of(to->word));
    } else if (to->tag != Tag::kNone) {
      return kDeclined;
    }
    if (result.size() > text_of(call[0]).size() + kMostRepeatedBytes) return kDeclined;
  }
  return str_of(call, result);
}

// ljust, rjust and zfill.
Cell pad(const Call& call) {
  const char how = call.operation.name.text()[0];
  if (!call.takes(2, how == 'z' ? 2 : 3) || !is_str(call[0]) || call[1].tag != Tag::kInt ||
      call[1].word > kMostRepeatedBytes ||
      (call.size() == 3 && (!is_str(call[2]) || atom_of(call[2]).size != 1))) {
    return kDeclined;
  }
  const std::string_view text = text_of(call[0]);
  const std::string_view fill = call.size() == 3 ? text_of(call[2]) : how == 'z' ? "0" : " ";
  const bool has_sign = how == 'z' && (text.starts_with('-') || text.starts_with('+'));
  const size_t before = how == 'l' ? text.size() : has_sign ? 1 : 0;
  fmt::memory_buffer result;
  result.append(text.substr(0, before));
  for (int64_t size = atom_of(call[0]).size; size < call[1].word; ++size)
    result.append(fill);
  result.append(text.substr(before));
  return str_of(call, result);
}

// With no list made, and nothing interned.
template <Side kSide>
Cell piece_of_split(const Call& call) {
  const auto index = static_cast<int32_t>(call.operation.index);
  absl::InlinedVector<std::string_view, 16> pieces;
  if (!for_each_piece<kSide>(call, [&](std::string_view piece) { pieces.push_back(piece); }))
    give_up();
  const int64_t position = index < 0 ? index + std::ssize(pieces) : index;
  if (position < 0 || position >= std::ssize(pieces)) return Cell::failed(Failure::kIndexError);
  return part_of(call, pieces[kSide == Side::kLeft ? position : pieces.size() - 1 - position]);
}

template <Side kSide>
Cell piece_of_partition(const Call& call) {
  if (!takes_strs(call, 2)) give_up();
  if (text_of(call[1]).empty()) return Cell::failed(Failure::kValueError);
  const auto index = static_cast<int32_t>(call.operation.index);
  if (index < -3 || index > 2) return Cell::failed(Failure::kIndexError);
  return part_of(call, partitioned<kSide>(call).at((index + 3) % 3));
}

constexpr BuiltinEntry kBuiltins[] = {
    {Op::kGetItem, "", slice},
    {Op::kGetItem, "", subscript},
    {Op::kBinary, "+", add_strs},
    {Op::kConcatenate, "", add_strs},
    {Op::kBinary, "*", repeat},
    {Op::kCompare, "in", is_inside},
    {Op::kCallMethod, "join", join},
    {Op::kCallMethod, "startswith", has_affix<starts_with>},
    {Op::kCallMethod, "endswith", has_affix<ends_with>},
    {Op::kCallMethod, "removeprefix", remove_prefix},
    {Op::kCallMethod, "removesuffix", remove_suffix},
    {Op::kCallMethod, "strip", strip<Side::kBoth>},
    {Op::kCallMethod, "lstrip", strip<Side::kLeft>},
    {Op::kCallMethod, "rstrip", strip<Side::kRight>},
    {Op::kCallMethod, "split", split<Side::kLeft>},
    {Op::kCallMethod, "rsplit", split<Side::kRight>},
    {Op::kCallMethod, "partition", partition<Side::kLeft>},
    {Op::kCallMethod, "rpartition", partition<Side::kRight>},
    {Op::kCallMethod, "piece of split", piece_of_split<Side::kLeft>},
    {Op::kCallMethod, "piece of rsplit", piece_of_split<Side::kRight>},
    {Op::kCallMethod, "piece of partition", piece_of_partition<Side::kLeft>},
    {Op::kCallMethod, "piece of rpartition", piece_of_partition<Side::kRight>},
    {Op::kCallMethod, "find", find_text<Side::kLeft, false>},
    {Op::kCallMethod, "rfind", find_text<Side::kRight, false>},
    {Op::kCallMethod, "index", find_text<Side::kLeft, true>},
    {Op::kCallMethod, "rindex", find_text<Side::kRight, true>},
    {Op::kCallMethod, "count", count_text},
    {Op::kCallMethod, "replace", replace},
    {Op::kCallMethod, "translate", translate},
    {Op::kCallMethod, "ljust", pad},
    {Op::kCallMethod, "rjust", pad},
    {Op::kCallMethod, "zfill", pad},
};

}  // namespace

std::span<const BuiltinEntry> text_builtins() {
  return kBuiltins;
}

}  // namespace chunkwise::codegen
