#include "jobs/checkpoint/exclusions.h"

#include <algorithm>

namespace chunkwise::jobs {
namespace {

constexpr Duration kLeastProbation = 15s;
constexpr Duration kLongestLength = 1h;
constexpr double kLeastPartOfTime = 0.25;
constexpr double kLeastPartOfDelays = 0.6;
// Delays are forgotten after this many times the least that counts.
constexpr int kWindow = 4;
// If more are slow, it is the job's keys that are.
constexpr size_t kNodesPerSlowOne = 3;

}  // namespace

Incarnation Exclusions::incarnation_of(NodeId node) const {
  const NodeInfo* const info = view_.layout().node(node);
  return info == nullptr ? Incarnation{} : info->incarnation;
}

void Exclusions::add(NodeId node, Duration least) {
  Entry& entry = history_[node];
  if (entry.incarnation != incarnation_of(node) ||
      env_.now() > entry.until + std::max(entry.length, kLeastProbation)) {
    entry = {incarnation_of(node)};
  }
  if (nodes_.insert(node).second) entry.length *= 4;
  entry.length = std::min(std::max(entry.length, least), kLongestLength);
  entry.until = env_.now() + entry.length;
}

void Exclusions::expire(absl::FunctionRef<bool(NodeId)> may_return) {
  std::erase_if(nodes_, [&](NodeId node) {
    const Entry& entry = history_.at(node);
    return (env_.now() >= entry.until && may_return(node)) ||
           entry.incarnation != incarnation_of(node);
  });
}

NodeId Exclusions::note_delays(const std::map<NodeId, double>& delays, Duration least) {
  for (const auto& [node, seconds] : delays) {
    if (!nodes_.contains(node)) delays_[node] += seconds;
  }
  NodeId worst;
  double most = 0;
  double all = 0;
  for (const auto& [node, seconds] : delays_) {
    all += seconds;
    if (seconds > most) std::tie(worst, most) = std::pair(node, seconds);
  }
  const Duration passed = env_.now() - delays_since_;
  const bool is_slow = most > std::max({to_seconds(least), kLeastPartOfTime * to_seconds(passed),
                                        kLeastPartOfDelays * all}) &&
                       (nodes_.size() + 1) * kNodesPerSlowOne <= view_.layout().nodes().size();
  if (is_slow || passed > kWindow * least) {
    delays_.clear();
    delays_since_ = env_.now();
  }
  return is_slow ? worst : NodeId{};
}

}  // namespace chunkwise::jobs
