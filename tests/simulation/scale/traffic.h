// Steady writes and jobs through random nodes of a large cluster, each retried elsewhere as the
// Python client would. As in bench/fleet, a writer sends ten batches a second, one at a time, and
// catches up when it has been held back. Its waits count from when each batch was due.
#pragma once

#include "simulation/scale/ballast.h"

namespace chunkwise::simulation {

class Traffic {
 public:
  struct Rates {
    double batches = 0;  // A second.
    double jobs = 0;
    size_t batch_bytes = 0;  // Of those that go to the ballast, as most do.
    size_t batch_records = 64;
    size_t in_flight = 0;  // Further jobs, each of which begins when another ends.
    double updates = 0;    // The share of the ballast's batches that are.
  };

  struct Wait {
    Duration length;
    Duration begun;  // After the run began.
  };
  struct Waits {
    std::vector<Wait> writes;
    std::vector<Wait> updates;
    std::vector<Wait> jobs;
  };

  Traffic(World& world, Ballast& ballast, int64_t keys, Duration first_patience)
      : world_(world), ballast_(ballast), keys_(keys), first_patience_(first_patience) {}

  // Ends when every request has been answered.
  Waits run(Rates rates, Duration length);

 private:
  Task<> arrive(double rate, Time end, Task<> (Traffic::*request)());
  Machine& pick_machine();
  Task<> until_silent(const Machine& machine);
  Task<> write();
  Task<> write_ballast(Time first, Duration gap, Time end);
  Task<> run_jobs(Time end);
  Task<> run_job();
  template <class Request>
  auto insist(Request request, std::vector<Wait>& waits, Time began)
      -> Task<typename std::invoke_result_t<Request, Server&, Time>::Value>;

  World& world_;
  Ballast& ballast_;
  int64_t keys_;
  Duration first_patience_;
  uint64_t writers_ = 0;
  std::set<int64_t> used_keys_;
  Rates rates_;
  Time started_;
  Waits waits_;
  TaskGroup requests_;
};

}  // namespace chunkwise::simulation
