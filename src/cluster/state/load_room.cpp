#include "cluster/state/load_room.h"

#include "base/probe.h"

namespace chunkwise {

void LoadRoom::require(const AskRoomForPage& ask, Epoch idle_through, Time now) {
  constexpr Duration kLongestGapInWait = 3s;
  const Loads& loads = state_.loads();
  const Load* own = loads.find(ask.load, {});
  if (own != nullptr && (own->closed || own->pages.contains(ask.page))) return;
  std::erase_if(asked_, [&](const auto& each) { return now - each.second.time > idle_time_; });
  asked_[ask.load] = {now};
  std::string user = state_.layout().users().has_quota(ask.user) ? ask.user : "";
  if (own != nullptr) user = own->user;
  if (own == nullptr) loads.require_place(user);
  const StagingRoom room(state_.layout(), ask.node_memory);
  const auto fits_without = [&](const std::set<LoadId>& others) {
    return loads.has_room(user, ask.size, room, others);
  };
  if (fits_without({})) return require_trim(ask.size);

  std::set<LoadId> awaited;
  std::set<LoadId> idle;
  for (const auto& [id, load] : loads.all()) {
    if (load.closed || id == ask.load) continue;
    const bool may_end = user.empty() || load.user == user;
    if (!may_end && load.table != ask.table) continue;
    const auto asked = asked_.find(id);
    const bool has_asked = asked != asked_.end();
    // Two must not wait for each other.
    if (has_asked && asked->second.waits && now - asked->second.time < kLongestGapInWait) continue;
    const bool is_idle = !has_asked && load.touched <= idle_through;
    if (is_idle && !may_end) continue;
    awaited.insert(id);
    if (is_idle) idle.insert(id);
  }
  if (!fits_without(awaited)) throw room.refusal(user);
  asked_[ask.load].waits = true;
  if (fits_without(idle) && !fits_without(displaced_)) {
    CW_PROBE("cluster.idle_load_displaced");
    // The largest makes most room, but one of the same table is likelier to have been killed.
    displaced_.insert(std::ranges::max(idle, {}, [&](LoadId id) {
      return room.memory_of(loads.size_of(id)) * (loads.all().at(id).table == ask.table ? 2 : 1);
    }));
  }
  throw Error(ErrorCode::kOverloaded,
              "other loads have as many parts as node_memory_bytes ({} MiB) has room for, and have "
              "neither ended nor been idle for {} s",
              ask.node_memory >> 20, idle_time_ / 1s);
}

bool LoadRoom::waits(LoadId load, Time now) const {
  const auto asked = asked_.find(load);
  return asked != asked_.end() && asked->second.waits && now - asked->second.time < 1s;
}

// Loads that have committed take as much as before, until they are trimmed.
void LoadRoom::require_trim(const PagesSize& page) const {
  const StagingRoom room(state_.layout(), memory_.limit());
  PagesSize size;
  for (const CommittedChunk& chunk : state_.chunks() | std::views::reverse) {
    if (chunk.epoch <= state_.horizon().trim) break;
    if (chunk.info.kind == ChunkKind::kLoadPart) size.add(chunk.info);
  }
  // Less would not make a trim urgent while a node is away.
  if (room.memory_of(size) <= memory_.limit() / 4) return;
  size += page;
  if (state_.loads().has_room("", size, room)) return;
  CW_PROBE("cluster.page_awaits_trim");
  throw Error(ErrorCode::kOverloaded,
              "recent loads have as many parts as node_memory_bytes ({} MiB) has room for, until "
              "all nodes have flushed them",
              memory_.limit() >> 20);
}

}  // namespace chunkwise
