#include "log/gauge.h"

#include <algorithm>
#include <utility>

namespace chunkwise::raft {

namespace {

// One long pause counts for little, so it takes many late ticks to pass the least that is slow.
constexpr int kTicksInMean = 32;
constexpr Duration kMostLateness = 100ms;
constexpr Duration kTolerableLateness = 12ms;
constexpr Duration kTolerableRound = 60ms;
// The others commit without the leader's disk, as long as they are a majority.
constexpr Duration kTolerableWrite = 500ms;
constexpr size_t kMostOpenRounds = 64;

double share(Duration time, Duration tolerable) {
  return to_seconds(time) / to_seconds(tolerable);
}

}  // namespace

void RoundTimer::begin(uint64_t round, Duration now) {
  if (open_.size() < kMostOpenRounds) open_.push_back({round, now});
}

void RoundTimer::end(uint64_t round, Duration now) {
  for (; !open_.empty() && open_.front().number <= round; open_.pop_front()) {
    last_ = now - open_.front().began;
  }
}

Duration RoundTimer::time(Duration now) const {
  const Duration open = open_.empty() ? Duration() : now - open_.front().began;
  return std::max(open, last_.value_or(open));
}

void Gauge::note_lateness(Duration lateness) {
  lateness_ += (std::clamp(lateness, Duration(), kMostLateness) - lateness_) / kTicksInMean;
}

void Gauge::begin_write(Duration now) {
  if (!write_began_) write_began_ = now;
}

void Gauge::end_write(Duration now) {
  last_write_ = now - std::exchange(write_began_, std::nullopt).value_or(now);
}

double Gauge::slowness(Duration now) const {
  const Duration write = write_began_ ? std::max(last_write_, now - *write_began_) : Duration();
  return std::max({share(lateness_, kTolerableLateness), share(rounds_.time(now), kTolerableRound),
                   share(write, kTolerableWrite)});
}

std::optional<double> Gauge::as_heir(Duration now) const {
  if (!rounds_.has_ended_one()) return std::nullopt;
  return std::max(slowness(now), share(last_write_, kTolerableWrite));
}

}  // namespace chunkwise::raft
