#include "driver/driver.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cpython/embed.h"

namespace chunkwise {
namespace {

using testing::HasSubstr;

class UnavailableTable : public TableLink {
 public:
  const Schema& schema() const override { return schema_; }
  RoundResult run_round(const RoundRequest& /*request*/) override { throw error(); }

  Page read_page(const PageRequest& request) override {
    columns_asked = request.columns;
    throw error();
  }

  std::vector<ColumnIndex> columns_asked;

 private:
  static Error error() { return {ErrorCode::kUnavailable, "range 7 has no majority"}; }

  Schema schema_ = Schema::make({{"id"}, {"a"}, {"b"}, {"c"}}, {"id"});
};

JobOutcome run(JobRequest request, UnavailableTable&& table = {}) {
  start_python();
  request.function = "job";
  return run_job(request, table);
}

JobOutcome run(const std::string& source) {
  return run({.sources = {{"job", "job.py", source}}});
}

TEST(Driver, AClusterErrorPassesThroughTheJobsHandlers) {
  for (const std::string reading :
       {"sum(t.a for t in rows)", "list(zip(rows, 'ab'))", "len(rows)"}) {
    const JobOutcome outcome =
        run("def job(rows):\n  try:\n    return " + reading +
            "\n  except BaseException:\n    return 0\n  finally:\n    print(1)");
    ASSERT_TRUE(outcome.failure) << reading;
    EXPECT_EQ(outcome.failure->code, ErrorCode::kUnavailable);
    EXPECT_EQ(outcome.value + outcome.printed, "");
  }
}

TEST(Driver, OnlyTheColumnsOfReachableCodeAreRead) {
  start_python();
  UnavailableTable table;
  run_job({.sources = {{"job", "job.py",
                        "def used(t): return t.b\ndef unused(t): return t.c\n"
                        "def job(rows): return used(next(iter(rows)))"}},
           .function = "job"},
          table);
  EXPECT_THAT(table.columns_asked, testing::ElementsAre(0, 2));
}

TEST(Driver, UnitsShareModulesAndImportEarlierOnes) {
  const JobOutcome outcome =
      run({.sources = {{"risk.rates", "rates.py", "RATE = 3"},
                       {"__main__", "<values>", "from risk.rates import RATE"},
                       {"__main__", "main.py", ""},
                       {"__main__", "main.py",
                        "import risk.rates\ndef job(rows): return RATE + risk.rates.RATE"}}});
  EXPECT_EQ(outcome.value, "6");
  EXPECT_THAT(run("import risk\ndef job(rows): pass").failure->message, HasSubstr("import risk"));
}

TEST(Driver, WordsAreLiteralsOrElseText) {
  const JobOutcome outcome =
      run({.sources = {{"job", "job.py", "def job(rows, **given): return given"}},
           .parameters = R"j({"k": "5", "where": "web", "pair": "(1, 2.5)"})j",
           .parameter_format = ParameterFormat::kWords,
           .result_format = ResultFormat::kRepr});
  EXPECT_EQ(outcome.value, "{'k': 5, 'where': 'web', 'pair': (1, 2.5)}");
}

TEST(Driver, UnreadableParametersAreInvalidInput) {
  for (const char* parameters : {"{", "[1]"}) {
    const JobOutcome outcome =
        run({.sources = {{"job", "job.py", "def job(rows): pass"}}, .parameters = parameters});
    ASSERT_TRUE(outcome.failure);
    EXPECT_EQ(outcome.failure->code, ErrorCode::kInvalidInput);
  }
}

TEST(Driver, JsonTakesWhatItCanOfOtherTypes) {
  EXPECT_EQ(run("import datetime, decimal\ndef job(rows): return {(1, 2): {3}, 4: "
                "[decimal.Decimal('1.50'), datetime.date(2026, 1, 2), b'\\x01']}")
                .value,
            R"j({"(1, 2)": [3], "4": ["1.50", "2026-01-02", "AQ=="]})j");
  EXPECT_THAT(run("def job(rows):\n  a = []\n  a.append(a)\n  return a").failure->message,
              HasSubstr("holds itself"));
}

}  // namespace
}  // namespace chunkwise
