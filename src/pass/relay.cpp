#include "pass/relay.h"

namespace chunkwise {
namespace {

// These are shares and multiples of Holding::threshold. Handing on a value costs about as much as
// running a hundred records.
constexpr uint64_t kCarriesInThreshold = 4;
constexpr uint64_t kThresholdsInLeg = 64;
constexpr uint64_t kSamplesInThreshold = 2;

}  // namespace

Leg first_leg() {
  const uint64_t values = Holding::threshold / kCarriesInThreshold;
  return {.first_link = values + 1,
          .records = Holding::threshold * kThresholdsInLeg + 1,
          .values = values};
}

bool needs_relay(Rounds& rounds) {
  Seed seed{.carry = rounds.entry(), .leg = first_leg()};
  seed.leg->first_link = seed.leg->records = Holding::threshold / kSamplesInThreshold + 1;
  seed.leg->is_total = true;
  // Goes on from the last carry. None where the loop ends, so that any way will do.
  const auto run_from = [&](const std::optional<Key>& begin) -> std::optional<Key> {
    if (!begin) return std::nullopt;
    const std::vector<Link> links = rounds.run_lane({*begin}, seed);
    if (links.empty() || links.back().end >= LinkEnd::kStop) return std::nullopt;
    if (!windows_of(links.back().carry_out, links.back().windows)) return std::nullopt;
    seed.carry = unseal(links.back().carry_out, links.back().windows);
    if (values_in(seed.carry) > seed.leg->values) throw CarryGrew();
    return links.back().interval.end;
  };
  // The first two stretches give the state its shape, and then the first is run from two starts.
  if (!run_from(run_from(Key()))) return true;
  std::array<CarrySample, 2> samples;
  for (CarrySample& sample : samples) {
    sample.in = Value::tuple(seed.carry);
    if (!run_from(Key())) return false;
    sample.out = Value::tuple(seed.carry);
  }
  return defies_forecasts(samples);
}

}  // namespace chunkwise
