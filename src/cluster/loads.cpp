#include "cluster/loads.h"

#include <utility>

namespace chunkwise {
namespace {

constexpr size_t kMaxOpenLoads = 256;

Error abandoned_error() {
  return {ErrorCode::kUnavailable,
          "the load was abandoned or timed out, and wrote nothing; start it again"};
}

}  // namespace

void Loads::stage(const StagePage& stage, Epoch epoch) {
  if (!loads_.contains(stage.load) && std::ranges::count_if(loads_, [](const auto& entry) {
                                        return !entry.second.closed;
                                      }) >= std::ptrdiff_t{kMaxOpenLoads}) {
    throw Error(ErrorCode::kLimitExceeded, "{} loads are already under way; wait for one to finish",
                kMaxOpenLoads);
  }
  Load& load = loads_.try_emplace(stage.load, Load{stage.table, epoch}).first->second;
  if (load.committed) throw Error(ErrorCode::kInvalidInput, "the load has already been committed");
  if (load.closed) throw abandoned_error();
  if (load.table != stage.table) {
    throw Error(ErrorCode::kInvalidInput, "all pages of a load must be for one table");
  }
  load.touched = epoch;
  if (load.pages.contains(stage.page)) return;
  for (const ChunkInfo& part : stage.parts) {
    if (part.expiry < epoch) throw Error(ErrorCode::kStale, "the page took too long to store");
    load.expiry = std::max(load.expiry, part.expiry);
  }
  load.pages.emplace(stage.page, stage.parts);
}

std::vector<ChunkInfo> Loads::commit(const CommitLoad& commit, Epoch epoch) {
  auto found = loads_.find(commit.load);
  if (found == loads_.end()) {
    throw Error(ErrorCode::kOutcomeUnknown,
                "the load is not known: it staged no page, or it ended too long ago");
  }
  Load& load = found->second;
  if (load.committed) return {};
  if (load.closed) throw abandoned_error();
  if (load.pages.size() != commit.pages) {
    throw Error(ErrorCode::kInvalidInput, "the load has {} pages staged, not {}", load.pages.size(),
                commit.pages);
  }
  std::vector<ChunkInfo> parts;
  for (auto& [number, page] : std::exchange(load.pages, {})) {
    std::ranges::move(page, std::back_inserter(parts));
  }
  load.closed = true;
  load.committed = load.touched = epoch;
  return parts;
}

void Loads::abandon(LoadId id, Epoch epoch) {
  auto found = loads_.find(id);
  if (found == loads_.end() || found->second.closed) return;
  found->second.closed = true;
  found->second.touched = epoch;
  found->second.pages.clear();
}

void Loads::forget(Epoch epoch) {
  // Long enough for a client to learn the outcome, on the busiest log.
  constexpr uint64_t kRememberedEpochs = 1'000'000;
  std::erase_if(loads_, [&](const auto& entry) {
    const Load& load = entry.second;
    return load.closed && load.expiry < epoch &&
           load.touched.value + kRememberedEpochs < epoch.value;
  });
}

}  // namespace chunkwise
