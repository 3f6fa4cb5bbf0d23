// Short cuts that hold only up to some size or length, on both sides of it, against the Python
// engine.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "base/codec.h"
#include "base/probe.h"
#include "codegen/compile.h"
#include "engine_pair.h"
#include "machine/power.h"
#include "machine/text/pattern_syntax.h"

namespace chunkwise {
namespace {

TestTable table_with(int texts, size_t rows, bool merges = true) {
  TestTable table({"k int", "s str", "u str?", "price decimal"});
  std::mt19937_64 random(texts);
  const auto below = [&](int limit) { return static_cast<int64_t>(random() % limit); };
  const auto text = [&] {
    const int64_t number = below(texts);
    return number == 0 ? ""
                       : std::string("a prefix of words", number % 18) + std::to_string(number);
  };
  for (size_t row = 0; row < rows; ++row) {
    const std::string first = text();
    const std::string second = text();
    const std::string price = fmt::format("{}E{}", below(90), below(9) > 0 ? -2 : below(24) - 20);
    table.add({below(40) - 3, first, below(4) == 0 ? Field() : Field(second), price});
  }
  if (merges) table.merge_repeated_texts();
  return table;
}

TestLoop counting(const std::string& constant, const std::string& test, const TestTable& table) {
  return TestLoop::planned(fmt::format("    C = {}\n    found = Counter()\n    for t in txns:\n"
                                       "        if {}: found[t.s] += t.row\n    return found",
                                       constant, test),
                           table.schema);
}

void compare(const std::string& constant, const std::string& test, const TestTable& table) {
  SCOPED_TRACE(constant + ": " + test);
  EnginePair(counting(constant, test, table), table, host_cpu_level()).compare_stretch();
}

TEST(NativeShortCuts, TablesByDictionaryCodeOfEachSize) {
  for (const int texts : {3, 15, 16, 17, 32, 33, 600}) {
    SCOPED_TRACE(texts);
    const TestTable table = table_with(texts, 6000);
    compare("0", "t.s == t.u", table);
    compare("0", "t.s != t.u and t.k == 7", table);
    compare("{'a1', '', None}", "t.u in C or t.s.endswith('4')", table);
  }
}

TEST(NativeShortCuts, FixedContainersOfEachSize) {
  const TestTable table = table_with(5, 6000);
  for (const int keys : {0, 1, 7, 8, 9, 11}) {
    compare(fmt::format("{{3 * i - 3: i for i in range({})}}", keys), "C.get(t.k, 1) % 2 == 0",
            table);
  }
  compare("Decimal('0.5')", "t.price > C", table);
}

TEST(NativeShortCuts, IntsInContainersOfEachKind) {
  const TestTable table = table_with(5, 6000);
  for (const char* container :
       {"set()", "[-1]", "[0] * 50", "{None}", "set(range(24))", "set(range(-3, 22))",
        "list(range(0, 30000, 7)) * 2", "{i << 48 for i in range(5000)}", "{2.0, 5}", "[True, 'a']",
        "dict.fromkeys([None, *range(0, 999, 3)])"}) {
    compare(container, "(t.k or None) in C or t.row in C", table);
  }
}

TEST(NativeShortCuts, TextsInContainersOfEachKind) {
  const uint64_t before = probe_counts()["codegen.repeated_entry_sought"];
  for (const auto& [texts, merges] : {std::pair(3, true), {32, true}, {33, true}, {600, false}}) {
    const TestTable table = table_with(texts, 5000, merges);
    for (const char* container :
         {"set()", "['', 'a1', 'a1']", "{None, 'a prefi7', 'a prefix8', b'a1', 18}",
          "{'a prefix of words'[:i % 18] + str(i): i for i in range(0, 900, 3)}", "['a 2', [1]]"}) {
      compare(container, "t.u in C or t.s[1:] in C", table);
      compare(container, "t.s not in C and t.k == 3", table);
    }
    compare("'a1'", "t.u == C or t.s == '' or t.s == 'a 2'", table);
  }
  EXPECT_GT(probe_counts()["codegen.repeated_entry_sought"], before);
}

TEST(NativeShortCuts, KeysOfOtherTypesThatAreEqualAreFoundInline) {
  const TestTable table = table_with(9, 4000);
  const TestLoop loop(
      "    d, seen, n = {}, set(), 0\n    for t in txns:\n"
      "        if t.row % 7 == 0: d[float(t.k), t.u] = 1; seen.add((t.k == 1, t.s))\n"
      "        if t.row % 5 == 0: d.pop((t.k, t.u), 0); d.pop(t.u, 0); d[t.k, t.u, 0] = 2\n"
      "        n += d.get((t.k, t.u), 3) + ((t.k, t.s) in seen) + d.get(t.u, 7)\n"
      "        if t.row % 3 == 0: d[t.k, t.u] = t.row; d[t.u] = n % 9; seen.add((t.k, t.s))\n"
      "    return d, len(seen), n",
      table.schema);
  EnginePair(loop, table, host_cpu_level()).compare_stretch();
}

TEST(NativeShortCuts, WideColumnsWaitForABlockWithTheValueThatIsSought) {
  const TestTable table = table_with(6000, 30'000);
  const uint64_t before = probe_counts()["codegen.block_ruled_out"];
  for (const auto& [constant, test] :
       {std::pair("'a1'", "t.price > 0 and t.u == C"),
        {"{'a1', 'a 2', 'none'}", "t.s in C and t.price * 2 > 1"},
        {"('a1', '')", "t.k > 5 and (t.s in C or t.u in C) and t.price < 9"},
        {"'a1'", "t.u == C or t.price == 0"},
        {"77", "t.k == C and t.price > 0"},
        {"7", "t.k != C and t.price > 0"}}) {
    SCOPED_TRACE(test);
    EnginePair(counting(constant, test, table), table, host_cpu_level()).compare_batches();
  }
  EXPECT_GT(probe_counts()["codegen.block_ruled_out"], before + 20);
  const EnginePair pair(counting("'a1'", "t.s == C and t.price > 0", table), table,
                        host_cpu_level());
  EXPECT_EQ(pair.late_columns(), std::vector<ColumnIndex>{4});
}

TEST(NativeShortCuts, ADictWithGapsIsWalkedUntilItsKeysChange) {
  const TestTable table = table_with(9, 3000);
  for (const std::string maker : {"{}", "Counter()", "defaultdict(int)"}) {
    const TestLoop loop("    d, out = " + maker +
                            ", []\n    for t in txns:\n"
                            "        d[t.u] = t.k; d.pop(t.s, 0)\n"
                            "        for k, v in d.items(): d[k] = v + 1\n"
                            "        for v in d.values(): out += [v] * (v == 50)\n"
                            "        if t.row % 500 == 0:\n"
                            "            for pair in d.items(): out.append(pair)\n"
                            "            for k in d.keys(): out.append(k)\n"
                            "        if t.row == 2900: d[1] = 1\n"
                            "        for k in d:\n"
                            "            if t.row == 2900: d[2] = 2\n"
                            "    return d, out",
                        table.schema);
    EXPECT_EQ(EnginePair(loop, table, host_cpu_level()).compare_prefix(), 2900) << maker;
  }
}

TEST(NativeShortCuts, ManyGroupsAreFetchedAhead) {
  const TestTable table = table_with(30'000, 40'000);
  EnginePair(counting("0", "t.k > 2", table), table, host_cpu_level()).compare_batches();
}

TEST(NativeShortCuts, AClueRulesOutOnlyTextsThatCannotMatch) {
  const auto rules_out = [](const char* pattern, const char* text) {
    using namespace codegen;  // NOLINT(google-build-using-namespace)
    return ClueFinder(translate_pattern(pattern, kIgnoreCase, false).value().clue).rules_out(text);
  };
  EXPECT_TRUE(rules_out(R"(\b(loan|gift card)\b)", "a gift for the lawn"));
  EXPECT_FALSE(rules_out(R"(\b(loan|gift card)\b)", "a GIFT card"));
  EXPECT_TRUE(rules_out(R"(https?://|www\.)", "http:/ www"));
  EXPECT_FALSE(rules_out(R"(https?://|www\.)", "http://"));
  EXPECT_TRUE(rules_out(R"(\w+@\w+)", "nobody"));
  EXPECT_FALSE(rules_out("ab+c", "abc"));
  EXPECT_FALSE(rules_out("ab{8,}c", "abbbbbbbbbc"));
  EXPECT_FALSE(rules_out("a*|b", ""));
}

TEST(NativeShortCuts, PrefixesAndSoughtTextsOfEachLength) {
  const TestTable table = table_with(40, 3000);
  for (const char* text :
       {"", "a", "a1", "a prefi", "a prefi7", "a prefix", "a prefix8", "18", "a prefix of word",
        "a prefix of words", "a prefix of words17", "a1\\0"}) {
    compare("0", fmt::format("t.s.startswith('{}')", text), table);
    compare("0", fmt::format("t.u == '{}'", text), table);
  }
}

TEST(NativeShortCuts, TextsAreInternedTogetherForTheRowsThatPass) {
  const TestTable table = table_with(20'000, 12'000);
  const uint64_t before = probe_counts()["codegen.interned_for_rows"];
  EnginePair(counting("0", "t.k == 5", table), table, host_cpu_level()).compare_batches();
  EXPECT_GT(probe_counts()["codegen.interned_for_rows"], before);
}

// A wrong day is caught by days_of(), which has other arithmetic, and gives the row up.
TEST(NativeShortCuts, EveryDayOfTheCalendar) {
  TestTable table({"k int"});
  for (int64_t first = 1; first <= 3'652'059; first += 1000) {
    table.add({first});
  }
  const TestLoop loop(
      "    for t in txns:\n        for n in range(t.k, min(t.k + 1000, 3652060)):\n"
      "            d = date(1, 1, 1) + timedelta(days=n - 1)\n"
      "            assert date(d.year, d.month, d.day).toordinal() == n",
      table.schema);
  PythonEngine python(loop.program);
  const NativeCode code(loop.program, compile(encode(loop.program), host_cpu_level()).object);
  const auto engine = code.make_engine(loop.inputs, python);
  const uint64_t calls = probe_counts()["codegen.library_call"];
  ASSERT_TRUE(engine->start(std::vector<Value>(loop.program.carry().size())));
  EXPECT_EQ(engine->run(table.records.view(table.schema), 0, table.records.size),
            table.records.size);
  EXPECT_LT(probe_counts()["codegen.library_call"] - calls, 10);
}

TEST(NativeShortCuts, TheClassOfAPlainValueIsKnownWithoutCPython) {
  const TestTable table = table_with(40, 3000);
  const uint64_t calls = probe_counts()["codegen.library_call"];
  compare("0", "not isinstance(t.row / 3, Enum)", table);
  compare("0", "type(t.row if t.k > 9 else t.row / 3 if t.k else t.s) is int", table);
  EXPECT_EQ(probe_counts()["codegen.library_call"], calls);
}

TEST(NativeShortCuts, ASetOfStrsIsOrderedWithoutAskingCPython) {
  const TestTable table = table_with(600, 3000);
  const TestLoop loop = TestLoop::planned(
      "    out = []\n    for t in txns:\n        seen = set()\n"
      "        for text in (t.s, t.u or 'none', t.s + '!', ''): seen.add(text)\n"
      "        for text in seen: out.append(text)\n    return out",
      table.schema);
  ASSERT_TRUE(loop.program.walks_sets);
  const uint64_t calls = probe_counts()["codegen.library_call"];
  EnginePair(loop, table, host_cpu_level()).compare_stretch();
  EXPECT_EQ(probe_counts()["codegen.library_call"], calls);
}

TEST(NativeShortCuts, SquaresAndRootsHaveTheLibrarysBits) {
  double (*const volatile library)(double, double) = ::pow;
  std::mt19937_64 random(1);
  size_t misrounded = 0;
  for (int trial = 0; trial < 5'000'000; ++trial) {
    const double fraction = trial % 9 == 0 ? 1 + 0x1p-53 * (trial % 64 - 32)
                                           : std::uniform_real_distribution(-2.0, 2.0)(random);
    const double x = std::ldexp(fraction, static_cast<int>(random() % 90) - 45);
    for (const double exponent : {2.0, 0.5}) {
      ASSERT_EQ(std::bit_cast<uint64_t>(codegen::power_of(x, exponent)),
                std::bit_cast<uint64_t>(library(x, exponent)))
          << fmt::format("{:a} ** {}", x, exponent);
    }
    misrounded += library(x, 2) != x * x ? 1 : 0;
  }
  EXPECT_GT(misrounded, 0);
}

}  // namespace
}  // namespace chunkwise
