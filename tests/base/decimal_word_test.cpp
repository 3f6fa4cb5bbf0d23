#include "base/decimal_word.h"

#include <gtest/gtest.h>

#include <array>

namespace chunkwise {
namespace {

std::string text_of(int64_t word) {
  std::array<char, kMaxPlainDecimalBytes> text{};
  return {text.data(), write_plain_decimal(word, text.data())};
}

TEST(DecimalWord, HoldsTheCoefficientAndTheExponent) {
  EXPECT_EQ(parse_plain_decimal("-12.50"), decimal_word(-1250, -2));
  EXPECT_EQ(coefficient_of(decimal_word(-kMaxCoefficient, -40)), -kMaxCoefficient);
  EXPECT_EQ(exponent_of(decimal_word(-kMaxCoefficient, -40)), -40);
  EXPECT_EQ(decimal_word(kMaxCoefficient + 1, 0), 0);
}

TEST(DecimalWord, TheLongestTextsComeBack) {
  const std::string tiny = "-0." + std::string(39, '0') + "1";
  for (const std::string& text : {tiny, std::string("9999999999999999")}) {
    EXPECT_EQ(text_of(parse_plain_decimal(text)), text);
  }
  EXPECT_EQ(parse_plain_decimal("0." + std::string(41, '0')), 0);
  EXPECT_EQ(parse_plain_decimal("10000000000000000"), 0);
  EXPECT_EQ(parse_plain_decimal(std::string(30, '9')), 0);
}

TEST(DecimalWord, EveryShortTextComesBackOrIsDeclined) {
  constexpr std::string_view kLetters = "07.-e+";
  size_t accepted = 0;
  std::vector<std::string> texts = {""};
  for (size_t i = 0; texts[i].size() < 6; ++i) {
    for (const char letter : kLetters)
      texts.push_back(texts[i] + letter);
  }
  for (const std::string& text : texts) {
    const int64_t word = parse_plain_decimal(text);
    if (word == 0) continue;
    ++accepted;
    ASSERT_EQ(text_of(word), text);
  }
  EXPECT_GT(accepted, 200);
}

}  // namespace
}  // namespace chunkwise
