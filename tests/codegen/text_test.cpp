// Operations on random strs, with random patterns and formats, against CPython.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cstdlib>

#include "base/probe.h"
#include "codegen/compile.h"
#include "engine_pair.h"
#include "grammar.h"
#include "machine/text/utf8.h"

namespace chunkwise {
namespace {

// CHUNKWISE_TEXT_ROUNDS asks for more rounds, each with the seed after the last.
template <class Round>
void for_each_seed(Round round) {
  const auto number = [](const char* name, uint64_t otherwise) {
    const char* const text = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
    return text != nullptr ? std::stoull(text) : otherwise;
  };
  const uint64_t first = number("CHUNKWISE_SEED", 1);
  for (uint64_t seed = first; seed < first + number("CHUNKWISE_TEXT_ROUNDS", 1); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    round(random);
  }
}

const std::vector<std::string_view> kPlain = {"a",  "a", "b", "ab", "A", "B", "k",  "s", "i",  "1",
                                              "20", " ", " ", ".",  "-", "_", "\n", ",", "aab"};
const std::vector<std::string_view> kOdd = {
    "é",       "É",      "e\u0301", "\u0323", "ß",      "ẞ",      "ſ",  "\u212a", "İ",  "ı",  "µ",
    "Σ",       "ς",      "σ",       "ǅ",      "ﬁ",      "送",     "한", "٣",      "²",  "½",  "Ⅷ",
    "ª",       "\u00a0", "\u0085",  "\u2028", "\u180e", "\u200b", "🎁", "\x1c",   "\r", "\t", "\v",
    {"\0", 1}, "\x7f",   "{",       "}",      "]",      "\\",     "ÿ",  "Я",      "я"};

std::string random_text(std::mt19937_64& random, size_t most_parts) {
  const bool is_odd = random() % 2 == 0;
  std::string text;
  for (size_t parts = random() % (most_parts + 1); parts > 0; --parts) {
    const auto& choices = is_odd && random() % 4 == 0 ? kOdd : kPlain;
    text += choices[random() % choices.size()];
  }
  return text;
}

constexpr const char* kLoop = R"(
    out = None
    TABLE = str.maketrans({{"a": "xy", "é": 101, "1": None}})
    def seen(m):
        return m and (m.span(), m[0], m.groups(), m.groupdict(), m.start(), m.end(0))
    for t in txns:
        s, u, k, x = t.s, t.u, t.k, t.x
        try:
            out = {}
        except IndexError:
            out = "index"
        except ValueError:
            out = "value"
        except (TypeError, AttributeError):
            out = "type"
    return out)";

struct TextTable : TestTable {
  TextTable() : TestTable({"s str", "u str", "k int", "x float"}) {}

