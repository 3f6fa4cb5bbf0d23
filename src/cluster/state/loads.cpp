#include "cluster/state/loads.h"

#include <utility>

#include "base/probe.h"
#include "cluster/layout_size.h"

namespace chunkwise {
namespace {

constexpr size_t kMaxOpenLoads = 256;
constexpr uint64_t kPagesInSeries = uint64_t{1} << 32;

Error abandoned_error() {
  return {ErrorCode::kUnavailable,
          "the load was abandoned or timed out, and wrote nothing; start it again"};
}

// As measured. Refusals depend on these figures, so to change one takes a new name for WithinRoom.
constexpr uint64_t kMemoryOfPage = 128;
constexpr uint64_t kCopiesOfDescription = 6;  // On the log's leader.
constexpr uint64_t kMemoryOfHeldPart = 1536;

}  // namespace

Error closed_load_error(Epoch committed) {
  if (!committed) return abandoned_error();
  return {ErrorCode::kInvalidInput, "the load has already been committed"};
}

PagesSize& PagesSize::operator+=(const PagesSize& more) {
  pages += more.pages;
  parts += more.parts;
  described_bytes += more.described_bytes;
  return *this;
}

StagingRoom::StagingRoom(const Layout& layout, uint64_t node_memory)
    : node_memory_(node_memory),
      bytes_(node_memory / 4 * 3 - std::min(node_memory / 2, memory_of_layout(layout))),
      held_per_part_(kMemoryOfHeldPart * layout.copies() /
                     std::max<size_t>(1, layout.nodes().size())) {}

uint64_t StagingRoom::memory_of(const PagesSize& size) const {
  return size.pages * kMemoryOfPage + size.parts * held_per_part_ +
         size.described_bytes * kCopiesOfDescription;
}

Error StagingRoom::refusal(const std::string& user) const {
  return {ErrorCode::kLimitExceeded,
          "the loads under way have as many parts as node_memory_bytes ({} MiB) has room "
          "for{}, and this one has written nothing; send larger pages, sorted by key, or split "
          "it into several loads",
          node_memory_ >> 20, user.empty() ? "" : " in one user's share"};
}

void Load::check_numbers(bool may_have_series) const {
  uint64_t next = 0;
  for (const uint64_t page : std::views::keys(pages)) {
    if (may_have_series) next = std::max(next, page - page % kPagesInSeries);
    if (page != next)
      throw Error(ErrorCode::kInvalidInput, "the load's page {} has not been staged", next);
    ++next;
  }
}

// A user with a quota may take half of the places.
void Loads::require_place(const std::string& user) const {
  size_t open = 0;
  size_t own = 0;
  for (const auto& [id, load] : loads_) {
    if (load.closed) continue;
    ++open;
    if (!user.empty() && load.user == user) ++own;
  }
  if (open < kMaxOpenLoads && own < kMaxOpenLoads / 2) return;
  throw Error(ErrorCode::kLimitExceeded, "{} loads{} are already under way; wait for one to finish",
              open < kMaxOpenLoads ? own : open, open < kMaxOpenLoads ? " of yours" : "");
}

bool Loads::has_room(const std::string& user, const PagesSize& more, const StagingRoom& room,
                     const std::set<LoadId>& without) const {
  PagesSize all = more;
  PagesSize own = more;
  for (const auto& [id, size] : sizes_) {
    if (without.contains(id)) continue;
    all += size;
    if (loads_.at(id).user == user) own += size;
  }
  return room.memory_of(all) + (user.empty() ? 0 : room.memory_of(own) / 3) <= room.bytes();
}

PagesSize Loads::size_of(LoadId id) const {
  const auto found = sizes_.find(id);
  return found == sizes_.end() ? PagesSize() : found->second;
}

PagesSize Loads::size_of_all() const {
  PagesSize all;
  for (const auto& [id, size] : sizes_) {
    all += size;
  }
  return all;
}

void Loads::count_memory() {
  for (const auto& [id, load] : loads_) {
    for (const auto& [number, parts] : load.pages) {
      ++sizes_[id].pages;
      for (const CommittedChunk& part : parts) {
        sizes_[id].add(part.info);
      }
    }
  }
}

void Loads::stage(const StagePage& stage, Epoch epoch, bool late, bool has_quota,
                  const std::optional<StagingRoom>& room) {
  const std::string user = has_quota ? stage.user : "";
  if (!loads_.contains(stage.load)) require_place(user);
  Load& load =
      loads_.try_emplace(stage.load, Load{.table = stage.table, .touched = epoch, .user = user})
          .first->second;
  if (load.closed) throw closed_load_error(load.committed);
  if (load.table != stage.table) {
    throw Error(ErrorCode::kInvalidInput, "all pages of a load must be for one table");
  }
  load.touched = epoch;
  load.origin = stage.origin;
  load.may_delete = stage.may_delete || (load.may_delete && !load.pages.empty());
  if (load.pages.contains(stage.page)) return;
  const auto is_forgotten = [through = closed_.forgotten_through(user)](const ChunkInfo& part) {
    return part.expiry <= through;
  };
  if (late || std::ranges::any_of(stage.parts, is_forgotten))
    throw Error(ErrorCode::kStale, "the page took too long to store");
  PagesSize size{.pages = 1};
  for (const ChunkInfo& part : stage.parts) {
    size.add(part);
  }
  if (room && !has_room(load.user, size, *room)) throw room->refusal(load.user);
  sizes_[stage.load] += size;
  std::vector<CommittedChunk>& parts = load.pages[stage.page];
  for (const ChunkInfo& part : stage.parts) {
    load.expiry = std::max(load.expiry, part.expiry);
    parts.push_back({part, epoch});
  }
}

void Loads::rehome(const RehomeChunks& rehome) {
  const std::set<ChunkRef> named(rehome.chunks.begin(), rehome.chunks.end());
  for (auto& [id, load] : loads_) {
    for (CommittedChunk& part : load.pages | std::views::values | std::views::join) {
      if (named.contains(part.ref()) && part.info.rehome(rehome.from, rehome.to)) {
        CW_PROBE("cluster.staged_part_rehomed");
      }
    }
  }
}

std::vector<CommittedChunk> Loads::commit(const CommitLoad& commit, Epoch epoch) {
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
  std::vector<CommittedChunk> parts;
  for (auto& [number, page] : std::exchange(load.pages, {})) {
    std::ranges::move(page, std::back_inserter(parts));
  }
  close(commit.load, load, epoch);
  load.committed = epoch;
  return parts;
}

void Loads::close(LoadId id, Load& load, Epoch epoch) {
  load.closed = true;
  load.origin = {};
  load.touched = epoch;
  load.pages.clear();
  sizes_.erase(id);
  closed_.add(load.user, id, load.last_needed());
}

const Load* Loads::find(LoadId id, TableId table) const {
  const auto found = loads_.find(id);
  if (found == loads_.end()) return nullptr;
  if (!table || found->second.table == table) return &found->second;
  throw Error(ErrorCode::kInvalidInput, "the load is for another table, or one that was dropped");
}

void Loads::reserve(LoadId id, TableId table, const std::string& user) {
  if (find(id, table) == nullptr) loads_.emplace(id, Load{.table = table, .user = user});
}

void Loads::abandon(LoadId id, Epoch epoch) {
  auto found = loads_.find(id);
  if (found != loads_.end() && !found->second.closed) close(id, found->second, epoch);
}

void Loads::forget(Epoch epoch) {
  // Long enough for a client to learn the outcome, on the busiest log.
  constexpr uint64_t kRememberedEpochs = 1'000'000;
  std::erase_if(loads_, [&](const auto& entry) {
    const Load& load = entry.second;
    const bool is_old =
        load.closed && load.expiry < epoch && load.touched.value + kRememberedEpochs < epoch.value;
    if (is_old) closed_.remove(load.user, entry.first, load.last_needed());
    return is_old;
  });
}

void Loads::forget_excess() {
  while (closed_.size() > kMostClosed) {
    loads_.erase(closed_.forget_one());
  }
}

}  // namespace chunkwise
