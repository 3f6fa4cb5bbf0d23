#include "machine/text/pattern_syntax.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <charconv>
#include <span>
#include <utility>
#include <vector>

#include "machine/text/utf8.h"

namespace chunkwise::codegen {
namespace {

constexpr int kMaxDepth = 40;
constexpr uint32_t kMaxCount = 1000;
constexpr uint32_t kUnlimited = UINT32_MAX;
constexpr char32_t kMaxCaselessRange = 512;

struct Range {
  char32_t first;
  char32_t last;
};
constexpr Range kAsciiSpaces[] = {{9, 13}, {' ', ' '}};
constexpr Range kSpaces[] = {{9, 13},          {0x1c, ' '},      {0x85, 0x85},     {0xa0, 0xa0},
                             {0x1680, 0x1680}, {0x2000, 0x200a}, {0x2028, 0x2029}, {0x202f, 0x202f},
                             {0x205f, 0x205f}, {0x3000, 0x3000}};

struct Doubt {};

// What is known of a part of the pattern.
struct Part {
  bool may_be_empty = false;
  bool captures_inside = false;
  bool is_capture = false;
  Clue clue;

  bool captures() const { return captures_inside || is_capture; }
};

// Such as `^`, which takes no character.
Part condition() {
  return {.may_be_empty = true, .clue = Clue::of_nothing()};
}

class Translator {
 public:
  Translator(std::string_view pattern, int64_t flags, bool is_wide)
      : rest_(pattern), flags_(flags), last_code_(is_wide ? 0x10ffff : 0x7f) {}

  Translation run() {
    result_.clue = alternatives(0).clue;
    require(rest_.empty());
    return std::move(result_);
  }

 private:
  static void require(bool holds) {
    if (!holds) throw Doubt();
  }
  bool has(int64_t flag) const { return (flags_ & flag) != 0; }
  void write(std::string_view text) { result_.source += text; }

  bool skip(std::string_view text) {
    const bool found = rest_.starts_with(text);
    if (found) rest_.remove_prefix(text.size());
    return found;
  }
  char32_t take() {
    require(!rest_.empty());
    return code_point_of(take_character(rest_));
  }
  std::string_view take_while_in(std::string_view allowed) {
    const std::string_view taken = rest_.substr(0, rest_.find_first_not_of(allowed));
    rest_.remove_prefix(taken.size());
    return taken;
  }
  static uint32_t number_in(std::string_view digits, int base) {
    uint32_t number = 0;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number, base);
    require(error == std::errc() && end == digits.end());
    return number;
  }

  void skip_layout() {
    while (has(kVerbose) && (take_while_in(" \t\n\r\v\f"), skip("#"))) {
      while (!rest_.empty() && !skip("\n"))
        require(take() != '\\');
    }
  }

  // One of those that have been written since the last.
  Part character(bool may_be_any = false) {
    const AsciiSet named = std::exchange(named_, {});
    return {.clue = Clue::of_character(may_be_any ? ~AsciiSet() : named)};
  }

  void write_range(Range range) {
    for (char32_t code = range.first; code <= range.last && code < named_.size(); ++code) {
      named_.set(code);
      if (has(kIgnoreCase) && absl::ascii_isalpha(code)) named_.set(code ^ 0x20);
    }
    fmt::format_to(std::back_inserter(result_.source), "\\x{{{:x}}}", uint32_t{range.first});
    if (range.last == range.first) return;
    fmt::format_to(std::back_inserter(result_.source), "-\\x{{{:x}}}", uint32_t{range.last});
  }

  void write_named(Range range) {
    write_range(range);
    if (range.last < 0x80) return;
    result_.beyond_ascii += range.last;
    if (!has(kIgnoreCase)) return;
    require(range.last - range.first < kMaxCaselessRange && !has(kAsciiClasses));
    require(range.last <= 0xffff);  // Beyond that, CPython 3.11 ignores case only in some sets.
    for (char32_t code = std::max<char32_t>(range.first, 0x80); code < range.last; ++code)
      result_.beyond_ascii += code;
  }

