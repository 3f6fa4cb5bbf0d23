// Whether this node's disk can take jobs' spilled rows and page files. One that has failed, hangs
// or is full makes a job leave the node, as if the node were lost: these throw a kScratchLost that
// blames it. They do so only if another node says that it has the room, so a job that fits nowhere
// is not passed around. For the node's thread only.
#pragma once

#include "exchange/router.h"

namespace chunkwise::exchange {

// What jobs may take of a disk's free space.
uint64_t spare_bytes(const DiskSpace& space);

class DiskFitness {
 public:
  // `spilled` gives the bytes of jobs' rows that the disk has now, which count as room.
  DiskFitness(Env& env, Router& router, std::function<uint64_t()> spilled);

  // For a disk that has just failed. It blames the node whatever the others have.
  Error loss(std::string_view how) const { return lost_on(router_.view().self(), how); }

  // Throws if another node's disk has that much room, and far more than this one.
  Task<> require_no_better_disk(uint64_t bytes);
  // The same, unless this one has that much.
  Task<> require_room(uint64_t bytes);

  // For work that may read or write spilled rows.
  template <class T>
  Task<T> unless_hung(Task<T> work) {
    return watching(std::move(work), /*tries_disk=*/false);
  }

  // For work whose processes need that much for page files. The node has no part in their writes,
  // so it keeps trying the disk itself.
  template <class T>
  Task<T> with_page_files(uint64_t bytes, Task<T> work) {
    co_await require_room(bytes);
    Result<T> result = co_await attempt(watching(std::move(work), /*tries_disk=*/true));
    if (!result.ok()) co_await require_room(bytes);
    co_return result.take();
  }

 private:
  template <class T>
  Task<T> watching(Task<T> work, bool tries_disk) {
    Completions<T> done;
    done.add(std::move(work));
    while (true) {
      if (auto first = co_await done.next_within(kCheckInterval)) co_return first->result.take();
      if (tries_disk || hangs()) co_await require_room(1);
    }
  }

  static constexpr Duration kCheckInterval = 500ms;

  bool hangs() const;
  // Zero if the disk fails a trial write, or hangs.
  Task<uint64_t> room();
  Task<bool> has_peer_with(uint64_t bytes);

  Env& env_;
  Router& router_;
  std::function<uint64_t()> spilled_;
  uint64_t last_trial_ = 0;
};

}  // namespace chunkwise::exchange