  EnginePair run(const std::string& expression) const {
    return {{fmt::format(fmt::runtime(kLoop), expression), schema}, *this, host_cpu_level()};
  }
  size_t declined(const std::string& expression) const {
    SCOPED_TRACE(expression);
    return run(expression).compare_rows();
  }
};

TEST(NativeText, Methods) {
  for_each_seed([](std::mt19937_64& random) {
    TextTable table;
    for (int row = 0; row < 1500; ++row) {
      table.add({random_text(random, row % 3 == 0 ? 40 : 6), random_text(random, 2),
                 static_cast<int64_t>(random() % 12) - 4, 0.0});
    }
    for (const char* expression :
         {"s.lower(), s.upper(), s.casefold(), s.title(), s.capitalize(), s.swapcase()",
          "u.isalpha(), u.isalnum(), u.isdigit(), u.isdecimal(), u.isnumeric(), u.isspace()",
          "u.isprintable(), u.islower(), u.isupper(), u.isascii(), bool(u), len(s.upper())",
          "s.strip(), s.lstrip(u), s.rstrip(None), s.strip(u), s.removeprefix(u)",
          "s.removesuffix(u)",
          "s.split(), s.rsplit(None, k), s.split(maxsplit=k), s.split(u, k), s.rsplit(u, k)",
          "s.partition(u), s.rpartition(u), s.partition(u)[2], s.rpartition(u)[-3]",
          "s.split(u)[1]",
          "s.rsplit(u, 1)[0], s.split(u)[-1]",
          "s.lower().split()[-2]",
          "s.find(u), s.rfind(u), s.find(u, k), s.rfind(u, k, -1), s.count(u), s.count(u, k)",
          "s.index(u), s.rindex(u)",
          "s[k]",
          "s[k:], s[:k], s[2:k], s[::-1], s[k:][:3].upper()",
          "u in s, u in s.lower(), s.startswith(u), s[1:].endswith(u), s.endswith((u, 'b'))",
          "s.replace(u, 'é'), s.replace('a', u, k), s.translate(TABLE), u * k, k * u",
          "u.zfill(k), u.ljust(k), u.rjust(k, 'é'), u.join(s), '--'.join([s, u, s]) + u",
          "[(c.upper(), ord(c), unicodedata.combining(c)) for c in s.strip() if not c.isdigit()]",
          "[unicodedata.normalize(form, s) for form in ('NFC', 'NFD', 'NFKC', 'NFKD')]",
          "(s or u).lower() == u.lower(), (s[:2] if k else u).strip() in {'a', 'b '}"}) {
      EXPECT_EQ(table.declined(expression), 0) << expression;
    }
  });
}

// The seeds' rows are drawn from few strs, or many, so that memos hit, grow and pause.
TEST(NativeText, LooseAndRememberedTextLastsAsLongAsItIsUsed) {
  const char* const loop = R"(
    seen, longest, last, kept, total = Counter(), "", None, [], 0
    for t in txns:
        text = (t.s + t.u).lower()
        for word in ("ab", "é", t.u):
            total += word in text
            text = text.replace(word, " ").strip()
        if len(text) > len(longest):
            longest = text
        seen[f"{t.k:03d}/{t.u[:1]}"] += 1
        total += len(f"{t.row % 40000}:{t.k}".lstrip("1"))
        found = re.search(r"(\d+)(.)?", t.s.upper())
        if found and t.k == 0:
            last = found[1]
            kept.append(found.groups()))";
  for (const size_t distinct : {20, 100'000}) {
    TextTable table;
    for (size_t row = 0; row < 40'000; ++row) {
      std::mt19937_64 random(row % distinct);
      table.add(
          {random_text(random, 12), random_text(random, 2), static_cast<int64_t>(row % 7), 0.0});
    }
    table.merge_repeated_texts();
    const uint64_t collections = probe_counter("codegen.collection").load();
    EnginePair({loop, table.schema}, table, host_cpu_level()).compare_stretch();
    EXPECT_GT(probe_counter("codegen.collection").load(), collections);
  }
}

// Whatever mixes a field with constants, other fields, the carry and containers that change.
TEST(NativeText, OnlyWhatDependsOnOneFieldIsKeptByEntry) {
  const Grammar grammar = {
      {'S',
       {4,
        {"t.s",
         "t.s",
         "(t.m or 'none')",
         "'a b'",
         "t.u",
         "last",
         "$S.lower()",
         "$S.strip()",
         "$S[:$N]",
         "($S + $S)",
         "('%s:%d' % ($S, $N))",
         "clean($S)",
         "noisy($S)",
         "$L[0]",
         "($S if $B else $S)",
         "''.join(c for c in $S if $B and c != 'a')",
         "str(t.m)",
         "re.sub('[ab]', '', $S)",
         "NAMES.get($S, $S)",
         "safely(t.m)"}}},
      {'N',
       {3,
        {"1", "2", "len(t.s)", "t.k", "total % 3", "len($S)", "$S.count('a')", "len($L)",
         "grown($L)", "sum(c.isdigit() for c in $S)", "len(LISTS.get($S, ()))"}}},
      {'B',
       {2,
        {"t.m", "'a' in t.s", "t.m is None", "$S.startswith('a')", "$S in NAMES", "$S == $S",
         "$S < 'b'", "$N > 1", "($B and $B)", "re.search('a.', $S)"}}},
      {'L', {0, {"$S.split('a')", "[$S, $S]", "parts($S)"}}},
      {'T',
       {2,
        {"last = $S[:9]", "total += $N", "word = $S\n        seen[word] += len(word)",
         "if $B:\n            continue", "if $B:\n            last = $S[:9]",
         "n = 0\n        for c in $S:\n            n += ord(c)\n        total += n",
         "for i in range(2):\n            total += $N\n            last = $S[:9]",
         "seen[$S] += 1"}}}};
  const std::string start = R"(
    NAMES, LISTS = {"a": "b", "": "1"}, {"a": [1], "b": [2, 3]}
    seen, last, total, calls = Counter(), "", 0, [0]
    def clean(text):
        for prefix in ("a", " "):
            if text.startswith(prefix):
                return text[1:].upper()
        return text.title()
    def noisy(text):
        calls[0] += 1
        return text.upper()
    def parts(text):
        return text.lower().split("b")
    def grown(items):
        items.append("")
        return len(items)
    def safely(text):
        try:
            return text.split()[1]
        except (AttributeError, IndexError):
            return "no"
    for t in txns:)";
  for_each_seed([&](std::mt19937_64& random) {
    std::vector<TestTable> tables(2, TestTable({"s str", "u str", "m str?", "k int"}));
    for (TestTable& table : tables) {
      for (int row = 0; row < 600; ++row) {
        const std::string memo = random_text(random, 1);
        table.add({random_text(random, row % 2 + 1), random_text(random, 1),
                   row % 3 == 0 ? Field() : Field(memo), static_cast<int64_t>(row % 3)});
      }
      table.merge_repeated_texts();
    }
    const uint64_t before = probe_counter("codegen.entry_run");
    for (int count = 0; count < 25; ++count) {
      std::string loop = start;
      for (int line = 0; line < 3; ++line)
        loop += "\n        " + expand(grammar, 'T', 4, random);
      SCOPED_TRACE(loop);
      EnginePair({loop, tables[0].schema}, tables[0], host_cpu_level()).compare_stretch(&tables[1]);
    }
    EXPECT_GT(probe_counter("codegen.entry_run"), before + 20);
  });
}

