#include "jobs/small_runs.h"

#include <ranges>

namespace chunkwise::jobs {
namespace {

// In one answer. If they are never gathered, that wastes about what a writer's calls would cost.
constexpr uint64_t kMostBytes = 32 << 10;

}  // namespace

std::vector<SmallRuns> copy_small_runs(Context& context, const Round& round,
                                       const std::map<Key, catalog::CopiedRuns>& pieces) {
  const NodeId self = context.view.self();
  if (round.source.inventory.space.driver == self) return {};
  std::vector<RunId> ids;
  for (const catalog::CopiedRuns& runs : std::views::values(pieces)) {
    if (!runs.holders.empty()) return {};  // A long round has its own copies.
    for (uint32_t index = 0; index < runs.count; ++index) {
      ids.push_back({self, runs.piece, index});
    }
  }
  std::vector<RunRows> rows =
      context.scratch.read_small_runs(round.source.inventory.space, ids, kMostBytes);
  if (rows.empty()) return {};
  std::vector<SmallRuns> all;
  for (size_t i = 0; i < ids.size(); ++i) {
    if (ids[i].index == 0) all.push_back({ids[i].piece, self});
    all.back().runs.push_back(std::move(rows[i]));
  }
  return all;
}

bool are_small(const std::vector<SmallRuns>& all) {
  return encode_if_short(all, kMostBytes).has_value();
}

Task<> keep_small_runs(Context& context, const Round& round, Answer& answer) {
  const exchange::Inventory& job = round.source.inventory;
  const NodeId self = context.view.self();
  exchange::RunCopies copies{self, context.view.incarnation()};
  for (SmallRuns& each : std::exchange(answer.small_runs, {})) {
    if (each.writer == self || !context.scratch.router().may_keep_rows(self, job)) continue;
    uint32_t count = 0;
    for (RunRows& rows : each.runs) {
      const RunId id{self, each.piece, count++};
      if (!co_await attempt(context.scratch.keep_rows(job, id, std::move(rows)))) co_return;
    }
    copies.pieces.push_back(each.piece);
  }
  if (!copies.pieces.empty()) answer.copies.push_back(std::move(copies));
}

}  // namespace chunkwise::jobs
