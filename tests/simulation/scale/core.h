// A simulated machine's one core, which its workers share with its messages. Messages come first,
// as a node's threads do, but take longer while a piece is running.
#pragma once

#include "ingest/store_node.h"
#include "io/sim/simulator.h"

namespace chunkwise::simulation {

class Core {
 public:
  Core(SimNode& machine, double slowness) : machine_(machine), slowness_(slowness) {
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

  // Makes the core pay for the store's flushes in their turn, and for its compactions with what
  // pieces leave, or else a tenth.
  Task<> pay_for_upkeep(Env& env, StoreNode& store) {
    constexpr Duration kEachStoredByte{16};
    constexpr Duration kTurn = 2ms;
    co_await store.ready();
    uint64_t flushed = 0;
    uint64_t compacted = 0;
    const auto cost_of_new = [&](uint64_t& paid, uint64_t all) {
      return kEachStoredByte * static_cast<int64_t>(all - std::exchange(paid, all));
    };
    for (Duration debt{}; true;) {
      const Duration flushes = cost_of_new(flushed, store.replicas().flushed_bytes());
      if (flushes > Duration{}) co_await run(env, flushes);
      debt += cost_of_new(compacted, store.replicas().compacted_bytes());
      if (debt <= Duration{}) {
        co_await env.sleep(200ms);
        continue;
      }
      if (turn_.available() == 0) co_await env.sleep(9 * kTurn);
      co_await run(env, kTurn);
      debt -= kTurn;
    }
  }

 private:
  SimNode& machine_;
  double slowness_;
  Semaphore turn_{1};
};

}  // namespace chunkwise::simulation
