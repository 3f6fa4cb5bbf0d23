#include "jobs/load_shedder.h"

#include "base/optimisation.h"

namespace chunkwise::jobs {
namespace {

// A job must reach the head of the queue with this part of its timeout to spare.
constexpr int kTimeoutParts = 10;
// Longer than a short job lets others pass it.
constexpr Duration kStandstill = 2s;
constexpr Duration kCheckInterval = 250ms;
// A job that comes while others are being refused needs time for this many times the forecast.
// Otherwise all would be let in with nothing to spare, and many refused only after a long wait.
constexpr int kCautionInOverload = 2;

}  // namespace

Task<Forecast> LoadShedder::until_hopeless(Time began, Time deadline, Forecaster forecaster) {
  const Duration spare = (deadline - began) / kTimeoutParts;
  for (co_await env_.sleep(kStandstill); true; co_await env_.sleep(kCheckInterval)) {
    const std::optional<Forecast> queue = forecaster(kStandstill);
    if (!queue) continue;
    const Time now = env_.now();
    const bool is_overloaded = now < calm_at_;
    const int caution = is_overloaded && began > first_refusal_ ? kCautionInOverload : 1;
    if (caution * queue->wait + spare <= deadline - now || !CW_OPTIMISE("early_refusals")) continue;
    if (!is_overloaded) first_refusal_ = now;
    calm_at_ = std::max(calm_at_, now + queue->wait);
    co_return *queue;
  }
}

}  // namespace chunkwise::jobs
