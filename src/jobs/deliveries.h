// Sees that an order is answered though it, or its answer, is lost on the way to a node that still
// answers pings. An order may rightly take until its job's timeout, so time alone does not tell:
// the sender asks whether the node is at work on it. For the node's thread only.
#pragma once

#include <functional>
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

 private:
  Task<> until_missing(Address at, uint64_t name);

  Env& env_;
  std::multiset<uint64_t> serving_;
  Service service_{env_.rpc()};
};

}  // namespace chunkwise::jobs
