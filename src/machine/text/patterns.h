// Regular expressions, compiled to machine code by PCRE2, for the patterns and the text on which
// that and Python's `re` are sure to agree. One thread.
#pragma once

#include <array>
#include <memory>
#include <optional>

#include "base/hash_tables.h"
#include "machine/objects.h"
#include "machine/text/pattern_syntax.h"

struct pcre2_real_code_8;
struct pcre2_real_match_data_8;

namespace chunkwise::codegen {

class Machine;

enum class Anchor : uint8_t { kNone, kStart, kBoth };

// One pattern, for one anchor and for either ASCII or any text.
class Matcher {
 public:
  Matcher(const Translation& translation, int64_t flags, Anchor anchor, bool is_wide);
  Matcher(const Matcher&) = delete;
  ~Matcher();

  bool works() const { return data_ != nullptr; }
  // With `must_advance`, a match at `from` may not be empty. Throws TooHard.
  bool find(std::string_view text, size_t from, bool must_advance);
  // Of the last match: the bytes at which each group starts and ends, or SIZE_MAX.
  const size_t* spans() const { return spans_; }

  struct TooHard {};

 private:
  pcre2_real_code_8* code_ = nullptr;
  pcre2_real_match_data_8* data_ = nullptr;
  const size_t* spans_ = nullptr;
  std::unique_ptr<ClueFinder> clue_;
};

class Pattern {
 public:
  // `compiled` is a kBuilt of `re.compile`.
  explicit Pattern(Cell compiled);

  Cell compiled() const { return compiled_; }
  // Null if it is left to CPython.
  const Translation* translation() const { return wide_ ? &*wide_ : nullptr; }

 private:
  friend class Patterns;

  Cell compiled_;
  int64_t flags_ = 0;
  std::optional<Translation> narrow_;
  std::optional<Translation> wide_;
  std::array<std::optional<Matcher>, 6> matchers_;
};

class Patterns {
 public:
  explicit Patterns(Machine& machine) : machine_(machine) {}

  // Takes a str or a compiled pattern, and flags or an unbound cell. Null if CPython refuses them,
  // or if there have been too many.
  Pattern* find(Cell pattern, Cell flags);
  // Null if only CPython can tell what it matches in this text.
  Matcher* matcher(Pattern& pattern, Anchor anchor, const Atom& text);
  void mark();

 private:
  struct Known {
    Cell pattern;
    Cell flags;
    std::unique_ptr<Pattern> compiled;
  };
  struct Recent {
    Cell pattern;
    Cell flags;
    Pattern* compiled = nullptr;
  };
  static constexpr int kRecentBits = 6;

  std::unique_ptr<Pattern> compile(Cell pattern, Cell flags);
  bool agree_on_all(const Pattern& pattern, std::string_view text);
  bool agree_on_classes(std::string_view character);
  bool agree_on_case(std::string_view character);

  Machine& machine_;
  std::array<Recent, size_t{1} << kRecentBits> recent_;
  FlatMap<std::pair<int64_t, int64_t>, Known> known_;  // By their words.
  FlatMap<uint32_t, bool> agreements_;                 // By code point and question.
};

}  // namespace chunkwise::codegen