  // PCRE2's own \s is not Python's.
  void write_spaces(bool opposite) {
    char32_t next = 0;
    for (const Range range :
         has(kAsciiClasses) ? std::span<const Range>(kAsciiSpaces) : std::span(kSpaces)) {
      if (range.first > last_code_) break;
      write_range(opposite ? Range{next, range.first - 1} : range);
      next = range.last + 1;
    }
    if (opposite) write_range({next, last_code_});
  }

  // Writes \d and the like, as a member of a set.
  bool skip_class() {
    for (const std::string_view name : {"\\d", "\\D", "\\w", "\\W"}) {
      if (!skip(name)) continue;
      write(name);
      for (size_t code = 0; code < named_.size(); ++code) {
        if (name != "\\d" || absl::ascii_isdigit(code)) named_.set(code);
      }
      return result_.has_classes = true;
    }
    const bool opposite = skip("\\S");
    if (!opposite && !skip("\\s")) return false;
    // Beyond ASCII, PCRE2 would add the other cases of all that it holds.
    require(!(opposite && has(kIgnoreCase) && has(kAsciiClasses)));
    write_spaces(opposite);
    return true;
  }

  char32_t take_literal() {
    if (!skip("\\")) return take();
    const char32_t code = take();
    if (code > 0x7f || !absl::ascii_isalnum(code)) return code;
    const auto letter = static_cast<char>(code);
    if (const size_t at = std::string_view("abtnvfr").find(letter); at != std::string_view::npos)
      return '\a' + at;
    const size_t digits = letter == 'x' ? 2 : letter == 'u' ? 4 : 8;
    require(letter == 'x' || letter == 'u' || letter == 'U');
    const uint32_t number = number_in(rest_.substr(0, digits), 16);
    rest_.remove_prefix(digits);
    return number;
  }

  Part set() {
    const bool is_opposite = skip("^");
    write(is_opposite ? "[^" : "[");
    do {
      if (skip_class()) continue;
      const char32_t first = take_literal();
      const bool is_range = !rest_.starts_with("-]") && skip("-");
      write_named({first, is_range ? take_literal() : first});
    } while (!skip("]"));
    write("]");
    return character(is_opposite);
  }

  Part escape() {
    if (skip("\\A")) return write("\\A"), condition();
    if (skip("\\Z")) return write("\\z"), condition();
    for (const std::string_view boundary : {"\\b", "\\B"}) {
      if (!skip(boundary)) continue;
      write(boundary);
      result_.has_classes = true;
      result_.has_non_boundary |= boundary == "\\B";
      return condition();
    }
    require(rest_.size() > 1);
    if (absl::ascii_isdigit(rest_[1])) {
      take();
      const std::string_view digits = take_while_in("0123456789");
      const uint32_t group = number_in(digits, 10);
      require(digits.size() == 1 && group > 0 && group <= result_.groups && !has(kIgnoreCase));
      write(fmt::format("\\g{{{}}}", group));
      return {.may_be_empty = groups_may_be_empty_[group - 1]};
    }
    write("[");
    if (!skip_class()) {
      const char32_t code = take_literal();
      write_named({code, code});
    }
    write("]");
    return character();
  }

  Part group(int depth) {
    for (const std::string_view kind : {"?:", "?=", "?!", "?<=", "?<!"}) {
      if (!skip(kind)) continue;
      write("(");
      write(kind);
      Part inner = enclosed(depth);
      if (kind == "?:") return inner;
      require(!inner.captures());
      return condition();
    }
    if (skip("?P<")) {
      const std::string_view name = rest_.substr(0, rest_.find('>'));
      result_.names.emplace(name, result_.groups + 1);
      require(skip(name) && skip(">"));
    } else if (skip("?")) {
      // These apply to the whole pattern, and are already among its flags.
      require(!take_while_in("aimsux").empty() && skip(")"));
      return condition();
    }
    const uint32_t index = result_.groups++;
    groups_may_be_empty_.push_back(true);
    write("(");
    const Part inner = enclosed(depth);
    groups_may_be_empty_[index] = inner.may_be_empty;
    return {inner.may_be_empty, inner.captures(), true, inner.clue};
  }

