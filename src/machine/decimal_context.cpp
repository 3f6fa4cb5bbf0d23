#include "machine/decimal_context.h"

#include <algorithm>

#include "base/text.h"

namespace chunkwise::codegen {
namespace {

// One more than a short Decimal has, for the quotients that compiled code rounds at once.
constexpr int kRoomyDigits = 17;
constexpr int64_t kAmpleExponent = 999;

}  // namespace

std::optional<Rounding> rounding_named(std::string_view name) {
  static constexpr std::pair<std::string_view, Rounding> kRoundings[] = {
      {"ROUND_HALF_UP", 0xcccc},    {"ROUND_HALF_EVEN", kRoundHalfEven},
      {"ROUND_DOWN", kRoundDown},   {"ROUND_UP", 0xeeee},
      {"ROUND_FLOOR", kRoundFloor}, {"ROUND_CEILING", kRoundCeiling},
      {"ROUND_HALF_DOWN", 0x8888}};
  for (const auto& [each, rounding] : kRoundings) {
    if (each == name) return rounding;
  }
  return std::nullopt;
}

DecimalContext DecimalContext::read(const Value& context) {
  const std::span<const Value> settings = context.items()[0].items();
  const auto setting = [&](const char* name) {
    return std::ranges::find(settings, Value::str(name))[1];
  };
  const std::optional<Rounding> rounding = rounding_named(setting("rounding").text());
  const auto precision = static_cast<int>(std::min(setting("prec").number(), kAmpleExponent));
  const bool is_ample = setting("Emax").number() >= kAmpleExponent &&
                        setting("Emin").number() <= -kAmpleExponent &&
                        setting("clamp").number() == 0 && setting("capitals").number() == 1;
  const bool traps = std::ranges::any_of(context.items()[1].items(), [](const Value& signal) {
    return among(signal.text(), {"Inexact", "Rounded", "FloatOperation"});
  });
  return {.precision = precision,
          .rounding = rounding.value_or(kRoundDown),
          .is_roomy = is_ample && precision >= kRoomyDigits && rounding != kRoundFloor,
          .is_quiet = is_ample && rounding && !traps};
}

}  // namespace chunkwise::codegen
