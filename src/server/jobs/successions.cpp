#include "server/jobs/successions.h"

namespace chunkwise {
namespace {

constexpr Duration kSuccessionLife = 10min;
constexpr size_t kMostSuccessions = 10'000;

}  // namespace

void Successions::note(const Succession& succession, Time now) {
  const auto [known, is_new] = latest_.try_emplace(succession.call, succession);
  if (is_new) by_age_.emplace_back(now, succession.call);
  if (succession.attempt > known->second.attempt) known->second = succession;
}

void Successions::forget_old(Time now) {
  for (; !by_age_.empty(); by_age_.pop_front()) {
    const auto& [noted, call] = by_age_.front();
    if (by_age_.size() <= kMostSuccessions && now - noted < kSuccessionLife) break;
    latest_.erase(call);
  }
}

bool Successions::is_latest(const Succession& succession) const {
  const auto known = latest_.find(succession.call);
  return known != latest_.end() && known->second.attempt == succession.attempt;
}

bool Successions::is_superseded(const JobEntry& job) const {
  const auto later = latest_.find(job.origin.call);
  return later != latest_.end() && job.summary.id != later->second.job &&
         job.origin.attempt.number < later->second.attempt;
}

}  // namespace chunkwise
