// Guesses the carry that a link would end with from another start, given its earlier runs.
//
// State that never forgets often composes: a count or sum moves by the same amount from any start,
// a maximum is the greater of the start and the link's own, and a first value stays. A floored
// balance is the greater of such a sum and the link's own. Each scalar in the carry takes whichever
// of these rules fits. One that follows another, as a peak follows a balance, fits them only in the
// latest runs, once that other's starts have settled. A forecast is only a seed, which the seam
// check accepts or not, so a wrong one costs a round and never an answer.
#pragma once

#include <array>
#include <map>
#include <optional>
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

  // Whether some links have added to a sum freely, and others have met its bound.
  bool shows_bounded_sum() const;

  struct Forecast {
    Value out;
    bool explained = true;  // Every part of it follows a rule.
  };
  // `samples` are oldest first, and not empty.
  Forecast forecast(std::span<const CarrySample> samples, const Value& in) const;

  enum class Rule : uint8_t { kForgets, kKeeps, kAdds, kMaximum, kMinimum, kFloored, kCapped };
  static constexpr size_t kRules = 7;

 private:
  // `place` names a part of the carry.
  void learn(std::span<const CarrySample> samples, uint64_t place);
  Value forecast(std::span<const CarrySample> samples, const Value& in, uint64_t place,
                 bool& explained) const;

  int64_t modulus_of(uint64_t place) const;
  std::optional<Rule> best_rule(std::span<const CarrySample> samples, uint64_t place,
                                int64_t modulus) const;

  std::map<uint64_t, std::array<uint32_t, kRules>> votes_;
  // How many runs have left it as it was, greater and less. What has no order counts as both.
  struct Moves {
    uint32_t still = 0;
    uint32_t up = 0;
    uint32_t down = 0;
  };
  std::map<uint64_t, Moves> moves_;
  std::map<uint64_t, std::multiset<int64_t>> moduli_;  // Believed only if all links show the same.
};

}  // namespace chunkwise
