#include "runtime/selection.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "base/codec.h"

namespace chunkwise {
namespace {

// Summarises lists in stretches, which travel as bytes and are merged, as in a pass.
class Lists {
 public:
  explicit Lists(std::vector<std::vector<Value>> items) : items_(std::move(items)) {}

  Selection start(uint32_t buckets) { return {scan({buckets}), {buckets}}; }

  std::optional<std::vector<Value>> select(Selection& selection, size_t list,
                                           const std::vector<uint64_t>& ranks) {
    return selection.select(list, ranks, [&](const auto& request) { return scan(request); });
  }

  int rounds = 0;

 private:
  std::vector<Selection::Parts> scan(const SummaryRequest& request) {
    ++rounds;
    std::vector<Selection::Parts> lists;
    for (const std::vector<Value>& items : items_) {
      const Bytes name = std::to_string(lists.size());
      SummaryBuilder whole(name, request);
      for (size_t at = 0; at < items.size();) {
        SummaryBuilder stretch(name, request);
        for (const size_t end = std::min(items.size(), at + random_() % 9000); at < end; ++at) {
          stretch.add(items[at]);
        }
        whole.add(decode<Summary>(encode(std::move(stretch).finish())));
      }
      lists.push_back({std::move(whole).finish()});
    }
    return lists;
  }

  std::vector<std::vector<Value>> items_;
  std::mt19937_64 random_{1};
};

std::vector<Value> reals(const std::vector<double>& numbers) {
  std::vector<Value> values;
  std::ranges::transform(numbers, std::back_inserter(values), Value::real);
  return values;
}

TEST(Selection, FindsWhatASortWould) {
  std::mt19937_64 random(7);
  std::lognormal_distribution<double> amounts(3, 2);
  const std::vector<std::function<double()>> sources = {
      [&] { return amounts(random); },
      [&] { return std::round(amounts(random) * 100) / 100 - 20.005; },
      [&] { return 1 + double(random() % 5000) * 0x1p-52; },
      [&] { return std::ldexp(random() % 2 == 0 ? 1.5 : -1.5, int(random() % 2100) - 1070); },
      [&] { return random() % 100 == 0 ? amounts(random) : 9.99; }};
  for (const auto& source : sources) {
    std::vector<double> numbers(100'000);
    std::ranges::generate(numbers, source);
    Lists lists({reals(numbers)});
    Selection selection = lists.start(64);
    std::ranges::sort(numbers);
    for (const uint64_t rank : {0, 1, 499, 50'000, 98'999, 99'998}) {
      EXPECT_EQ(lists.select(selection, 0, {rank, rank + 1}),
                reals({numbers[rank], numbers[rank + 1]}));
    }
  }
}

TEST(Selection, TakesTheWholeRangeOfInts) {
  std::mt19937_64 random(3);
  std::vector<Value> items = {Value::integer(INT64_MIN), Value::integer(INT64_MAX)};
  for (int i = 0; i < 500; ++i) {
    items.push_back(Value::integer(static_cast<int64_t>(random()) >> random() % 64));
  }
  Lists lists({items});
  Selection selection = lists.start(2);
  std::ranges::sort(items, {}, &Value::number);
  for (uint64_t rank = 0; rank < items.size(); ++rank) {
    EXPECT_EQ(lists.select(selection, 0, {rank}), std::vector{items[rank]});
  }
}

TEST(Selection, OneSetOfRoundsServesTheSameQuantileOfEveryList) {
  std::mt19937_64 random(5);
  std::exponential_distribution<double> waits(0.01);
  std::vector<std::vector<Value>> all;
  for (const size_t size : {5003, 40'000, 7, 123'457, 900}) {
    std::generate_n(std::back_inserter(all.emplace_back()), size,
                    [&] { return Value::real(waits(random)); });
  }
  Lists lists(all);
  Selection selection = lists.start(256);
  for (size_t list = 0; list < all.size(); ++list) {
    std::ranges::sort(all[list], {}, &Value::as_float);
    const uint64_t rank = (all[list].size() * 95 + 99) / 100 - 1;
    EXPECT_EQ(lists.select(selection, list, {rank}), std::vector{all[list][rank]});
  }
  EXPECT_EQ(lists.rounds, 2);
}

TEST(Selection, LeavesItemsThatOnlyASortCanPlace) {
  const std::vector<std::vector<Value>> all = {
      reals({1, NAN, 2}),
      reals({-1, 0.0, -0.0}),
      {Value::integer(1), Value::real(1), Value::integer(2)},
      {Value::integer(1), Value::boolean(true), Value::integer(2)},
      {Value::integer(1), Value::none(), Value::integer(2)},
      {Value::of_text(Kind::kDecimal, "1.0"), Value::of_text(Kind::kDecimal, "1.00")}};
  Lists lists(all);
  Selection selection = lists.start(64);
  for (size_t list = 0; list < all.size(); ++list) {
    EXPECT_EQ(lists.select(selection, list, {1}), std::nullopt) << list;
  }
}

}  // namespace
}  // namespace chunkwise