const Grammar kPatterns = {
    {'P', {2, {"$I", "$I$I", "$I$P", "$I$P", "$I$I$P", "$P|$P", "$P|", "$A$P", "$P$A"}}},
    {'I',
     {3,
      {"$C", "$C", "$C$Q", "($P)", "($P)$Q", "(?:$P)$Q", "(?P<n>$P)", "(?=$P)", "(?!$P)", "(?<=$C)",
       "(?<!$C$C)", "($C)\\1", "(?:$P)?", "($P)?", "(?>$C)", "a++", " ", "#a\n"}}},
    {'Q',
     {0,
      {"*", "+", "?", "*?", "+?", "??", "{2}", "{1,}", "{,2}", "{1,2}?", "{,}", "{02}", "+", "*"}}},
    {'A', {0, {"^", "\\b", "\\b", "\\B", "\\A", "\\Z", "$D", "$D"}}},
    {'C', {0, {"a",     "a",   "b",   "B",   "k",     "1",       ".",     ".",       "\\.",
               "\\ ",   "-",   "\\n", "é",   "\\xc9", "ß",       "\\w",   "\\w",     "\\W",
               "\\d",   "\\D", "\\s", "\\S", "[$M]",  "[$M$M]",  "[^$M]", "[^$M$M]", "[$M$M-]",
               "[]$M]", "{",   "{}",  "{a}", "]",     "\\u212a", "я"}}},
    {'M',
     {0, {"a",   "a-z", "A-Z", "0-9", "\\w", "\\W", "\\d",         "\\D", "\\s", "\\S",
          "\\b", ".",   " ",   "\\n", "À-ÿ", "é",   "\\x00-\\x7f", "\\]", "Z-a", "\\u0100-\\u017f",
          "а-я"}}}};

