#include "jobs/piece_count.h"

#include <algorithm>
#include <cmath>

namespace chunkwise::jobs {
namespace {

constexpr double kMostPieces = 4096;
// A piece does at least this many times the work that it repeats of its neighbours'.
constexpr double kWorkPerRepeat = 10;
// Or this many times that of loading its arguments, where a worker has several pieces.
constexpr double kWorkPerLoad = 3;
// Of the repeated work, one part in this many is the merge.
constexpr double kRepeatedPerMerged = 3;
// On an idle node each worker gets a few pieces of this length, so that all finish together.
constexpr double kEvenPieceSeconds = 3e-3;
constexpr double kMostEvenWaves = 4;
// On a busy one a late round is still shared among the workers, in pieces of at least this length.
constexpr double kLatePieceSeconds = 6e-3;
// A worker holds a piece's result several times over, and all the node's workers may have one.
constexpr double kMemoryPerResultByte = 12;

double count_for_time(const PieceCount& rule, double cost) {
  const double seconds = cost * rule.seconds_per_record;
  const double most = seconds / to_seconds(rule.settings.least_piece_time);
  // Fewer would hold up other jobs.
  const double cautious = cost * rule.cautious_seconds_per_record;
  double least = cautious / to_seconds(rule.settings.longest_piece_time);
  if (rule.loading_seconds > 0) {
    least = std::min(least, std::max(rule.slots, cautious / (kWorkPerLoad * rule.loading_seconds)));
  }
  // On a busy node, more would only add their fixed costs.
  if (rule.is_busy && !rule.is_late_round) return std::min(most, std::ceil(least));
  // Pieces share the work, but what they repeat is merged in one place.
  const double repeated = std::max(rule.repeated_seconds, 1e-9);
  const double width = std::min(rule.slots, std::sqrt(kRepeatedPerMerged * seconds / repeated));
  const double wanted =
      std::max({kEvenPieceSeconds, kWorkPerRepeat * repeated, kWorkPerLoad * rule.loading_seconds});
  if (rule.is_busy) {
    return std::min(most, std::ceil(std::max(least, std::min(width, seconds / kLatePieceSeconds))));
  }
  const double even =
      width > 1 ? std::min(kMostEvenWaves, std::floor(seconds / width / wanted)) : 1;
  return std::min(most, std::max(std::ceil(least / width), even) * std::ceil(width));
}

}  // namespace

size_t PieceCount::operator()(double cost) const {
  if (!may_cut || cost <= 0) return 1;
  const double memory = static_cast<double>(settings.job_memory_bytes) / slots;
  const double for_memory = std::ceil(kMemoryPerResultByte * cost * bytes_per_record / memory);
  return static_cast<size_t>(
      std::min(kMostPieces, std::max(count_for_time(*this, cost), for_memory)));
}

}  // namespace chunkwise::jobs
