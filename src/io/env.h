// All that a node knows of the world: clock, randomness, other threads, disk and network. The real
// one is real/real_env.h and the simulated one is sim/simulator.h. For the node's thread only.
#pragma once

#include <functional>
#include <memory>

#include "base/ids.h"
#include "io/combine.h"
#include "io/disk.h"
#include "io/memory_budget.h"
#include "io/random.h"
#include "io/rpc.h"
#include "io/sync.h"

namespace chunkwise {

// Who waits for some work. Each kind has threads of its own, so that none queues behind another.
enum class Haste : uint8_t {
  kWrite,
  kJob,
  kUpkeep,  // Nobody, for now. It yields the core to the node's other threads.
  kSpare,   // It yields to jobs too, and gets a tenth of a core that they want.
};

class Env : public Scheduler {
 public:
  // `Time now() const` is inherited. The clock never goes back, but it may jump ahead.
  [[nodiscard]] Sleep sleep(Duration duration) { return {*this, now() + duration}; }
  [[nodiscard]] Sleep sleep_until(Time deadline) { return {*this, deadline}; }
  // Lets everything else that is ready run first.
  [[nodiscard]] Sleep yield() { return {*this, now()}; }

  MemoryBudget& memory() { return memory_; }
  virtual Random& random() = 0;
  virtual Disk& disk() = 0;
  virtual Marks& marks() = 0;
  virtual Rpc& rpc() = 0;
  virtual const Address& address() const = 0;
  // Given when the node starts. Only nodes of this cluster can reach this one.
  virtual ClusterId cluster_id() const = 0;

  // Runs `function` on another thread, and returns what it returns or throws. It runs on even if
  // the task is cancelled, so it must own all that it uses: capture by value or shared_ptr.
  template <class Function>
  Task<std::invoke_result_t<Function&>> offload(Function function, Haste haste = Haste::kJob) {
    using T = std::invoke_result_t<Function&>;
    auto result = std::make_shared<std::optional<Result<T>>>();
    co_await run_in_pool(haste, [result, owned = std::make_shared<Function>(std::move(function))] {
      result->emplace(capture(*owned));
    });
    co_return (*result)->take();
  }

  // Waits until a non-blocking descriptor, such as a worker's socket, is ready or has failed.
  // Close it only when no task waits for it. The simulator has no descriptors.
  virtual Task<> readable(int descriptor) = 0;
  virtual Task<> writable(int descriptor) = 0;

  // Stops the node for good, for a fault that it must not outlive.
  [[noreturn]] virtual void halt(const std::string& reason) = 0;

 protected:
  virtual Future<> run_in_pool(Haste haste, std::function<void()> work) = 0;

 private:
  MemoryBudget memory_;
};

}  // namespace chunkwise
