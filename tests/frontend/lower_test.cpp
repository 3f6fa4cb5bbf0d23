#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>
#include <sstream>

#include "base/error.h"
#include "frontend/lower/lower_source.h"

namespace chunkwise {
namespace {

using testing::HasSubstr;

Schema transactions() {
  std::vector<Column> columns;
  for (const auto& [name, type] : {std::pair("account", "int"),
                                   {"ts", "int"},
                                   {"txn_id", "int"},
                                   {"counterparty", "int"},
                                   {"merchant", "int"},
                                   {"mcc", "int"},
                                   {"amount_usd", "float"},
                                   {"channel", "str"},
                                   {"country", "str"},
                                   {"device", "int?"},
                                   {"declined", "bool"}}) {
    columns.push_back(Column::parse(name, type));
  }
  return Schema::make(columns, {"account", "ts", "txn_id"});
}

std::string workload() {
  std::ostringstream text;
  text << std::ifstream(CHUNKWISE_SOURCE_DIR "/bench/workload/jobs.py").rdbuf();
  return text.str();
}

LoweredLoop lower(const std::string& source, const std::string& parameters = "{}") {
  return lower_source(source, "job", parameters, transactions()).at(0);
}

const VariableFacts& facts_of(const LoweredLoop& loop, const std::string& name) {
  const auto& variables = loop.program.variables;
  return loop.facts.at(std::ranges::find(variables, name, &Variable::name) - variables.begin());
}

size_t count(const LoweredLoop& loop, Op op) {
  size_t found = 0;
  for (const Function& function : loop.program.functions) {
    for_each_instruction(function.body, [&](const Instruction& each) { found += each.op == op; });
  }
  return found;
}

TEST(Lowering, TheWorkloadNeedsNeitherStopsNorWholeRecords) {
  for (const auto& [job, parameters] : {
           std::pair("amount_histogram", "dict(width=2.0, since=5)"),
           {"spend_by_category", "dict(channel='web', since=5)"},
           {"most_declined_merchants", "dict(floor=1.0, k=3)"},
           {"riskiest", "dict(weights=[1.0] * 5, k=3)"},
           {"velocity", "dict(window=9, limit=3, k=3)"},
           {"unusual_amounts", "dict(alpha=0.1, factor=9.0)"},
           {"outliers", "dict(country='US', sigmas=3.0)"},
           {"longest_decline_run", "dict(floor=1.0)"},
           {"reach", "dict(seeds=[1], hops=2, floor=1.0)"},
           {"follow_the_money", "dict(source=1, floor=1.0, depth=2)"},
           {"account_rank", "dict(rounds=1, floor=1.0, k=3)"},
       }) {
    const auto loops = lower_source(workload(), job, parameters, transactions());
    ASSERT_FALSE(loops.empty()) << job;
    for (const LoweredLoop& loop : loops) {
      verify(loop.program);
      EXPECT_EQ(count(loop, Op::kStop) + count(loop, Op::kRecord), 0) << to_string(loop.program);
    }
  }
}

TEST(Lowering, NewParametersGiveTheSameProgram) {
  const auto text = [](const char* parameters) {
    return to_string(lower_source(workload(), "riskiest", parameters, transactions())[0].program);
  };
  EXPECT_EQ(text("dict(weights=[1.0] * 5, k=3)"), text("dict(weights=[2.5] * 5, k=70)"));
}

TEST(Lowering, APipelineIsOneLoopOverColumns) {
  const LoweredLoop loop = lower(R"(
def web(txns):
    for t in txns:
        if t.channel == "web":
            yield t
def job(txns):
    return sum(i * t.ts for i, t in enumerate(filter(lambda t: t.declined, web(txns))))
)");
  EXPECT_EQ(count(loop, Op::kField), 3);
  EXPECT_EQ(count(loop, Op::kRecord) + count(loop, Op::kStop) + count(loop, Op::kCall), 0);
  EXPECT_EQ(loop.line.line, 7);
}

TEST(Lowering, MethodsOfObjectsInContainersAreInlinedWithoutTests) {
  const LoweredLoop loop = lower(R"(
from collections import defaultdict
class Stats:
    def __init__(self):
        self.n = 0
    def add(self, t):
        self.n += t.ts
def job(txns):
    stats, seen = defaultdict(Stats), set()
    for t in txns:
        stats[t.mcc].add(t)
        seen.add(t.mcc)
    return stats
)");
  EXPECT_EQ(count(loop, Op::kCallMethod), 1) << to_string(loop.program);
  EXPECT_EQ(count(loop, Op::kIf) + count(loop, Op::kRecord), 0) << to_string(loop.program);
}

TEST(Lowering, ALoopThatAlwaysStopsIsRefusedWithItsLine) {
  EXPECT_THAT([] { lower("def job(txns):\n  for t in txns:\n    with t: pass\n"); },
              testing::ThrowsMessage<Error>(HasSubstr("line 3: pieces cannot run a with")));
}

TEST(Facts, StateThatNothingReadsAgainIsNotUsedAfter) {
  const LoweredLoop loop =
      lower_source(workload(), "velocity", "dict(window=9, limit=3, k=3)", transactions())[0];
  EXPECT_FALSE(facts_of(loop, "recent").used_after);
  EXPECT_TRUE(facts_of(loop, "breaches").used_after);
}

TEST(Facts, EveryLaterReaderCounts) {
  const std::string loop = "for t in txns: seen[t.account] = seen.get(t.account, 0) + 1";
  for (const std::string& body : {
           "  for _ in range(2):\n    " + loop,
           "  try:\n    " + loop + "\n  except KeyError:\n    return seen",
           "  try:\n    " + loop + "\n  finally:\n    print(seen)",
           "  look = lambda: seen\n  " + loop + "\n  return look()",
           "  alias = [seen]\n  " + loop + "\n  return alias",
           "  " + loop + "\n  else:\n    return seen",
           "  " + loop + "\n  return locals()",
           std::string("  for t in txns:\n    seen[t.ts] = 1\n    if t.mcc: return seen"),
       }) {
    EXPECT_TRUE(facts_of(lower("def job(txns):\n  seen = {}\n" + body), "seen").used_after) << body;
  }
  const std::string rebound =
      "def job(txns):\n  seen = {}\n  " + loop + "\n  seen = 1\n  return seen";
  EXPECT_FALSE(facts_of(lower(rebound), "seen").used_after);
}

TEST(Facts, AHeapsLayoutIsSeenUnlessItIsSorted) {
  const auto seen = [](const std::string& ending) {
    return facts_of(lower("import heapq\ndef job(txns):\n  top = []\n"
                          "  for t in txns: heapq.heappush(top, t.ts)\n" +
                          ending),
                    "top")
        .layout_seen;
  };
  EXPECT_FALSE(seen("  return sorted(top, reverse=True), len(top), top[0]"));
  EXPECT_FALSE(seen("  top.sort()\n  return top"));
  EXPECT_TRUE(seen("  return top"));
  EXPECT_TRUE(seen("  return sorted(top, key=abs)"));
  EXPECT_TRUE(seen("  return sorted(top)\nsorted = list"));
}

TEST(Facts, TheOrderOfSetsIsSeenUnlessTheyAreOnlyMeasuredSearchedOrSorted) {
  const auto seen = [](const std::string& result) {
    return facts_of(lower("import collections\ndef job(txns):\n  d = collections.defaultdict(set)\n"
                          "  for t in txns: d[t.account].add(t.mcc)\n  return " +
                          result),
                    "d")
        .layout_seen;
  };
  EXPECT_FALSE(seen("{k: len(s) for k, s in d.items() if 5 in s}, sorted(d[1]), len(d[1] & d[2])"));
  EXPECT_TRUE(seen("d"));
  EXPECT_TRUE(seen("[list(s) for s in d.values()]"));
  EXPECT_TRUE(seen("[x for x in d[0]]"));
  EXPECT_TRUE(seen("sorted(d[0], key=abs)"));
}

TEST(Facts, SortingHidesOnlyTheOuterOrder) {
  const auto seen = [](const std::string& entry) {
    return facts_of(lower("import heapq\ndef job(txns):\n  d = {}\n  for t in txns:\n"
                          "    heapq.heappush(d.setdefault(t.mcc, []), " +
                          entry +
                          ")\n"
                          "  return {k: sorted(v) for k, v in sorted(d.items())}"),
                    "d")
        .layout_seen;
  };
  EXPECT_FALSE(seen("(round(t.amount_usd), t.ts)"));
  EXPECT_TRUE(seen("(t.ts, {t.mcc, 3})"));
  EXPECT_TRUE(seen("(t.ts, {t.mcc} | {3})"));
}

TEST(Facts, SharedObjectsAreNamed) {
  const LoweredLoop loop = lower(R"(
def job(txns):
    inner = []
    outer, twice, alone = {1: inner}, [[]] * 2, [[], []]
    for t in txns:
        inner.append(len(outer) + len(twice) + len(alone))
)");
  EXPECT_EQ(facts_of(loop, "inner").shares_with.size(), 1);
  EXPECT_EQ(facts_of(loop, "twice").shares_with.size(), 1);
  EXPECT_TRUE(facts_of(loop, "outer").elements_escape);
  EXPECT_FALSE(facts_of(loop, "alone").elements_escape);
}

}  // namespace
}  // namespace chunkwise
