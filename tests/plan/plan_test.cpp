// What a plan promises beyond its answer, which tests/differential checks.
#include "plan/plan.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/codec.h"
#include "frontend/lower/lower_source.h"

namespace chunkwise {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

Schema payments() {
  std::vector<Column> columns;
  for (const auto& [name, type] : {std::pair("account", "int"),
                                   {"ts", "int"},
                                   {"merchant", "int"},
                                   {"amount", "float"},
                                   {"channel", "str"},
                                   {"device", "int?"}}) {
    columns.push_back(Column::parse(name, type));
  }
  return Schema::make(columns, {"account", "ts"});
}

// Each line of `setup` and `body` ends in a newline.
Plan plan_of(const std::string& setup, const std::string& body, const std::string& result,
             const std::string& parameters = "dict(a=5, b=2.5)") {
  const auto indented = [](const std::string& lines, size_t depth) {
    std::string text;
    for (size_t at = 0; at < lines.size(); at = lines.find('\n', at) + 1) {
      text += std::string(depth, ' ') + lines.substr(at, lines.find('\n', at) + 1 - at);
    }
    return text;
  };
  const std::string source = "import heapq\ndef job(txns, a, b):\n" + indented(setup, 1) +
                             " for t in txns:\n" + indented(body, 2) + " return " + result + "\n";
  Plan plan = plan_loop(lower_source(source, "job", parameters, payments()).at(0));
  if (plan.mode != Mode::kSequential) verify(plan.program);
  return plan;
}

std::vector<std::string> conditions_of(const std::string& body) {
  const Plan plan = plan_of("n, ids = 0, {1, 2}\n", body, "n");
  std::vector<std::string> conditions;
  for (const Condition& condition : plan.conditions) {
    conditions.push_back(payments().columns[condition.column].name + " " + condition.relation);
  }
  return conditions;
}

std::vector<std::string> columns_of(const Plan& plan) {
  std::vector<std::string> names;
  for (const ColumnIndex column : plan.program.columns()) {
    names.push_back(payments().columns[column].name);
  }
  return names;
}

TEST(Conditions, GuardEveryEffect) {
  EXPECT_THAT(conditions_of("if t.account in ids and a <= t.ts < a + 9:\n n += 1\n"),
              ElementsAre("account in", "ts >=", "ts <"));
  EXPECT_THAT(conditions_of("if t.channel != 'web' or t.ts < a:\n continue\nn += 1\n"),
              ElementsAre("channel ==", "ts >="));
  EXPECT_THAT(conditions_of("if t.account == a:\n n += 1\nelif t.ts > a:\n n += 2\n"), IsEmpty());
}

TEST(Conditions, DoNotSkipARecordThatWouldRaise) {
  EXPECT_THAT(conditions_of("x = 1 / t.amount\nif t.account == a:\n n += x\n"), IsEmpty());
  EXPECT_THAT(conditions_of("if t.device > a:\n n += 1\n"), IsEmpty());
  EXPECT_THAT(conditions_of("if t.account == a and t.device > a:\n n += 1\n"),
              ElementsAre("account =="));
}

TEST(Conditions, AreNotNegatedAcrossANan) {
  EXPECT_THAT(conditions_of("if t.amount < b:\n continue\nn += 1\n"), IsEmpty());
  EXPECT_THAT(conditions_of("if t.ts < b:\n continue\nn += 1\n"), IsEmpty());
}

TEST(Programs, DoNotVaryWithScalarParameters) {
  const std::string body =
      "if t.amount > b:\n bins[t.merchant % a] += t.amount\n"
      "if len(top) < a:\n heapq.heappush(top, t.ts)\nelse:\n heapq.heappushpop(top, t.ts)\n";
  const auto bytes = [&](const std::string& parameters) {
    return encode(plan_of("bins, top = [0.0] * a, []\n", body, "bins, top", parameters).program);
  };
  EXPECT_EQ(bytes("dict(a=5, b=2.5)"), bytes("dict(a=900, b=-1.0)"));
}

TEST(Programs, ReadOnlyTheColumnsThatMatter) {
  EXPECT_THAT(columns_of(plan_of("n = 0\n", "unused = t.merchant + 1\nn += t.amount\n", "n")),
              ElementsAre("amount"));
  const std::string previous =
      "p = last.get(t.account)\nif p is not None and p.amount < t.amount:\n n += 1\n"
      "last[t.account] = t\n";
  EXPECT_THAT(columns_of(plan_of("n, last = 0, {}\n", previous, "n")),
              ElementsAre("account", "ts", "amount"));
}

TEST(Programs, FoldAnEntrysCreationIntoItsSum) {
  const Plan plan =
      plan_of("d = {}\n", "if t.merchant not in d:\n d[t.merchant] = 0\nd[t.merchant] += 1\n", "d");
  ASSERT_EQ(plan.program.sinks.size(), 1);
  EXPECT_EQ(plan.program.sinks[0].fold, Fold::kSum);
  EXPECT_THAT(plan.program.carry(), IsEmpty());
}

TEST(Programs, KeepDisplacedEntriesOnlyIfTheHeapsLayoutIsSeen) {
  const std::string body =
      "if len(top) < a:\n heapq.heappush(top, t.ts)\nelse:\n heapq.heappushpop(top, t.ts)\n";
  EXPECT_TRUE(plan_of("top = []\n", body, "top").program.sinks.at(0).keep_displaced);
  EXPECT_FALSE(plan_of("top = []\n", body, "sorted(top)").program.sinks.at(0).keep_displaced);
}

TEST(Reasons, NameTheLineAndTheVariable) {
  const Plan plan =
      plan_of("last, n = {}, 0\n",
              "if t.amount > b:\n n += 1\n last[t.ts] = last.get(t.merchant, 0) + 1\n", "n");
  EXPECT_EQ(plan.mode, Mode::kPartly);
  EXPECT_THAT(plan.reason, HasSubstr("line 7: `last`"));
}

TEST(Slips, ACheckThatFailsInThePlannerCostsOnlyThePlan) {
  const char* const source = "def job(txns):\n  n = 0\n  for t in txns: n += 1\n  return n";
  LoweredLoop loop = lower_source(source, "job", "{}", payments()).at(0);
  ASSERT_EQ(plan_loop(loop).mode, Mode::kParallel);
  loop.facts.at(0).value = Value::of_items(Kind::kFunction, {}, /*number=*/99);
  const Plan plan = plan_loop(loop);
  EXPECT_EQ(plan.mode, Mode::kSequential);
  EXPECT_THAT(plan.reason, HasSubstr("the planner made a mistake"));
}

}  // namespace
}  // namespace chunkwise
