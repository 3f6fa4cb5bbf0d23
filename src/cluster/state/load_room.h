// On the log's leader: finds room for a page that the log would refuse. Nothing tells a load whose
// client was killed from a slow one, so an idle load is abandoned early only for a page that needs
// its room, and only if that is of the same user, or an administrator's. Not thread-safe.
#pragma once

#include "cluster/state/state.h"
#include "io/memory_budget.h"
#include "io/rpc.h"

namespace chunkwise {

// To the leader. Anyone else throws kUnreachable. Throws kLimitExceeded if the page cannot have
// room, and kOverloaded if it should wait.
struct AskRoomForPage {
  static constexpr std::string_view kMethod = "cluster.ask_room_for_page";
  using Reply = Empty;

  LoadId load;
  TableId table;
  uint64_t page = 0;
  std::string user;
  uint64_t node_memory = 0;  // As in WithinRoom.
  PagesSize size;

  CW_FIELDS(load, table, page, user, node_memory, size)
};

// To the leader, likewise: whether a page of the load has just been told to wait.
struct AskIfLoadWaits {
  static constexpr std::string_view kMethod = "cluster.ask_if_load_waits";
  using Reply = bool;

  LoadId load;

  CW_FIELDS(load)
};

class LoadRoom {
 public:
  // A load is idle if it has neither staged a page nor asked for room for `idle_time`.
  // `memory` is the leader's.
  LoadRoom(const ClusterState& state, Duration idle_time, const MemoryBudget& memory)
      : state_(state), idle_time_(idle_time), memory_(memory) {}

  // Throws as AskRoomForPage says. The log had reached `idle_through` an `idle_time` ago.
  void require(const AskRoomForPage& ask, Epoch idle_through, Time now);
  bool waits(LoadId load, Time now) const;
  // The loads that are to be abandoned.
  std::set<LoadId> take_displaced() { return std::exchange(displaced_, {}); }

 private:
  struct Asked {
    Time time;
    bool waits = false;
  };

  void require_trim(const PagesSize& page) const;

  const ClusterState& state_;
  Duration idle_time_;
  const MemoryBudget& memory_;
  std::map<LoadId, Asked> asked_;
  std::set<LoadId> displaced_;
};

}  // namespace chunkwise
