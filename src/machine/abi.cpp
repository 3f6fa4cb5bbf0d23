#include "machine/abi.h"

#include <algorithm>
#include <cmath>

#include "base/decimal_word.h"

namespace chunkwise::codegen {

const std::array<double, 256> kDecimalDivisors = [] {
  std::array<double, 256> divisors{};
  divisors.fill(NAN);
  double power = 1;
  for (int places = 0; places <= 22; ++places, power *= 10)
    divisors[decimal_word(0, -places)] = power;
  return divisors;
}();

Tag tag_of(ColumnType type) {
  constexpr Tag kTags[] = {Tag::kInt,   Tag::kFloat,     Tag::kStr,     Tag::kBool,
                           Tag::kBytes, Tag::kTimestamp, Tag::kDecimal, Tag::kDatetime,
                           Tag::kDate,  Tag::kTimedelta};
  return kTags[static_cast<size_t>(type)];
}

bool is_small_range(const Value& value) {
  const auto is_int = [](const Value& item) { return item.kind() == Kind::kInt; };
  return value.text() == "builtins.range" && value.items().size() == 3 &&
         std::ranges::all_of(value.items(), is_int);
}

Strategy strategy_of(const Sink& sink) {
  switch (sink.fold) {
    case Fold::kAll:
      return Strategy::kList;
    case Fold::kFirst:
      return sink.limit ? Strategy::kFirstFew : Strategy::kDistinct;
    case Fold::kLast:
      return Strategy::kLast;
    case Fold::kBest:
      return sink.limit || sink.keep_displaced ? Strategy::kBestFew : Strategy::kBestOne;
    case Fold::kSum:
    case Fold::kSummary:
      break;
  }
  return Strategy::kSum;
}

uint32_t count_cells(std::span<const Form> forms) {
  uint32_t cells = 0;
  for (const Form& form : forms)
    cells += form.items.empty() ? 1 : count_cells(form.items);
  return cells;
}

uint32_t state_width(const Sink& sink, std::span<const Form> forms) {
  switch (strategy_of(sink)) {
    case Strategy::kFirstFew:
    case Strategy::kBestFew:
      return 1;
    case Strategy::kLast:
      return count_cells(forms.subspan(sink.keys));
    case Strategy::kBestOne:
      return 1 + sink.operands;
    default:
      return 0;
  }
}

std::array<double, 256> turned_divisors() {
  std::array<double, 256> turned = kDecimalDivisors;
  std::ranges::rotate(turned, turned.end() - kDivisorTurn);
  return turned;
}

}  // namespace chunkwise::codegen
