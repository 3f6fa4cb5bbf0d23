// A round's large arguments, which do not ride on its orders. A node fetches them once, in slices,
// through its counterpart in the driver's cell, and its workers map them. So no step of it holds up
// a node's thread. For that thread only.
#pragma once

#include <deque>

#include "exchange/courier.h"
#include "exchange/shelf.h"

namespace chunkwise::exchange {

// One job's on one node. Only the latest few are kept.
class Annexes {
 public:
  Annexes(Env& env, Shelf& shelf, Courier& courier, Account account)
      : env_(env), shelf_(shelf), courier_(courier), account_(std::move(account)) {}

  // On the driver's node.
  Task<Annex> add(Bytes bytes);
  // Throws kUnavailable if `from` cannot give it. The driver's node has nobody to fetch from.
  Task<ImagePtr> fetch(Inventory inventory, Annex annex, NodeId from);

 private:
  struct Entry {
    Annex annex;
    Promise<ImagePtr> image;
  };

  Task<ImagePtr> find(Annex annex);
  template <class Make>
  Task<ImagePtr> find_or_make(Annex annex, Make make);

  Env& env_;
  Shelf& shelf_;
  Courier& courier_;
  Account account_;
  std::deque<std::shared_ptr<Entry>> entries_;  // The latest last.
  TaskGroup tasks_;
};

}  // namespace chunkwise::exchange
