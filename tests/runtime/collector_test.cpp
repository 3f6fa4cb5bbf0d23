#include "runtime/collector.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "base/codec.h"

namespace chunkwise {
namespace {

using Calls = std::vector<std::vector<Value>>;

CallTable collect(const Sink& sink, SinkOptions options,
                  std::span<const std::vector<Value>> calls) {
  Collector collector(sink, 0, options);
  uint64_t tick = 0;
  for (const auto& call : calls) {
    collector.emit(tick++, call);
  }
  return collector.take();
}

TEST(Collector, AnyCutGivesWhatOneStretchGives) {
  std::mt19937_64 random(3);
  for (const Fold fold : {Fold::kAll, Fold::kFirst, Fold::kLast, Fold::kSum, Fold::kBest}) {
    for (int trial = 0; trial < 200; ++trial) {
      const Sink sink{.fold = fold,
                      .keys = 1,
                      .operands = 2,
                      .greatest = random() % 2 == 0,
                      .later_wins = random() % 2 == 0,
                      .keep_displaced = random() % 2 == 0};
      const SinkOptions options{.limit = 1 + random() % 3, .ordered = random() % 2 == 0};
      Calls calls;
      for (int64_t i = 0; i < 40; ++i) {
        calls.push_back(
            {Value::integer(random() % 4), Value::integer(random() % 6), Value::integer(i)});
      }
      Collector merged(sink, 0, options);
      for (size_t first = 0, size = 0; first < calls.size(); first += size) {
        size = std::min(random() % 9, calls.size() - first);
        merged.absorb(collect(sink, options, std::span(calls).subspan(first, size)), first);
      }
      CallTable cut = merged.take();
      CallTable whole = collect(sink, options, calls);
      // Ticks of calls that were moved up to their group's first may differ.
      if (fold == Fold::kBest) {
        EXPECT_EQ(cut.size(), whole.size());
        for (int64_t key = 0; key < 4; ++key) {
          const auto winners = [&](const CallTable& table) {
            std::vector<Value> ids;
            for (size_t row = 0; row < table.size(); ++row) {
              if (table.keys[0].at(row).number() == key) ids.push_back(table.operands[1].at(row));
            }
            return ids;
          };
          EXPECT_EQ(winners(cut), winners(whole));
        }
      } else {
        EXPECT_EQ(encode(cut), encode(whole));
      }
    }
  }
}

TEST(Collector, EqualNumbersAreOneKeyAndTheFirstSpellingStays) {
  const Value one = Value::integer(1);
  const CallTable table = collect({.fold = Fold::kSum, .keys = 1, .operands = 1}, {},
                                  Calls{{Value::real(1), one},
                                        {one, one},
                                        {Value::boolean(true), one},
                                        {Value::of_text(Kind::kDecimal, "1.00"), one}});
  ASSERT_EQ(table.size(), 1);
  EXPECT_EQ(table.keys[0].at(0), Value::real(1));
  EXPECT_EQ(table.operands[0].at(0), Value::integer(4));
}

TEST(Collector, TotalsOutgrow64Bits) {
  const Value most = Value::integer(INT64_MAX);
  const CallTable table = collect({.fold = Fold::kSum, .operands = 1}, {}, Calls{{most}, {most}});
  EXPECT_EQ(table.operands[0].at(0).text(), "18446744073709551614");
}

TEST(Collector, GuardsFailOnNanAndOnMixedTypes) {
  const Sink best{.fold = Fold::kBest, .operands = 1};
  EXPECT_THROW(collect(best, {}, Calls{{Value::real(NAN)}}), FoldFailed);
  EXPECT_THROW(collect(best, {}, Calls{{Value::integer(1)}, {Value::none()}}), FoldFailed);
  EXPECT_THROW(collect({.fold = Fold::kFirst, .keys = 1}, {}, Calls{{Value::real(NAN)}}),
               FoldFailed);
}

}  // namespace
}  // namespace chunkwise
