#include "machine/text/patterns.h"

#define PCRE2_CODE_UNIT_WIDTH 8
#include <fmt/format.h>
#include <pcre2.h>

#include "base/probe.h"
#include "machine/machine.h"
#include "machine/text/bytes.h"
#include "machine/text/utf8.h"

namespace chunkwise::codegen {
namespace {

constexpr size_t kMaxPatterns = 4096;

PCRE2_SPTR bytes_of(std::string_view text) {
  return reinterpret_cast<PCRE2_SPTR>(text.data());
}

uint32_t options_for(int64_t flags, Anchor anchor, bool is_wide) {
  const auto option = [](bool wanted, uint32_t bits) { return wanted ? bits : 0; };
  // PCRE2 10.42 misses matches when it reasons about where one can start. With no short cut at all
  // it tries what CPython tries, in the same order.
  constexpr uint32_t kAsWritten =
      PCRE2_NO_START_OPTIMIZE | PCRE2_NO_DOTSTAR_ANCHOR | PCRE2_NO_AUTO_POSSESS;
  return kAsWritten | PCRE2_ALT_CIRCUMFLEX | option((flags & kIgnoreCase) != 0, PCRE2_CASELESS) |
         option((flags & kMultiline) != 0, PCRE2_MULTILINE) |
         option((flags & kDotAll) != 0, PCRE2_DOTALL) | option(is_wide, PCRE2_UTF) |
         option(is_wide && (flags & kAsciiClasses) == 0, PCRE2_UCP) |
         option(anchor != Anchor::kNone, PCRE2_ANCHORED);
}

// For asking PCRE2 what it makes of a character.
Matcher make_probe(const char* source, int64_t flags) {
  return {{source}, flags, Anchor::kBoth, true};
}

bool matches(Matcher& probe, std::string_view text) {
  return probe.works() && probe.find(text, 0, false);
}

}  // namespace

Matcher::Matcher(const Translation& translation, int64_t flags, Anchor anchor, bool is_wide) {
  const std::string source =
      fmt::format("(*LF)(?:{}){}", translation.source, anchor == Anchor::kBoth ? "\\z" : "");
  int error = 0;
  size_t place = 0;
  code_ = pcre2_compile(bytes_of(source), source.size(), options_for(flags, anchor, is_wide),
                        &error, &place, nullptr);
  if (code_ == nullptr || pcre2_jit_compile(code_, PCRE2_JIT_COMPLETE) != 0) return;
  data_ = pcre2_match_data_create_from_pattern(code_, nullptr);
  if (data_ != nullptr) spans_ = pcre2_get_ovector_pointer(data_);
  if (!is_wide && anchor == Anchor::kNone) clue_ = std::make_unique<ClueFinder>(translation.clue);
}

Matcher::~Matcher() {
  pcre2_match_data_free(data_);
  pcre2_code_free(code_);
}

bool Matcher::find(std::string_view text, size_t from, bool must_advance) {
  if (clue_ && clue_->rules_out(text.substr(from))) return false;
  const int result = pcre2_jit_match(code_, bytes_of(text), text.size(), from,
                                     must_advance ? PCRE2_NOTEMPTY_ATSTART : 0, data_, nullptr);
  if (result < PCRE2_ERROR_NOMATCH) throw TooHard();  // It has run out of stack or of steps.
  return result >= 0;
}

Pattern::Pattern(Cell compiled) : compiled_(compiled) {
  const std::span<const Value> parts = atom_of(compiled).value->items();
  if (parts.size() != 2 || parts[0].kind() != Kind::kStr || parts[1].kind() != Kind::kInt) {
    return;
  }
  flags_ = parts[1].number();
  wide_ = translate_pattern(parts[0].text(), flags_, true);
  if (wide_ && wide_->beyond_ascii.empty())
    narrow_ = translate_pattern(parts[0].text(), flags_, false);
}

std::unique_ptr<Pattern> Patterns::compile(Cell pattern, Cell flags) {
  static const Instruction kCompile{.op = Op::kCallLibrary, .name = "re.compile"};
  const Cell arguments[] = {pattern, flags};
  const Cell compiled =
      machine_.evaluate({machine_, kCompile, std::span(arguments).first(flags.bound() ? 2 : 1)});
  if (compiled.tag != Tag::kBuilt) return nullptr;
  auto made = std::make_unique<Pattern>(compiled);
  const auto is_plain = [&](char32_t code) { return agree_on_case(character_of(code)); };
  if (made->wide_ && (made->flags_ & kIgnoreCase) != 0 &&
      !std::ranges::all_of(made->wide_->beyond_ascii, is_plain)) {
    made->wide_.reset();
  }
  return made;
}

Pattern* Patterns::find(Cell pattern, Cell flags) {
  if (!is(pattern, Tag::kStr | Tag::kBuilt) || !is(flags, Tag::kUnbound | Tag::kInt | Tag::kBuilt))
    return nullptr;
  pattern = machine_.heap().kept(pattern);
  const std::pair words(pattern.word, flags.word);
  Recent& recent = recent_[hash_word(pattern.word) >> (64 - kRecentBits)];
  if (recent.pattern == pattern && recent.flags == flags) return recent.compiled;
  auto found = known_.find(words);
  if (found == known_.end()) {
    if (known_.size() >= kMaxPatterns) return nullptr;
    found = known_.emplace(words, Known{pattern, flags, compile(pattern, flags)}).first;
  }
  if (found->second.flags.tag != flags.tag) return nullptr;
  recent = {pattern, flags, found->second.compiled.get()};
  return recent.compiled;
}

void Patterns::mark() {
  for (const auto& [words, known] : known_) {
    machine_.heap().mark(std::array{known.pattern, known.flags,
                                    known.compiled ? known.compiled->compiled() : Cell()});
  }
}

bool Patterns::agree_on_classes(std::string_view character) {
  thread_local Matcher word = make_probe("\\w", 0);
  thread_local Matcher digit = make_probe("\\d", 0);
  Characters& characters = machine_.characters;
  return characters.is(Test::kAlnum, character) == matches(word, character) &&
         characters.is(Test::kDecimal, character) == matches(digit, character);
}

// They differ on letters with more than two forms, such as the Kelvin sign and the dotless i.
bool Patterns::agree_on_case(std::string_view character) {
  constexpr std::string_view kSharpS = "\u00df";  // Its upper case is SS, which neither matches.
  if (character == kSharpS) return true;
  thread_local Matcher twice = make_probe("(.)\\1", kIgnoreCase);
  const auto recased = [&](Casing casing, std::string_view from) {
    return std::string(machine_.characters.recased(casing, from));
  };
  const std::string lower = recased(Casing::kLower, character);
  const std::string upper = recased(Casing::kUpper, character);
  return count_code_points(lower) == 1 && count_code_points(upper) == 1 &&
         (character == lower || character == upper) && recased(Casing::kLower, upper) == lower &&
         recased(Casing::kUpper, lower) == upper && matches(twice, lower + upper);
}

bool Patterns::agree_on_all(const Pattern& pattern, std::string_view text) {
  const bool by_case = (pattern.flags_ & kIgnoreCase) != 0;
  const bool by_class = pattern.wide_->has_classes;
  while (text.remove_prefix(ascii_prefix(text)), !text.empty()) {
    const std::string_view character = take_character(text);
    const char32_t code = code_point_of(character);
    if (code >= 0xd800 && code < 0xe000) return false;  // PCRE2 must not be given a surrogate.
    if (!by_case && !by_class) continue;
    const uint32_t key = code << 2 | (by_case ? 2 : 0) | (by_class ? 1 : 0);
    auto known = agreements_.find(key);
    if (known == agreements_.end()) {
      const bool agree =
          (!by_case || agree_on_case(character)) && (!by_class || agree_on_classes(character));
      known = agreements_.emplace(key, agree).first;
    }
    if (!known->second) return false;
  }
  return true;
}

Matcher* Patterns::matcher(Pattern& pattern, Anchor anchor, const Atom& text) {
  // Whether \B matches in empty text depends on the version of Python.
  if (!pattern.wide_ || (text.size == 0 && pattern.wide_->has_non_boundary)) return nullptr;
  if (!text.is_ascii() && !agree_on_all(pattern, text.text)) return nullptr;
  const bool is_wide = !text.is_ascii() || !pattern.narrow_;
  std::optional<Matcher>& matcher =
      pattern.matchers_[2 * static_cast<size_t>(anchor) + (is_wide ? 1 : 0)];
  if (!matcher) {
    matcher.emplace(is_wide ? *pattern.wide_ : *pattern.narrow_, pattern.flags_, anchor, is_wide);
    if (matcher->works()) CW_PROBE("codegen.pattern_compiled");
  }
  return matcher->works() ? &*matcher : nullptr;
}

}  // namespace chunkwise::codegen