TEST(NativeText, Patterns) {
  Grammar grammar = kPatterns;
  grammar['D'] = {0, {"\x01"}};  // It stands for a dollar sign.
  for_each_seed([&](std::mt19937_64& random) {
    constexpr int64_t kFlags[] = {0, 0, 0, 2, 2, 8, 16, 64, 256, 2 | 256, 2 | 8 | 16};
    TextTable table;
    for (int count = 0; count < 400; ++count) {
      std::string pattern = expand(grammar, 'P', 1 + count % 5, random);
      std::ranges::replace(pattern, '\x01', '$');
      if (count % 20 == 0) pattern.insert(0, "(?is)");
      const int64_t flags = kFlags[random() % std::size(kFlags)];
      for (int text = 0; text < 12; ++text)
        table.add({random_text(random, 8), pattern, flags, 0.0});
    }
    const uint64_t before = probe_counter("codegen.pattern_compiled").load();
    EXPECT_EQ(table.declined("seen(re.search(u, s, k)), seen(re.match(u, s, flags=k)),"
                             " seen(re.compile(u, k).fullmatch(s)), bool(re.search(u, s[1:], k))"),
              0);
    EXPECT_GT(probe_counter("codegen.pattern_compiled").load() - before, 500);
    EXPECT_EQ(
        table.declined("re.findall(u, s, k), re.split(u, s, 0, k), re.sub(u, '<>', s, flags=k),"
                       " re.compile(u, k).sub('', s, count=2), re.compile(u, k).split(s, 1)"),
        0);
    table.declined(R"(re.sub(u, r'\1é\g<1>', s, 0, k))");
    EXPECT_LT(table.declined("[seen(m) for m in re.finditer(u, s, k)]"), table.records.size / 2);
  });
}

// Few letters make patterns whose parts compete for the same text, which is where short cuts fail.
TEST(NativeText, PatternsOnSmallAlphabets) {
  for_each_seed([](std::mt19937_64& random) {
    for (const std::string_view third : {"1", "é", "\n", "\U00010400"}) {
      SCOPED_TRACE(third);
      const Grammar grammar = {
          {'P', {2, {"$I$I", "$I$I$I", "$I$P", "$G$P", "$P$G", "$P|$P"}}},
          {'G',
           {0, {"($W|$W)", "(?:$W|$W)", "(?:$W|$W|)", "(?:$W|$W)$Q", "($W)$Q", "(?:$I$I|$I)"}}},
          {'I',
           {0,
            {"$L", "$L", "$C", "$C$Q", "$C$Q", "$L$Q", "(?=$C)", "(?!$W)", "(?<=$C)", "(?<!$L)",
             "\\b", "($L)\\1"}}},
          {'W', {0, {"$L", "$L$L", "$L$C", "$L$L$L"}}},
          {'Q', {0, {"*", "*", "+", "?", "*?", "+?", "??", "{2}", "{1,2}", "{2,}"}}},
          {'C',
           {0, {".", ".", "$L", "[$L$L]", "[^$L]", "\\w", "\\W", "\\d", "\\D", "\\S", "[^\\W$L]"}}},
          {'L', {0, {"a", "a", "b", third}}}};
      TextTable table;
      for (int count = 0; count < 500; ++count) {
        const std::string pattern = expand(grammar, 'P', 1 + count % 3, random);
        for (size_t length = 0; length < 40; ++length) {
          std::string text;
          for (size_t letter = 0; letter <= length % 7; ++letter)
            text += expand(grammar, 'L', 1, random);
          table.add({text, pattern, int64_t{count % 4 == 0 ? 2 : 0}, 0.0});
        }
      }
      const uint64_t before = probe_counter("codegen.pattern_compiled").load();
      EXPECT_EQ(table.declined("seen(re.search(u, s, k)), seen(re.fullmatch(u, s, k)),"
                               " re.findall(u, s, k)"),
                0);
      EXPECT_GT(probe_counter("codegen.pattern_compiled").load() - before, 250);
    }
  });
}

