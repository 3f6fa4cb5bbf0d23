// A round's large arguments, which do not ride on its orders. A node fetches them once, in
// compressed slices, and its workers map them.
//
// Each slice comes down its own tree of mirrors (mirrors.h), so the driver's node sends one copy.
// For the node's thread only.
#pragma once

#include <deque>

#include "exchange/router.h"
#include "exchange/spill_store.h"

namespace chunkwise::exchange {

// Among fewer, sending each a plain copy costs less than compressing one.
inline constexpr size_t kLeastReadersToCompressFor = 5;

// One job's on one node. Only the latest few are kept.
class Broadcasts {
 public:
  Broadcasts(Env& env, SpillStore& spill_store, Router& router, Account account)
      : env_(env), spill_store_(spill_store), router_(router), account_(std::move(account)) {}

  // On the driver's node.
  Task<Broadcast> add(Bytes bytes, std::set<NodeId> readers = {});
  // These throw kUnavailable if the driver's node cannot give it, and kScratchLost if it is
  // damaged.
  Task<ImagePtr> open(Inventory inventory, Broadcast broadcast);
  Task<Bytes> serve(FetchSlice call);

  bool empty() const { return entries_.empty(); }

 private:
  struct Entry {
    Broadcast broadcast;
    std::optional<Promise<ImagePtr>> image;
    // By slice and depth in the tree. A mirror waits only for one of less depth, so nodes with
    // different layouts cannot wait for each other.
    std::map<std::pair<uint64_t, size_t>, Promise<Bytes>> mirrored;
  };

  std::shared_ptr<Entry> find(const Broadcast& broadcast) const;
  std::shared_ptr<Entry> find_or_add(const Broadcast& broadcast);
  template <class Make>
  Future<ImagePtr> image_of(const Broadcast& broadcast, Make make);
  Task<ImagePtr> assemble(Inventory inventory, Broadcast broadcast);
  Task<Bytes> cut_slice(Broadcast broadcast, uint64_t slice);
  Task<Bytes> mirror(FetchSlice call);
  Task<Bytes> fetch(FetchSlice call);

  Env& env_;
  SpillStore& spill_store_;
  Router& router_;
  const ClusterView& view_ = router_.view();
  Account account_;
  std::deque<std::shared_ptr<Entry>> entries_;  // The latest last.
  // All roots ask the driver's node at once, and its heartbeats queue behind the replies.
  Semaphore mirroring_{1};
  TaskGroup tasks_;
};

}  // namespace chunkwise::exchange