  Part enclosed(int depth) {
    Part inner = alternatives(depth + 1);
    require(skip(")"));
    write(")");
    return inner;
  }

  Part item(int depth) {
    if (skip("(")) return group(depth);
    if (skip("[")) return set();
    if (skip(".")) return write("."), character(/*may_be_any=*/true);
    if (skip("^")) return write("^"), condition();
    if (skip("$")) return write("$"), condition();
    if (rest_.starts_with('\\')) return escape();
    const char32_t code = take();
    write_named({code, code});
    return character();
  }

  // The least and the most.
  std::optional<std::pair<uint32_t, uint32_t>> take_counts() {
    if (skip("*")) return {{0, kUnlimited}};
    if (skip("+")) return {{1, kUnlimited}};
    if (skip("?")) return {{0, 1}};
    const std::string_view before = rest_;
    if (rest_.starts_with("{}") || !skip("{")) return std::nullopt;
    const std::string_view low = take_while_in("0123456789");
    const std::string_view high = skip(",") ? take_while_in("0123456789") : low;
    if (!skip("}")) return rest_ = before, std::nullopt;
    const uint32_t least = low.empty() ? 0 : number_in(low, 10);
    const uint32_t most = high.empty() ? kUnlimited : number_in(high, 10);
    require(least <= kMaxCount && most > 0 && (most <= kMaxCount || high.empty()));
    return {{least, most}};
  }

  // Its clues are added to those of its `sequence`.
  Part repeated_item(int depth, std::vector<Clue>& sequence) {
    Part part = item(depth);
    skip_layout();
    const auto counts = take_counts();
    const auto [least, most] = counts.value_or(std::pair(1U, 1U));
    add_repeats(sequence, part.clue, least, most);
    if (!counts) return part;
    // The two differ on empty turns, and on what an earlier turn has captured. CPython 3.11 has
    // faults of its own in possessive counts.
    require(!part.may_be_empty && (most == 1 || !part.captures_inside) && !skip("+"));
    write(most == kUnlimited ? fmt::format("{{{},}}", least)
                             : fmt::format("{{{},{}}}", least, most));
    if (skip("?")) write("?");
    return {least == 0, part.captures()};
  }

  Part alternatives(int depth) {
    require(depth < kMaxDepth);
    Part all;
    std::vector<Clue> choices;
    while (true) {
      std::vector<Clue> sequence;
      bool may_be_empty = true;
      while (skip_layout(), !rest_.empty() && rest_[0] != '|' && rest_[0] != ')') {
        const Part part = repeated_item(depth, sequence);
        may_be_empty &= part.may_be_empty;
        all.captures_inside |= part.captures();
      }
      all.may_be_empty |= may_be_empty;
      choices.push_back(Clue::of_sequence(sequence));
      if (!skip("|")) break;
      write("|");
    }
    all.clue = Clue::of_choice(choices);
    return all;
  }

  std::string_view rest_;
  const int64_t flags_;
  const char32_t last_code_;
  std::vector<bool> groups_may_be_empty_;
  AsciiSet named_;
  Translation result_;
};

}  // namespace

std::optional<Translation> translate_pattern(std::string_view pattern, int64_t flags,
                                             bool is_wide) {
  constexpr int64_t kKnown =
      kIgnoreCase | kMultiline | kDotAll | kUnicode | kVerbose | kAsciiClasses;
  if ((flags & ~kKnown) != 0) return std::nullopt;
  try {
    return Translator(pattern, flags, is_wide).run();
  } catch (const Doubt&) {
    return std::nullopt;
  }
}

}  // namespace chunkwise::codegen
