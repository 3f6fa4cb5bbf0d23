#include "jobs/slow_spots.h"

#include <algorithm>

#include "base/checksum.h"

namespace chunkwise::jobs {
namespace {

constexpr size_t kMostPrograms = 256;
constexpr size_t kLeastPieces = 4;
constexpr double kSlowFactor = 1.6;

}  // namespace

void SlowSpots::observe(const Round& round, std::vector<Timing> timings) {
  if (timings.size() < kLeastPieces || round.source.table) return;
  const auto middle = timings.begin() + std::ssize(timings) / 2;
  std::ranges::nth_element(timings, middle, {}, &Timing::seconds_per_record);
  const double usual = middle->seconds_per_record;
  std::vector<KeyInterval> slow;
  for (Timing& timing : timings) {
    if (timing.seconds_per_record > kSlowFactor * usual) slow.push_back(std::move(timing.keys));
  }
  const std::pair program(round.table, checksum(round.code.program));
  spots_.erase(program);
  if (slow.empty()) return;
  if (spots_.size() == kMostPrograms) spots_.erase(spots_.begin());
  spots_.emplace(program, KeySet(std::move(slow)));
}

void SlowSpots::put_first(const Round& round, std::vector<PlannedPiece>& pieces) const {
  const auto found = spots_.find({round.table, checksum(round.code.program)});
  if (found == spots_.end() || round.source.table) return;
  std::vector<PlannedPiece> slow;
  for (PlannedPiece& planned : std::exchange(pieces, {})) {
    (found->second.overlaps(planned.piece.interval) ? slow : pieces).push_back(std::move(planned));
  }
  std::ranges::move(slow, std::back_inserter(pieces));
}

}  // namespace chunkwise::jobs
