#include "runtime/key_sample.h"

#include <cmath>
#include <numeric>

#include "base/decimal_word.h"
#include "runtime/totals.h"

namespace chunkwise {
namespace {

std::vector<double> weights_of_groups(const CallTable& sum) {
  std::vector<double> weights(sum.size());
  for (const uint32_t row : sum.addend_rows) {
    ++weights[row];
  }
  for (size_t row = 0; row < sum.rough.size(); ++row) {
    weights[row] = std::abs(sum.rough[row]);
  }
  if (sum.magnitude == 0 || sum.operands[0].integers() != nullptr) return weights;
  const std::optional<ScalarsView> words = sum.operands[0].scalars();
  for (size_t row = 0; row < sum.size(); ++row) {
    weights[row] = words && words->kind == Kind::kDecimal
                       ? std::abs(double(coefficient_of(words->word(row))))
                       : magnitude_of(sum.operands[0].at(row)).value_or(0);
  }
  return weights;
}

}  // namespace

std::vector<Value> sample_keys(const CallTable& sum, size_t count) {
  if (sum.keys.empty() || sum.size() == 0) return {};
  std::vector<double> ends = weights_of_groups(sum);
  std::partial_sum(ends.begin(), ends.end(), ends.begin());
  if (!std::isnormal(ends.back())) return {};
  // Stretches differ in this offset, so that a key with under one step of the weight has its
  // chance.
  const double offset = double(sum.ticks.back() % count + 1) / double(count + 1);
  std::vector<Value> keys;
  for (size_t i = 0; i < count; ++i) {
    const double point = (double(i) + offset) / double(count) * ends.back();
    keys.push_back(sum.keys[0].at(std::ranges::lower_bound(ends, point) - ends.begin()));
  }
  return keys;
}

}  // namespace chunkwise
