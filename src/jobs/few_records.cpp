#include "jobs/few_records.h"

#include "jobs/scheduling/piece_queue.h"
#include "storage/scanner.h"

namespace chunkwise::jobs {
namespace {

// For each piece. None if they have more than `most` in all.
std::optional<std::vector<uint64_t>> count_records(std::span<const PlannedPiece> pieces,
                                                   uint64_t most) {
  std::vector<uint64_t> counts;
  for (const PlannedPiece& planned : pieces) {
    uint64_t& count = counts.emplace_back();
    for (const View& view : planned.views) {
      const PageRequest request{planned.piece.keys.intersect(view.keys), {}, most + 1};
      if (request.keys.empty()) continue;
      const uint64_t found = read_page(view, request).records.size;
      if (found > most) return std::nullopt;
      most -= found;
      count += found;
    }
  }
  return counts;
}

}  // namespace

Task<bool> recount_if_few(Env& env, std::span<PlannedPiece> pieces, double seconds_per_record) {
  double cost = 0;
  for (const PlannedPiece& planned : pieces) {
    cost += planned.cost;
  }
  const double most = PieceQueue::most_records_of_lookup(seconds_per_record);
  if (cost <= most || cost > PieceQueue::most_records_of_lookup(0)) co_return false;
  std::vector<PlannedPiece> copies;
  for (const PlannedPiece& planned : pieces) {
    copies.push_back({{.keys = planned.piece.keys}, planned.views});
  }
  // A bad block is for the piece to report.
  auto counts = co_await attempt(env.offload([copies = std::move(copies), most] {
    return count_records(copies, static_cast<uint64_t>(most));
  }));
  if (!counts.ok() || !*counts) co_return false;
  for (size_t i = 0; i < pieces.size(); ++i) {
    pieces[i].cost = static_cast<double>((**counts)[i]);
  }
  co_return true;
}

}  // namespace chunkwise::jobs
