#include "ingest/throttle.h"

#include <cmath>

#include "base/probe.h"

namespace chunkwise {
namespace {

constexpr double kMeanSeconds = 1;
// After a hold, writes start at this share of the rate that led to it.
constexpr double kFirstShare = 0.25;
constexpr double kLeastRate = 16 << 10;
// The rate grows by a factor of e in this time, which is well above the delay of the leader's word.
constexpr double kGrowthSeconds = 4;
constexpr Duration kLiftedAfter = 30s;

}  // namespace

Task<> Throttle::pass(uint64_t bytes, Time deadline) {
  while (!is_open()) {
    CW_PROBE("ingest.throttled");
    if (env_.now() >= deadline) {
      throw Error(ErrorCode::kUnavailable,
                  "the nodes of cell {} fell behind in applying writes, so new ones are held back; "
                  "write more slowly, or add nodes",
                  hold_ ? hold_->cell : CellId{});
    }
    co_await env_.sleep_until(std::min(deadline, env_.now() + 50ms));
  }
  if (hold_) hold_->passed += static_cast<double>(bytes);
  rate_ = recent_rate() + static_cast<double>(bytes) / kMeanSeconds;
  last_passed_ = env_.now();
}

bool Throttle::is_open() {
  if (hold_ && env_.now() - hold_->last_late > kLiftedAfter) hold_.reset();
  if (const std::optional<CellId> cell = view_.late_cell()) {
    const bool same_hold = hold_ && hold_->passed == 0;
    const double first_rate =
        same_hold ? hold_->first_rate : std::max(kLeastRate, kFirstShare * recent_rate());
    hold_ = Hold{*cell, env_.now(), first_rate};
    return false;
  }
  if (!hold_) return true;
  const double growth = std::expm1(to_seconds(env_.now() - hold_->last_late) / kGrowthSeconds);
  return hold_->passed <= hold_->first_rate * kGrowthSeconds * growth;
}

double Throttle::recent_rate() const {
  return rate_ * std::exp(-to_seconds(env_.now() - last_passed_) / kMeanSeconds);
}

}  // namespace chunkwise
