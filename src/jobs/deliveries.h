// Sees that an order is answered though it, or its answer, is lost on the way to a node that still
// answers pings. An order may rightly take until its job's timeout, so time alone does not tell:
// the sender asks whether the node is at work on it. For the node's thread only.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "io/env.h"
#include "jobs/calls.h"

namespace chunkwise::jobs {

class Deliveries {
 public:
  explicit Deliveries(Env& env);

  // `send` sends the order under the name that it is given. The first outcome counts.
  Task<Answer> deliver(Address to, std::function<Task<Answer>(uint64_t name)> send);
  // The other end.
  Task<Answer> serve(uint64_t name, Task<Answer> work);
  // The node was silent, and is no longer. So it is asked at once about the orders that are open.
  void note_return(const Address& node) { returns_[node].wake_all(); }

 private:
  Task<bool> is_missing(Address at, uint64_t name);

  Env& env_;
  std::multiset<uint64_t> serving_;
  std::map<Address, WaitList> returns_;
  Service service_{env_.rpc()};
};

}  // namespace chunkwise::jobs
