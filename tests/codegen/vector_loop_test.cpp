// Random loops of the kinds that the filter and the tally loop take, against the Python engine.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "base/probe.h"
#include "codegen/compile.h"
#include "engine_pair.h"
#include "grammar.h"
#include "machine/row_bits.h"

namespace chunkwise {
namespace {

// `user` and `name` come in runs. Odd values are rare, so that most blocks are tallied.
const TestTable& table() {
  static const TestTable kTable = [] {
    TestTable table({"user int", "name str", "k int", "x float", "s str", "u str?", "m int?",
                     "b bool", "rare bool", "price decimal"});
    std::mt19937_64 random(5);
    const auto below = [&](int limit) { return static_cast<int64_t>(random() % limit); };
    const std::vector<std::string_view> words = {"a", "b c", "", "é", "web"};
    int64_t user = 0;
    for (size_t row = 0; row < 10'003; ++row) {
      user += below(300) == 0 ? 1 : 0;
      const std::string name = "user " + std::to_string(user);
      const std::string price = below(900) == 0 ? (below(2) == 0 ? "-0.0" : "1.5E+20")
                                                : fmt::format("{}.{:02}", below(90), below(100));
      table.add({user, name, below(500) == 0 ? int64_t{1} << 55 : below(30) - 5,
                 below(500) == 0 ? -0.0 : static_cast<double>(below(8000)) / 100, words[below(5)],
                 below(4) == 0 ? Field() : words[below(3)], below(4) == 0 ? Field() : below(3),
                 below(2) == 0, below(400) == 0, price});
    }
    table.merge_repeated_texts();
    return table;
  }();
  return kTable;
}

// The functions of `math` stand for sinks.
const Grammar kGrammar = {
    {'I',
     {5,
      {"t.k", "2", "(t.m or 0)", "t.user", "len(t.s)", "($I + $I)", "($I % 7)", "min($I, 9)",
       "int($F / 9)", "($I if $B else $I)", "run", "round($F)"}}},
    {'F',
     {2,
      {"t.x", "0.5", "($F * $F)", "($F - $I % 50)", "min(float(t.price), 99.0)",
       "($F if $B else $F)", "math.sin($F)", "math.log(t.x + 1)", "round(t.x, 1)"}}},
    {'D', {2, {"t.price", "RATE", "($D + $D)", "(t.price * RATE)", "abs($D - $D)", "(-$D)"}}},
    {'B',
     {4,
      {"t.b", "t.rare", "t.x > 20", "t.s == 'web'", "t.u is None", "$I < $I", "($B and $B)",
       "($B or $B)", "(not $B)", "$D >= 40", "t.s != t.u", "t.user != last", "flag", "run > 1",
       "t.name == name", "t.s.startswith('b')", "math.log1p(t.x) > 3"}}},
    {'K',
     {4,
      {"t.k", "t.s", "t.u", "t.m", "$I", "$B", "($K, $K)", "t.s.upper()", "t.name",
       "('low' if $B else t.s)", "t.x // 9", "('a', t.s)", "[7, 'x', None][t.k % 3]"}}},
    {'X',
     {7,
      {"math.ulp($K, 1)",
       "math.ulp($K, $I)",
       "math.erf($K, $F)",
       "math.erfc($F)",
       "math.gamma($I)",
       "math.lgamma($K)",
       "math.frexp($K, $D)",
       "if $B: $Y",
       "if $B: $Y",
       "if $B: $Y\n$Telse: $Y",
       "if t.rare: math.modf(t.row, run, last, flag)",
       "if $B: continue",
       "run = run + 1 if $B else 0",
       "if t.user != last: run = 0\n$Tlast = t.user",
       "if t.name != name: math.modf(t.row, run, last, flag)\n$Tname = t.name",
       "flag = $B",
       "flag = t.rare",
       "if t.rare: run += 1",
       "math.isqrt($I)",
       "math.acosh($K, $I)",
       "math.tanh($K, 0.1 - t.x)",
       "math.asinh($K, (t.x + 1, t.row))",
       "math.atanh($K, t.row)",
       "math.cosh($K, t.row)",
       "math.sinh($I)",
       "math.erf('all', $F); math.erf($K, $F)",
       "while t.rare and run < 3: run += 1"}}},
    {'Y',
     {0,
      {"math.ulp($K, 1)", "math.erf($K, $F)", "math.erfc($F)", "math.gamma(int($B))", "run = 0",
       "math.lgamma($K)", "math.frexp($K, $D)", "flag = True", "math.acosh($K, $I)",
       "math.tanh($K, 0.1 - t.x)", "math.cosh($K, t.row)", "math.ulp('some', 3)"}}},
    {'T', {0, {"        "}}}};

TestLoop loop_with_sinks(const std::string& statements, bool ordered) {
  TestLoop loop(
      "    RATE = Decimal('0.03')\n    run, last, name, flag = 0, None, None, False\n"
      "    TEXTS, LISTED = {'a', 'webweb', 'user 3', 'user 30', 5}, ['', None, 'b c']\n"
      "    NUMBERS, LIMIT, LARGE = {None: 2, 1: 5, -3: 1, 2**55: 3, 7: 9}, 5, 10**18\n"
      "    for t in txns:" +
          statements + "\n    return run, last, name, flag",
      table().schema);
  loop.add_sink({.fold = Fold::kSum, .keys = 1}, {.ordered = ordered}, "math.ulp");
  loop.add_sink({.fold = Fold::kSum, .keys = 1}, {}, "math.erf");
  loop.add_sink({.fold = Fold::kSum}, {}, "math.erfc");
  loop.add_sink({.fold = Fold::kSum}, {}, "math.gamma");
  loop.add_sink({.fold = Fold::kFirst, .keys = 1}, {}, "math.lgamma");
  loop.add_sink({.fold = Fold::kSum, .keys = 1}, {.ordered = true}, "math.frexp");
  loop.add_sink({.fold = Fold::kAll}, {}, "math.modf");
  loop.add_sink({.fold = Fold::kBest}, {}, "math.isqrt");
  loop.add_sink({.fold = Fold::kBest, .keys = 1, .later_wins = ordered}, {}, "math.acosh");
  loop.add_sink({.fold = Fold::kBest, .keys = 1, .greatest = ordered}, {}, "math.tanh");
  loop.add_sink({.fold = Fold::kBest, .keys = 1, .greatest = false}, {.limit = 3}, "math.asinh");
  loop.add_sink({.fold = Fold::kFirst, .keys = 1}, {.limit = 300}, "math.atanh");
  loop.add_sink({.fold = Fold::kLast, .keys = 1}, {}, "math.cosh");
  loop.add_sink({.fold = Fold::kLast}, {}, "math.sinh");
  return loop;
}

TEST(NativeVectorLoops, RandomLoops) {
  const char* wanted = std::getenv("CHUNKWISE_RANDOM_LOOPS");
  const size_t loops = wanted != nullptr ? std::stoul(wanted) : 150;
  const uint64_t tallied_before = probe_counts()["codegen.tallied_block"];
  for (size_t seed = 0; seed < loops && !HasFailure(); ++seed) {
    std::mt19937_64 random(seed);
    std::string statements;
    for (size_t count = 1 + random() % 4; count > 0; --count) {
      statements += "\n        " + expand(kGrammar, 'X', 3, random);
    }
    SCOPED_TRACE(std::to_string(seed) + statements);
    const std::string cpu_level = std::min<std::string>(
        host_cpu_level(), std::array{"x86-64", "x86-64-v3", "x86-64-v4", "x86-64-v4"}[seed % 4]);
    EnginePair(loop_with_sinks(statements, seed % 5 == 0), table(), cpu_level).compare_stretch();
    EnginePair(loop_with_sinks(statements, seed % 5 == 0), table(), cpu_level + kBrief)
        .compare_stretch();
  }
  EXPECT_GT(probe_counts()["codegen.keys_in_array"], 0);
  EXPECT_GT(probe_counts()["codegen.tallied_block"] - tallied_before, loops / 2);
}

// The grammar caps a price, as native code gives up on an int beyond 64 bits.
TEST(NativeVectorLoops, HugePricesAsFloats) {
  for (const char* statement :
       {"math.erf(t.k, float(t.price))", "math.erfc(float(t.price) * t.x)",
        "math.erf('all', float(t.price) - t.k % 50)", "math.erfc(math.sin(float(t.price)))"}) {
    SCOPED_TRACE(statement);
    EnginePair(loop_with_sinks(std::string("\n        ") + statement, false), table(),
               host_cpu_level())
        .compare_stretch();
  }
}

TEST(NativeVectorLoops, RandomLoopsBehindAFilterReadOnlyItsRows) {
  const char* wanted = std::getenv("CHUNKWISE_RANDOM_LOOPS");
  const size_t loops = wanted != nullptr ? std::stoul(wanted) : 100;
  const uint64_t dense_before = probe_counts()["codegen.dense_block"];
  for (size_t seed = 0; seed < loops && !HasFailure(); ++seed) {
    std::mt19937_64 random(seed + 1'000'000);
    std::string statements =
        std::array{"\n        if t.x > 5: continue", "\n        if t.s != 'web' or t.b: continue",
                   "\n        if not t.rare: continue",
                   "\n        if t.user % 5 or t.k > 3: continue"}[seed % 4];
    for (size_t count = 1 + random() % 4; count > 0; --count) {
      statements += "\n        " + expand(kGrammar, 'X', 3, random);
    }
    SCOPED_TRACE(std::to_string(seed) + statements);
    EnginePair(loop_with_sinks(statements, seed % 5 == 0), table(), host_cpu_level())
        .compare_batches();
  }
  EXPECT_GT(probe_counts()["codegen.dense_block"] - dense_before, loops / 4);
}

TEST(NativeVectorLoops, RandomCheapAndDearTestsInAnyOrder) {
  Grammar grammar = kGrammar;
  grammar['C'] = {
      11,
      {"t.user == LIMIT", "t.name in TEXTS", "t.x < 4", "t.rare", "t.k == 3", "t.s == 'é' and t.b",
       "(t.m or 0) > 1 and t.b", "(t.x or 0) > 77", "t.u in ('a', None) and t.k < 0", "t.x > LARGE",
       "LIMIT - 2 < t.k < LIMIT + 1", "($C or $C)", "($C and $B)", "($B and $C)",
       "($C if $B else $C)", "($E and $C)"}};
  grammar['E'] = {0,
                  {"t.u in TEXTS", "t.name in TEXTS", "t.s not in LISTED", "t.u in LISTED",
                   "t.m in NUMBERS", "NUMBERS.get(t.k, 0) > 1", "t.row // 7 % LIMIT > 1",
                   "t.s + t.s in TEXTS", "math.exp(t.x / 9) > 3", "t.price * RATE > 1", "$B"}};
  const char* wanted = std::getenv("CHUNKWISE_RANDOM_LOOPS");
  const size_t loops = wanted != nullptr ? std::stoul(wanted) : 100;
  const uint64_t gated_before = probe_counts()["codegen.gated_block"];
  for (size_t seed = 0; seed < loops && !HasFailure(); ++seed) {
    std::mt19937_64 random(seed + 2'000'000);
    std::string statements = seed % 4 == 0 ? "\n        " + expand(grammar, 'X', 2, random) : "";
    statements += "\n        if not (" + expand(grammar, 'C', 3, random) + "): continue";
    statements += "\n        if not (" + expand(grammar, 'E', 2, random) + "): continue";
    for (size_t count = 1 + random() % 3; count > 0; --count) {
      statements += "\n        " + expand(grammar, 'X', 3, random);
    }
    SCOPED_TRACE(std::to_string(seed) + statements);
    const std::string cpu_level =
        std::min<std::string>(host_cpu_level(), seed % 3 == 0 ? "x86-64-v3" : "x86-64-v4");
    EnginePair pair(loop_with_sinks(statements, seed % 5 == 0), table(), cpu_level);
    pair.compare_batches();
    pair.compare_stretch();
  }
  EXPECT_GT(probe_counts()["codegen.gated_block"] - gated_before, loops);
}

TEST(NativeVectorLoops, ASearchLeavesAFloatColumnThatIsComparedUnread) {
  const TestLoop loop =
      loop_with_sinks("\n        if t.x > 5 and t.k == LIMIT: math.gamma(t.k)", false);
  const EnginePair pair(loop, table(), host_cpu_level());
  ASSERT_EQ(pair.late_columns().size(), 1);
  EXPECT_EQ(table().schema.columns[pair.late_columns()[0]].name, "x");
}

TEST(NativeVectorLoops, TheGateKeepsARowOnWhichADearTestFails) {
  TestTable rows({"k int", "x float"});
  for (int64_t row = 0; row < 2000; ++row)
    rows.add({row % 100, row == 1234 ? -1.0 : 2.0});
  for (const char* test : {"math.log(t.x) > 0", "t.row // int(t.x + 1) % 3", "{2: 1}[int(t.x)]"}) {
    TestLoop loop(
        fmt::format("    for t in txns:\n        if {} and t.k == 0: math.ulp(t.row)", test),
        rows.schema);
    loop.add_sink({.fold = Fold::kSum});
    EXPECT_EQ(EnginePair(std::move(loop), rows, host_cpu_level()).compare_prefix(), 1234) << test;
  }
}

TEST(NativeVectorLoops, EveryPickerTakesTheRowsThatAreSet) {
  using namespace codegen;  // NOLINT(google-build-using-namespace)
  std::mt19937_64 random(1);
  RowWords words;
  std::ranges::generate(words, std::ref(random));
  for (const uint64_t one_in : {1, 2, 9, 200, 99'999}) {
    RowBits bits;
    std::vector<uint16_t> rows;
    for (uint16_t row = 0; row < kBlockRows; ++row) {
      EXPECT_EQ(bits.count(row), rows.size());
      if (random() % one_in == 0) bits.set(rows.emplace_back(row));
    }
    for (const RowPicker& picker : {RowPicker::best(), RowPicker::portable()}) {
      RowList listed;
      PickedWords picked;
      ASSERT_EQ(picker.list(bits, listed), rows.size());
      picker.pick(bits, words, picked);
      for (size_t i = 0; i < rows.size(); ++i) {
        ASSERT_EQ(std::pair(listed[i], picked[i]), std::pair(rows[i], words[rows[i]]));
      }
    }
  }
}

TEST(NativeVectorLoops, CodesOfAnotherDictionaryAreOtherKeys) {
  const auto make = [](std::vector<std::string_view> words, int64_t first_number) {
    TestTable made({"s str", "k int"});
    for (int64_t row = 0; row < 7000; ++row)
      made.add({words[row * row % 7 % words.size()], first_number + row % 5 + row / 5000 * 40});
    made.merge_repeated_texts();
    return made;
  };
  const TestTable first = make({"a", "b", "c"}, 0);
  for (const int64_t first_number : {int64_t{0}, int64_t{-30}, INT64_MAX - 99}) {
    const TestTable second = make({"c", "d", "a"}, first_number);
    for (const char* key : {"t.s", "(t.k, t.s)", "(t.s, t.row)"}) {
      TestLoop loop(fmt::format("    for t in txns: math.ulp({}, t.row)", key), first.schema);
      loop.add_sink({.fold = Fold::kSum, .keys = 1});
      EnginePair(std::move(loop), first, host_cpu_level()).compare_stretch(&second);
    }
  }
}

// In how many blocks the filter passes few rows.
uint64_t sparse_blocks(const std::string& statements) {
  const uint64_t before = probe_counts()["codegen.sparse_block"];
  EnginePair(loop_with_sinks(statements, false), table(), host_cpu_level()).compare_stretch();
  return probe_counts()["codegen.sparse_block"] - before;
}

TEST(NativeVectorLoops, TheFilterSeesACarryThatFollowsFromTheRowBefore) {
  EXPECT_GE(sparse_blocks("\n        run = run + 1 if t.rare else 0\n        math.isqrt(run)"), 4);
  EXPECT_GE(sparse_blocks("\n        if t.name != name: run += 1\n        name = t.name"), 4);
  EXPECT_EQ(sparse_blocks("\n        run += 1\n        math.isqrt(run)"), 0);
}

}  // namespace
}  // namespace chunkwise
