#include "jobs/scheduling/load_shedder.h"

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
constexpr size_t kRememberedCalls = 4096;

}  // namespace

bool LoadShedder::is_bound_to_queue(const Job& job) const {
  const auto known = has_been_quick_.find({job.code, job.inputs});
  return is_overloaded() && known != has_been_quick_.end() && !known->second;
}

bool LoadShedder::should_refuse(const Job& job, const Forecast& queue) {
  const Time now = env_.now();
  const int caution = is_overloaded() && job.began > first_refusal_ ? kCautionInOverload : 1;
  const Duration spare = (job.deadline - job.began) / kTimeoutParts;
  if (caution * queue.wait + spare <= job.deadline - now) return false;
  if (!is_overloaded()) {
    first_refusal_ = now;
    has_been_quick_.clear();
  }
  calm_at_ = std::max(calm_at_, now + queue.wait);
  remember(job, false);
  return true;
}

Task<Forecast> LoadShedder::until_refused(Job job, Forecaster forecaster) {
  co_await env_.sleep(kStandstill);
  while (true) {
    const std::optional<Forecast> queue = forecaster(kStandstill);
    if (queue && CW_OPTIMISE("early_refusals") && should_refuse(job, *queue)) co_return *queue;
    co_await env_.sleep(kCheckInterval);
  }
}

void LoadShedder::note_answered(const Job& job) {
  if (is_overloaded()) remember(job, env_.now() - job.began < kStandstill);
}

void LoadShedder::remember(const Job& job, bool was_quick) {
  if (has_been_quick_.size() >= kRememberedCalls) has_been_quick_.clear();
  has_been_quick_[{job.code, job.inputs}] |= was_quick;
}

}  // namespace chunkwise::jobs
