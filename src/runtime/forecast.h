// Guesses the carry that a link would end with from another start, given its earlier runs.
//
// State that never forgets often composes: a count or sum moves by the same amount from any start,
// a maximum is the greater of the start and the link's own, and a first value stays. Each scalar in
// the carry takes whichever of these rules fits. A forecast is only a seed, which the seam check
// accepts or not, so a wrong one costs a round and never an answer.
#pragma once

#include <array>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "program/value.h"

namespace chunkwise {

// One run of a link, with each carry as a tuple.
struct CarrySample {
  Value in;
  Value out;
};

class Forecaster {
 public:
  // Notes which rules explain a link's samples. They break ties for links with too few.
  void learn(std::span<const CarrySample> samples);

  struct Forecast {
    Value out;
    bool explained = true;  // Every part of it follows a rule.
  };
  // `samples` are oldest first, and not empty.
  Forecast forecast(std::span<const CarrySample> samples, const Value& in) const;

  enum class Rule : uint8_t { kForgets, kKeeps, kAdds, kMaximum, kMinimum };
  static constexpr size_t kRules = 5;

 private:
  // `place` names a part of the carry.
  void learn(std::span<const CarrySample> samples, uint64_t place);
  Value forecast(std::span<const CarrySample> samples, const Value& in, uint64_t place,
                 bool& explained) const;

  std::map<uint64_t, std::array<uint32_t, kRules>> votes_;
  std::map<uint64_t, std::set<int64_t>> moduli_;  // Believed only if all links show the same.
};

// Whether runs of one link show state that follows no rule, and that is not just slow to forget.
bool defies_forecasts(std::span<const CarrySample> samples);

}  // namespace chunkwise
