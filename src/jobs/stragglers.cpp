#include "jobs/stragglers.h"

#include <algorithm>

namespace chunkwise::jobs {
namespace {

constexpr double kFarBehind = 1.25;
constexpr double kFarLonger = 2;
constexpr size_t kNodesPerStraggler = 8;

}  // namespace

void Stragglers::add(const Finish& finish, bool is_last) {
  Finish& sum = unfinished_[finish.node];
  sum = {finish.node, sum.took + finish.took, sum.busy_seconds + finish.busy_seconds,
         sum.records + finish.records, finish.gave_back};
  if (is_last) finishes_.push_back(unfinished_.extract(finish.node).mapped());
}

bool Stragglers::are_rest_far_behind(size_t asked, Duration waited, Duration least) const {
  if (finishes_.size() < 2) return false;
  return finishes_.size() + std::max<size_t>(1, asked / kNodesPerStraggler) >= asked &&
         usual().busy_seconds >= to_seconds(least) &&
         to_seconds(waited) > kFarBehind * to_seconds(finishes_.back().took);
}

std::map<NodeId, double> Stragglers::delays() const {
  std::map<NodeId, double> delays;
  if (finishes_.size() < 3) return delays;
  for (const Finish& each : finishes_) {
    const double size =
        static_cast<double>(each.records) / static_cast<double>(usual().records + 1);
    const double expected = to_seconds(usual().took) * std::max(1.0, size);
    if (each.gave_back && size * kFarLonger < 1) {
      // What it gave back had then to be moved and run, which takes about as long again.
      delays[each.node] = 2 * to_seconds(each.took) * (1 - size);
    } else if (to_seconds(each.took) > kFarLonger * expected) {
      delays[each.node] = to_seconds(each.took) - expected;
    }
  }
  return delays;
}

}  // namespace chunkwise::jobs
