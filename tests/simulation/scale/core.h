// A simulated machine's one core, which its workers share with its messages. Messages come first,
// as a node's threads do, but take longer while a piece is running.
#pragma once

#include "io/sim/simulator.h"

namespace chunkwise::simulation {

class Core {
 public:
  Core(SimNode& machine, const double& slowness) : machine_(machine), slowness_(slowness) {
    machine.set_slowness(slowness);
  }

  // Returns once the core has had `work` to spare, at the speed of a usual machine.
  Task<> run(Env& env, Duration work) {
    // By their priorities, workers get a fifth of a core that the node also wants.
    constexpr double kSharing = 1.27;
    const Semaphore::Permit turn = co_await turn_.acquire();
    machine_.set_slowness(slowness_ * kSharing);
    const std::shared_ptr<void> sharing(this, [this](void*) { machine_.set_slowness(slowness_); });
    for (Duration left = from_seconds(to_seconds(work) * slowness_); left > Duration{};) {
      const Duration before = machine_.busy_time();
      co_await env.sleep(left);
      left = std::min(from_seconds(to_seconds(machine_.busy_time() - before) / kSharing),
                      from_seconds(to_seconds(left) / kSharing));
    }
  }

 private:
  SimNode& machine_;
  const double& slowness_;  // A phase may change it.
  Semaphore turn_{1};
};

}  // namespace chunkwise::simulation
