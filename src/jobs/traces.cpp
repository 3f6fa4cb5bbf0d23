#include "jobs/traces.h"

#include <algorithm>

namespace chunkwise::jobs {
namespace {

constexpr size_t kMostShares = 2048;
constexpr size_t kMostSegments = 48;
constexpr size_t kMostPieces = 128;

}  // namespace

void ShareTrace::add(PieceTrace piece, double piece_cost) {
  started = std::min(started.value_or(piece.began), piece.began);
  cost_done += piece_cost;
  records += piece.records;
  if (++piece_count <= kMostPieces) pieces.push_back(std::move(piece));
}

std::shared_ptr<ShareTrace> Traces::begin(const Order& order, std::span<const LocalPart> parts) {
  auto share = std::make_shared<ShareTrace>(ShareTrace{.job = order.round->job,
                                                       .round = order.round->number,
                                                       .table = order.round->table,
                                                       .deadline = order.deadline});
  for (const LocalPart& part : parts) {
    if (share->segments.size() >= kMostSegments) break;
    for (const Layer& layer : part.view.layers) {
      share->segments.push_back({layer.keys.intersect(part.view.keys), layer.after, layer.through,
                                 layer.segment->records()});
    }
  }
  if (shares_.size() == kMostShares) {
    // One that is still running is what a progress bar asks about.
    const auto ended =
        std::ranges::find_if(shares_, [](const auto& kept) { return kept.use_count() == 1; });
    shares_.erase(ended == shares_.end() ? shares_.begin() : ended);
  }
  ++begun_;
  return shares_.emplace_back(std::move(share));
}

std::vector<std::shared_ptr<const ShareTrace>> Traces::of(JobId job) const {
  std::vector<std::shared_ptr<const ShareTrace>> found;
  for (const auto& share : shares_) {
    if (share->job == job) found.push_back(share);
  }
  return found;
}

}  // namespace chunkwise::jobs