// Native code may give these up, but must not take a match for the tuple that it is held as.
TEST(NativeText, AMatchIsNoOtherKindOfValue) {
  TextTable table;
  for (const std::string_view text : {"ab", "b", "", "xaé", "ab"})
    table.add({text, text, int64_t{0}, 0.0});
  table.merge_repeated_texts();
  for (const char* use : {"m.lastgroup",
                          "m.string",
                          "m.lastindex",
                          "m.expand(r'<\\1>')",
                          "m.re.pattern",
                          "len(m)",
                          "list(m)",
                          "s in m",
                          "m == re.search(u, s)",
                          "m is re.search('(?P<n>a)(b)?', s)",
                          "str(m)",
                          "f'{m}'",
                          "isinstance(m, tuple)",
                          "isinstance(m, re.Match)",
                          "m[3]",
                          "m['n']",
                          "m[0:1]",
                          "m.group(1, 'n', 2)",
                          "m.groups('-')",
                          "m.start(2), m.span('n')",
                          "m.lower()",
                          "m + 'a'",
                          "[m, 1][k][0]",
                          "len({m, m})",
                          "[bool(each) for each in (m, 0)]",
                          "m < m",
                          "int(m)"}) {
    table.declined(fmt::format("({}) if (m := re.search('(?P<n>a)(b)?', s)) else 0", use));
  }
}

TEST(NativeText, PatternsAgreeOnEachCharacter) {
  const char* const expression =
      R"([bool(re.match(p, s, f)) for f in (0, 2, 256) for p in (r'\w', r'\d', r'\s', r'[\S]',)"
      R"( r'\b', '[a-z]', '[^à-ÿ]', '[Α-Ρ]', '.', r'[^\W\d]')])";
  const char32_t step = std::getenv("CHUNKWISE_TEXT_ROUNDS") != nullptr ? 1 : 97;  // NOLINT
  for (char32_t code = 0; code < 0x110000;) {
    TextTable table;
    for (; code < 0x110000 && table.records.size < 4096; code += code < 0x600 ? 1 : step) {
      if (code < 0xd800 || code >= 0xe000)
        table.add({codegen::character_of(code), std::string_view(), int64_t{0}, 0.0});
    }
    ASSERT_EQ(table.declined(expression), 0);
  }
}

TEST(NativeText, Formats) {
  const Grammar grammar = {{'S', {0, {"$A$G$Z$W$C$P$T"}}},
                           {'A', {0, {"", "", "", "<", ">", "^", "=", "*^", "0>", "0=", "é<"}}},
                           {'G', {0, {"", "", "", "+", "-", " ", "#"}}},
                           {'Z', {0, {"", "", "0"}}},
                           {'W', {0, {"", "2", "9", "15", "100"}}},
                           {'C', {0, {"", "", ","}}},
                           {'P', {0, {"", "", "", ".0", ".2", ".12", "."}}},
                           {'T', {0, {"", "d", "d", "f", "f", "s", "x", "%", "e"}}}};
  for_each_seed([&](std::mt19937_64& random) {
    TextTable table;
    for (int row = 0; row < 4000; ++row) {
      const int64_t number = static_cast<int64_t>(random()) >> random() % 64;
      const double odd[] = {-0.0, 0.5, 2.5, 0.125, -0.001, 1e29, 1e300, NAN};
      table.add(
          {random_text(random, 4), expand(grammar, 'S', 1, random), number,
           row % 4 == 0 ? odd[random() % std::size(odd)] : static_cast<double>(number) / 8000});
    }
    for (const char* expression :
         {"format(k, u)", "f'{x:{u}}'", "f'{s:{u}}'", "('<{:' + u + '}|{}>').format(k, s)",
          "('%' + u) % k", "('%s é %' + u) % (s, x)", "(s + '{}').format(k)"}) {
      EXPECT_EQ(table.declined(expression), 0) << expression;
    }
  });
}

}  // namespace
}  // namespace chunkwise
