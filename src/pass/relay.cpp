#include "pass/relay.h"

#include "pass/pilot.h"

namespace chunkwise {
namespace {

// These are shares and multiples of Holding::threshold. Handing on a value costs about as much as
// running a hundred records.
constexpr uint64_t kCarriesInThreshold = 4;
constexpr uint64_t kThresholdsInLeg = 64;

}  // namespace

Leg first_leg() {
  const uint64_t values = Holding::threshold / kCarriesInThreshold;
  return {.first_link = values + 1,
          .records = Holding::threshold * kThresholdsInLeg + 1,
          .values = values};
}

bool needs_relay(const Rounds& rounds, Knowledge& known) {
  const auto& intervals = rounds.keys().intervals();
  const bool reads_rest = intervals.size() == 1 && !intervals.front().end;
  Sample own(rounds.keys(), rounds.bounds());
  known.sample.insist();
  return Pilot(rounds, reads_rest ? known.sample : own).never_forgets(first_leg().values);
}

}  // namespace chunkwise
