// Native sinks against runtime's Collector, and the filter in front of them.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "base/probe.h"
#include "codegen/compile.h"
#include "engine_pair.h"
#include "grammar.h"

namespace chunkwise {
namespace {

// Each row has its own dictionary entry for `s`, so entries repeat.
const TestTable& table() {
  static const TestTable kTable = [] {
    TestTable table(
        {"k int", "big int", "x float", "wild float", "s str", "m int?", "price decimal"});
    const std::vector<std::string_view> words = {"a", "b c", "", "é", "web"};
    const std::vector<std::string_view> prices = {"1.50", "1.5", "-2.125", "0"};
    const std::vector<double> odd = {0.0, -0.0, 1e-320, -1.0, 1e300, -800.0, 700.0, INFINITY, NAN};
    std::mt19937_64 random(3);
    std::lognormal_distribution<double> amounts(3, 1.3);
    for (size_t row = 0; row < 9000; ++row) {
      const auto small = [&](int limit) { return static_cast<int64_t>(random() % limit); };
      const double x = amounts(random);
      table.add({small(700) - 20, static_cast<int64_t>(random()) >> small(60), x,
                 small(30) == 0 ? odd[random() % odd.size()] : x - 20,
                 words[random() % words.size()], small(4) == 0 ? Field() : small(5),
                 prices[random() % prices.size()]});
    }
    return table;
  }();
  return kTable;
}

void check(const std::string& statement, const Sink& sink, SinkOptions options = {},
           const std::string& cpu_level = host_cpu_level()) {
  SCOPED_TRACE(statement);
  TestLoop loop("    W, WORD = [-6.0, 0.8, -0.5], 'web'\n    for t in txns:\n        " + statement,
                table().schema);
  loop.add_sink(sink, options);
  if (cpu_level == host_cpu_level()) EnginePair(loop, table(), kBrief).compare_stretch();
  EnginePair(std::move(loop), table(), cpu_level).compare_stretch();
}

// Calls the sink with each kind of key before `operands`.
void check_keys(const std::string& operands, Sink sink, SinkOptions options = {}) {
  check(fmt::format("math.ulp({})", operands), sink, options);
  sink.keys = 1;
  for (const char* key : {"t.k", "t.s", "t.m", "(t.m, (t.s, t.k > 9))",
                          "round(t.x) if t.m else t.x // 1 if t.s else t.k > 0", "t.price",
                          "tuple(t.s.split())", "f'{t.row // 2}' * 40"}) {
    check(fmt::format("math.ulp({}, {})", key, operands), sink, options);
  }
}

TEST(NativeSinks, Sums) {
  for (const char* operands : {"1", "t.x, t.s", "t.big", "max(0, t.x - 20)"})
    check_keys(operands, {.fold = Fold::kSum});
  for (const char* addend : {"t.k > 3", "t.price", "Decimal(t.k).scaleb(-2)", "Decimal(t.big)",
                             "t.m or 0", "t.s", "0 if t.row >= 0 else 0.5"}) {
    check(fmt::format("math.ulp(t.s, {})", addend), {.fold = Fold::kSum, .keys = 1});
  }
  check("math.ulp(t.s, t.k)", {.fold = Fold::kSum, .keys = 1}, {.ordered = true});
  check("math.ulp(t.k, 1)\n        if t.m: math.ulp(t.k / 2, -2)", {.fold = Fold::kSum, .keys = 1});
}

TEST(NativeSinks, FirstLastAndAll) {
  check_keys("t.row, t.s", {.fold = Fold::kFirst});
  check_keys("t.row", {.fold = Fold::kFirst}, {.limit = 3});
  check_keys("t.x, [t.m, (t.s,)]", {.fold = Fold::kLast});
  check_keys("t.x if t.m else t.k", {.fold = Fold::kAll});
}

TEST(NativeSinks, Best) {
  check_keys("t.k % 9, t.row", {.fold = Fold::kBest});
  check_keys("(t.k % 9, t.s), t.row", {.fold = Fold::kBest, .greatest = false, .later_wins = true});
  check_keys("(t.x, t.price)", {.fold = Fold::kBest});
  check_keys("t.price * t.k, t.row", {.fold = Fold::kBest, .greatest = false});
  check_keys("(t.price * t.k, t.row)", {.fold = Fold::kBest}, {.limit = 3});
  check_keys("t.s * 3 + str(t.big), t.row", {.fold = Fold::kBest});
  check_keys("(f'{t.s}12345{t.k}', t.row)", {.fold = Fold::kBest, .greatest = false}, {.limit = 4});
  check_keys("(t.k % 50, t.row)", {.fold = Fold::kBest}, {.limit = 3});
  check_keys("t.row // 3, [t.s]", {.fold = Fold::kBest, .later_wins = true}, {.limit = 4});
  check("math.ulp((t.row, t.k if t.row < 5000 else t.x))", {.fold = Fold::kBest}, {.limit = 4});
  check_keys("t.x, t.row", {.fold = Fold::kBest, .greatest = false, .keep_displaced = true},
             {.limit = 5});
}

TEST(NativeSinks, GroupsOutlastAKeyThatCellsCannotCompare) {
  const uint64_t before = probe_counter("codegen.keys_need_values");
  const char* const key = "(Decimal(2 ** 60) if t.row % 4000 == 3999 else t.price, t.s)";
  check(fmt::format("math.ulp({}, t.k)", key), {.fold = Fold::kSum, .keys = 1});
  EXPECT_GT(probe_counter("codegen.keys_need_values"), before);
}

TEST(NativeSinks, ANanKeyFailsTheFold) {
  EXPECT_THROW(check("math.ulp(t.wild, 1)", {.fold = Fold::kSum, .keys = 1}), FoldFailed);
}

void check_filter(const std::string& condition) {
  for (const char* cpu_level : {"x86-64", "x86-64-v3", "x86-64-v4"}) {
    if (cpu_level > host_cpu_level()) break;
    check(fmt::format("if {}: math.ulp(t.row)", condition), {.fold = Fold::kAll}, {}, cpu_level);
  }
}

TEST(NativeFilter, PassesEveryRowWithAnEffect) {
  for (const char* condition :
       {"t.s == WORD and t.k > 5", "t.s != 'a' and not t.m", "t.s == 'absent' or t.m == 2",
        "t.s in ('a', '')", "t.s.startswith('b') and len(t.s) > 1", "t.big % 7 == 3",
        "t.big // (t.k or 5) % 100 < 10", "t.big // 1000 > t.k", "t.wild > t.k or not t.wild <= 5",
        "t.price > 1 and t.m is None"}) {
    check_filter(condition);
  }
}

TEST(NativeFilter, BoundsOnLibmHold) {
  for (const char* condition :
       {"math.log(t.x) > 3", "math.log2(t.x) <= 4.5", "W[2] * math.log10(t.x) < -0.7",
        "math.log1p(abs(t.wild)) >= 2", "t.wild < 709 and math.exp(t.wild) > 20",
        "math.exp2(-t.x) / t.x < 1e-6", "math.sqrt(math.log1p(t.x)) > 1.9",
        "(math.log(t.x) - 3) ** 2 > 1.5", "abs(3 - math.log(t.x)) < 0.2",
        "math.log(t.x) * math.log(t.x / 9) > 4",
        "t.wild > 0 and 1 / (1 + math.exp(W[1] * math.log(t.wild) * (t.m or -1) / 9)) > 0.4",
        "math.log(t.k + 21) == 0"}) {
    check_filter(condition);
  }
}

// Each limit is the score of one row, which is then exactly on the edge.
TEST(NativeFilter, AScoreThatRisesAndFallsIsComparedWithALimit) {
  const Grammar grammar = {
      {'S',
       {1,
        {"math.log(x)", "(1 / (1 + math.exp(-math.log1p(abs($S)) * W[2])))", "math.exp2(-abs($S))",
         "math.log1p(abs($S))", "math.log10(math.exp(math.log(x) * W[2]))", "(-$S)", "($S + $C)",
         "($C - $S)", "($S - $C)", "($S * $C)", "($S / W[0])", "($C / (1 + math.exp(-abs($S))))",
         "($S + W[1] if m else $S)", "math.log2(1 + x)"}}},
      {'C', {0, {"W[0]", "W[1]", "0.0", "1e-17", "-3e14", "7", "(W[1] * W[2])"}}}};
  const char* wanted = std::getenv("CHUNKWISE_RANDOM_LOOPS");
  const size_t loops = wanted != nullptr ? std::stoul(wanted) : 60;
  const ColumnBatch rows = table().records.view(table().schema);
  const auto* amounts =
      static_cast<const double*>(rows.columns[table().schema.index_of("x")].values);
  for (size_t seed = 0; seed < loops && !HasFailure(); ++seed) {
    std::mt19937_64 random(seed);
    const std::string body = fmt::format(
        "    W = [-6.0, 0.8, -0.5]\n    def score(x, m): return {}\n    LIMIT = score({}, None)\n"
        "    for t in txns:\n        if score(t.x, t.m) {} LIMIT: math.ulp({})",
        expand(grammar, 'S', 4, random), amounts[random() % rows.size],
        std::array{"<", "<=", ">", ">=", "==", "!="}[random() % 6], seed % 2 == 0 ? "1" : "t.row");
    SCOPED_TRACE(body);
    TestLoop loop(body, table().schema);
    loop.add_sink({.fold = seed % 2 == 0 ? Fold::kSum : Fold::kAll});
    EnginePair(std::move(loop), table(), host_cpu_level()).compare_stretch();
  }
}

const Grammar kMathGrammar = {{'S',
                               {3,
                                {"x",
                                 "(x / 40 - 1)",
                                 "(k * 0.1)",
                                 "math.sin($S)",
                                 "math.cos($S)",
                                 "math.tanh($S)",
                                 "math.atan($S)",
                                 "math.erf($S)",
                                 "math.erfc($S)",
                                 "math.asinh($S)",
                                 "math.cbrt($S)",
                                 "math.tan($S)",
                                 "math.atan2($S, $S)",
                                 "($S * $S)",
                                 "($S + $S)",
                                 "($S - $C)",
                                 "($S * $C)",
                                 "(math.sin($S) ** 2)",
                                 "math.sqrt(math.cos($S) ** 2 * math.sin($S) ** 2)",
                                 "math.asin(math.sin($S))",
                                 "math.acos(math.cos($S))",
                                 "math.acosh(1 + abs($S))",
                                 "math.atanh(math.sin($S) * 0.99)",
                                 "math.sinh(math.atan($S))",
                                 "math.cosh(math.atan($S))",
                                 "math.expm1(-abs($S))",
                                 "((abs($S) + 0.1) ** W[1])",
                                 "(0.5 ** abs($S))",
                                 "math.pow(x + 1, W[2])"}}},
                              {'C', {0, {"W[0]", "W[1]", "0.0", "1e-17", "-3e8", "7"}}}};

TEST(NativeFilter, AnyCallOfLibmIsComparedWithALimit) {
  const char* wanted = std::getenv("CHUNKWISE_RANDOM_LOOPS");
  const size_t loops = wanted != nullptr ? std::stoul(wanted) : 80;
  const uint64_t before = probe_counts()["codegen.late_math"];
  for (size_t seed = 0; seed < loops && !HasFailure(); ++seed) {
    std::mt19937_64 random(seed);
    const std::string body = fmt::format(
        "    W = [-6.0, 0.8, -0.5]\n    def score(x, k): return {}\n    LIMIT = {}\n"
        "    for t in txns:\n        y = score(t.x, t.k)\n"
        "        if y {} LIMIT{}: math.ulp(t.row, y)",
        expand(kMathGrammar, 'S', 1 + seed % 3, random),
        seed % 4 == 0 ? "0.0" : fmt::format("score({}.5, {})", random() % 80, random() % 20),
        std::array{"<", "<=", ">", ">=", "==", "!="}[random() % 6],
        seed % 2 == 0 ? " and t.s == 'web'" : "");
    SCOPED_TRACE(body);
    TestLoop loop(body, table().schema);
    loop.add_sink({.fold = Fold::kAll});
    EnginePair(std::move(loop), table(), host_cpu_level()).compare_stretch();
  }
  EXPECT_GT(probe_counts()["codegen.late_math"] - before, loops / 2);
}

// The result is never used, so the rows are dropped until the call would raise.
TEST(NativeFilter, ARowIsKeptIfACallMayFail) {
  const std::vector<std::pair<const char*, double>> failures = {
      {"math.acos(t.x)", 1.0000000000000002},
      {"math.asin(t.x)", -1.0000000000000002},
      {"math.acosh(t.x + 1)", -1e-15},
      {"math.atanh(t.x)", 1},
      {"math.cosh(t.x)", -711},
      {"math.sinh(t.x)", 711},
      {"math.expm1(t.x)", 710},
      {"math.sin(t.x)", INFINITY},
      {"math.cos(t.x)", -INFINITY},
      {"math.tan(t.x)", INFINITY},
      {"math.pow(t.x, 0.3)", -2},
      {"t.x ** -1.5", 0},
      {"10.0 ** t.x", 309},
      {"math.sqrt(math.sin(t.x))", -1e-9},
      {"math.log(math.cos(t.x))", 1.5708},
      {"1 / math.tanh(t.x)", 0}};
  constexpr size_t kSoundRows = 100;
  for (const auto& [call, argument] : failures) {
    SCOPED_TRACE(call);
    TestTable numbers({"x float", "rare bool"});
    for (size_t row = 0; row < 2 * kSoundRows; ++row)
      numbers.add({row == kSoundRows ? argument : 0.5, row == 3});
    TestLoop loop(
        fmt::format("    for t in txns:\n        y = {}\n        if t.rare: math.ulp(y)", call),
        numbers.schema);
    loop.add_sink({.fold = Fold::kAll});
    EXPECT_EQ(EnginePair(std::move(loop), numbers, host_cpu_level()).compare_prefix(), kSoundRows);
  }
}

TEST(NativeFilter, AThresholdRulesOutScores) {
  check(
      "math.ulp((1 / (1 + math.exp(-(W[0] + W[1] * math.log1p(t.x) + (W[2] if t.m is None else "
      "0.0)))), t.row))",
      {.fold = Fold::kBest}, {.limit = 20});
}

}  // namespace
}  // namespace chunkwise
