// One bad disk costs a job only time, though the cluster has yet to notice it.
#include "jobs/regrouping.h"

namespace chunkwise {
namespace {

void break_disk(SimNode& machine) {
  machine.disk_faults().failed_write = 1;
}

void fill_disk(SimNode& machine) {
  uint64_t used = 0;
  for (const auto& [name, contents] : machine.copy_disk()) {
    used += contents.size();
  }
  machine.disk_faults().capacity_bytes = used + used / 10;
}

void hang_disk(SimNode& machine) {
  machine.disk_faults().min_delay = machine.disk_faults().max_delay = 1h;
}

void expect_an_answer_despite(void (*fault)(SimNode&)) {
  for (const std::string_view when : {"before", "written", "gathered"}) {
    for (const size_t bad : {0, 2}) {  // The first is the driver's node.
      SCOPED_TRACE(fmt::format("node {}, {}", bad, when));
      Regrouping job({.nodes = 4, .jobs = {.job_memory_bytes = 1 << 20}});
      if (when == "before") fault(job.cluster.machine(bad));
      job.at = [&](std::string_view stage) -> Task<> {
        if (stage == when && job.attempts == 1) fault(job.cluster.machine(bad));
        co_return;
      };
      job.check(job.cluster.wait(job.cluster.start(0, {}, {.timeout = 2min})));
      EXPECT_LE(job.attempts, 2);
    }
  }
}

TEST(BadDisk, AJobLeavesOneThatFails) {
  expect_an_answer_despite(break_disk);
}

TEST(BadDisk, AJobLeavesOneThatIsFull) {
  expect_an_answer_despite(fill_disk);
}

TEST(BadDisk, AJobLeavesOneThatHangs) {
  expect_an_answer_despite(hang_disk);
}

}  // namespace
}  // namespace chunkwise
