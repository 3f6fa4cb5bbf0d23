#include "exchange/ended_jobs.h"

#include <ranges>

namespace chunkwise::exchange {
namespace {

constexpr Duration kNewsLife = 2s;
constexpr size_t kMostNews = 24;
constexpr size_t kMostKnown = 4096;

}  // namespace

void EndedJobs::note(const SpaceId& job, Time now) {
  if (!known_.insert(job).second) return;
  heard_.emplace_back(now, job);
  if (heard_.size() <= kMostKnown) return;
  known_.erase(heard_.front().second);
  heard_.pop_front();
}

std::vector<SpaceId> EndedJobs::news(Time now) const {
  std::vector<SpaceId> jobs;
  for (const auto& [heard, job] : heard_ | std::views::reverse) {
    if (now - heard > kNewsLife || jobs.size() == kMostNews) break;
    jobs.push_back(job);
  }
  return jobs;
}

}  // namespace chunkwise::exchange
