// Steady writes and jobs through random nodes of a large cluster. They go on whatever the answers
// are, and each is retried elsewhere as the Python client would.
#pragma once

#include "simulation/world/world.h"

namespace chunkwise::simulation {

class Traffic {
 public:
  struct Rates {
    double batches = 0;  // A second.
    double jobs = 0;
  };

  Traffic(World& world, int64_t keys) : world_(world), keys_(keys) {}

  // Ends when every request has been answered. Returns the longest wait.
  Duration run(Rates rates, Duration length);

 private:
  Task<> arrive(double rate, Time end, Task<> (Traffic::*request)());
  Task<> write();
  Task<> run_job();
  template <class Request>
  auto insist(Request request)
      -> Task<typename std::invoke_result_t<Request, Server&, Time>::Value>;

  World& world_;
  int64_t keys_;
  uint64_t writers_ = 0;
  std::set<int64_t> used_keys_;
  Duration longest_wait_{};
  TaskGroup requests_;
};

}  // namespace chunkwise::simulation
