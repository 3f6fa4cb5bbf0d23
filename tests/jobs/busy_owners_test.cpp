// Owners that are too busy with a job's rows to answer pings.
#include "jobs/regrouping.h"

namespace chunkwise {
namespace {

TEST(BusyOwners, AreWaitedForOnceStartingAgainHasNotHelped) {
  for (const Duration stall : {800ms, 2000ms, 4000ms, 8000ms}) {
    Regrouping job({.nodes = 24});
    TaskGroup stalls;
    job.at = [&](std::string_view stage) -> Task<> {
      if (stage != "gathered") co_return;
      for (size_t i = 1; i < job.cluster.size; ++i) {
        if (job.cluster.node(i).store.view().self() != job.placement.nodes.back()) continue;
        job.cluster.machine(i).pause();
        stalls.spawn([&, i]() -> Task<> {
          co_await job.cluster.machine(0).env().sleep(stall);
          job.cluster.machine(i).resume();
        });
      }
    };
    job.check(job.cluster.wait(job.cluster.start(0, {}, {.timeout = 5min})));
    EXPECT_LE(job.attempts, 3 + stall / 1200ms);
    job.cluster.simulator.run_for(stall);
  }
}

}  // namespace
}  // namespace chunkwise
