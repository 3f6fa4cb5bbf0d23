#include "jobs/peers.h"

namespace chunkwise::jobs {
namespace {

constexpr double kHedgesPerRequest = 0.02;
constexpr double kMostSavedHedges = 4;

}  // namespace

void Peers::check(NodeId node, Time asked) {
  const Time since = env_.now() - silence_limit_ / 4;
  const NodeInfo* info = view_.layout().node(node);
  if (info != nullptr && asked <= since) health_.check(info->address, since, silence_limit_);
}

void Peers::heard(NodeId node) {
  if (const NodeInfo* info = view_.layout().node(node)) health_.heard(info->address);
}

void Peers::lost(NodeId node) {
  if (const NodeInfo* info = view_.layout().node(node)) health_.lose(info->address, silence_limit_);
}

void Peers::earn_hedge() {
  hedges_ = std::min(hedges_ + kHedgesPerRequest, kMostSavedHedges);
}

bool Peers::spend_hedge() {
  if (hedges_ < 1) return false;
  hedges_ -= 1;
  return true;
}

}  // namespace chunkwise::jobs
