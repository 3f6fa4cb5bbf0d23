#include "base/serial_parts.h"

#include <gtest/gtest.h>

namespace chunkwise {
namespace {

constexpr uint64_t kSecond = 1'000'000'000;

PassReceipt pass_with(uint64_t pieces, uint64_t nanoseconds, CriticalPath path) {
  return {.line = 7,
          .mode = "parallel",
          .statistics = {.pieces = pieces, .costs = {.nanoseconds = nanoseconds, .path = path}}};
}

TEST(SerialParts, LongPiecesThatAreAlikeAreNone) {
  const std::array passes = {pass_with(100, 90 * kSecond, {1, kSecond, kSecond})};
  EXPECT_TRUE(find_serial_parts(passes, kSecond / 100).empty());
}

TEST(SerialParts, OnePieceThatDwarfsTheOthersIsNamedThoughThePassIsParallel) {
  const std::array passes = {pass_with(100, 17 * kSecond, {1, 15 * kSecond, 15 * kSecond})};
  const auto parts = find_serial_parts(passes, 0);
  ASSERT_EQ(parts.size(), 1);
  EXPECT_EQ(parts[0].line, 7);
  EXPECT_TRUE(
      parts[0].text.starts_with("one piece took 15.0 s, and all the others together 2.0 s"));
}

TEST(SerialParts, TheLongestComesFirst) {
  const std::array passes = {pass_with(100, 3 * kSecond, {60, 2 * kSecond, kSecond / 20}),
                             PassReceipt{.line = 9, .mode = "sequential", .records = 5'000'000}};
  const auto parts = find_serial_parts(passes, 4 * kSecond);
  ASSERT_EQ(parts.size(), 2);
  EXPECT_NE(parts[0].text.find("4.0 s. It read 5000000 records at line 9"), std::string::npos);
  EXPECT_TRUE(parts[1].text.starts_with("60 pieces ran one after another for 2.0 s"));
}

TEST(SerialParts, AJobIsNotParallelIfItsDriverDidMostOfTheWork) {
  const auto mode_after = [](uint64_t records, uint64_t driver_nanoseconds) {
    std::array passes = {PassReceipt{.mode = "parallel", .records = records}};
    passes[0].statistics.costs.nanoseconds = 3 * kSecond;
    own_up_to_driver(passes, driver_nanoseconds);
    return passes[0].mode;
  };
  EXPECT_EQ(mode_after(5'000'000, 4 * kSecond), "partly");
  EXPECT_EQ(mode_after(5'000'000, 2 * kSecond), "parallel");
  EXPECT_EQ(mode_after(1000, 4 * kSecond), "parallel");
}

}  // namespace
}  // namespace chunkwise
