#include "jobs/departures.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace chunkwise::jobs {
namespace {

constexpr size_t kRemembered = 1024;
// Fewer say too little of a pace, and make no queue.
constexpr size_t kLeastJobs = 4;
// A job is judged many times, so some lull of one standard deviation is sure to come. Only a queue
// that new jobs keep full is worth that risk.
constexpr double kDeviationsWhileDraining = 3;

// Of some departures, which are added from the latest back.
struct Pace {
  size_t count = 0;
  Duration span{};
  Duration finished{};
  Duration begun{};  // How much the unfinished jobs' work has grown in that span.

  void add(Duration ago, Duration work, Duration begun_since) {
    *this = {count + 1, ago, finished + work, begun_since};
  }

  double seconds_each(double deviations) const {
    // Chance could have made them this few.
    double hoped = static_cast<double>(count) + deviations * std::sqrt(count);
    // After a burst much of the time goes into jobs that have only begun, and is not needed again.
    if (begun > 0s && finished > 0s)
      hoped += static_cast<double>(count) * to_seconds(begun) / to_seconds(finished);
    return to_seconds(span) / hoped;
  }
};

}  // namespace

uint64_t Departures::note(Time job_began, Duration stay, bool is_heavy, Work work) {
  if (latest_.size() == kRemembered) latest_.erase(latest_.begin());
  latest_.emplace(++count_, Departure{job_began, stay, is_heavy, env_.now(), work});
  return count_;
}

std::optional<Forecast> Departures::forecast(Queue queue) const {
  const size_t jobs = queue.ahead.size();
  if (jobs < kLeastJobs) return std::nullopt;
  std::ranges::sort(queue.ahead);
  const Duration least_stay = (env_.now() - queue.ahead[jobs / 2]) / 2;
  Pace of_waiters;
  Pace of_all;
  for (const Departure& each : latest_ | std::views::values | std::views::reverse) {
    if (each.left < queue.ahead.front()) break;
    if (each.job_began >= queue.job_began || (queue.is_of_heavy_jobs && !each.is_heavy)) continue;
    const Duration ago = env_.now() - each.left;
    const Duration begun = queue.work_in_hand - each.work.in_hand;
    of_all.add(ago, each.work.own, begun);
    if (each.stay >= least_stay) of_waiters.add(ago, each.work.own, begun);
  }
  if (of_waiters.count < kLeastJobs) return std::nullopt;
  const auto is_new = [&](Time began) { return env_.now() - began < of_waiters.span; };
  const size_t joined =
      std::ranges::count_if(queue.ahead, is_new) + std::ranges::count_if(queue.behind, is_new);
  // Those that then seem to pass it by are its own first jobs, or have waited on other nodes.
  const bool is_draining = 2 * joined < of_waiters.count;
  const double seconds_each = is_draining
                                  ? std::min(of_waiters.seconds_each(kDeviationsWhileDraining),
                                             of_all.seconds_each(kDeviationsWhileDraining))
                                  : of_waiters.seconds_each(1);
  return Forecast{jobs, from_seconds(seconds_each * static_cast<double>(jobs))};
}

}  // namespace chunkwise::jobs
