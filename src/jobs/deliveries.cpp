#include "jobs/deliveries.h"

#include <absl/cleanup/cleanup.h>

#include "base/probe.h"
#include "io/combine.h"

namespace chunkwise::jobs {
namespace {

constexpr Duration kAskingInterval = 2s;
constexpr Duration kTimeToShowTransfer = 200ms;

}  // namespace

Deliveries::Deliveries(Env& env) : env_(env) {
  service_.serve<HasOrder>([this](HasOrder call) { return serving_.contains(call.name); });
}

Task<Answer> Deliveries::deliver(Address to, std::function<Task<Answer>(uint64_t)> send) {
  const uint64_t name = env_.random().next();
  Completions<Answer> first;
  first.add(send(name));
  const auto send_again = [&] {
    CW_PROBE("jobs.order_sent_again");
    first.add(send(name));
  };
  first.add([&]() -> Task<Answer> {
    // A large message may only be slow, so each copy gets twice as long as the last.
    for (Duration in_transit = kAskingInterval; true; in_transit *= 2) {
      do {
        co_await env_.sleep(kAskingInterval);
      } while (!co_await is_missing(to, name));
      co_await env_.sleep(in_transit);
      Result<bool> has = co_await attempt(env_.rpc().call(to, HasOrder{name}, in_transit));
      if (!has.ok() || !*has) send_again();
    }
  });
  first.add([&]() -> Task<Answer> {
    while (true) {
      co_await returns_[to].wait();
      if (!co_await is_missing(to, name)) continue;
      const Duration moved = env_.rpc().transfer_time(to);
      co_await env_.sleep(kTimeToShowTransfer);
      if (co_await is_missing(to, name) && env_.rpc().transfer_time(to) == moved) send_again();
    }
  });
  co_return (co_await first.next()).result.take();
}

Task<Answer> Deliveries::serve(uint64_t name, Task<Answer> work) {
  const auto entry = serving_.insert(name);
  const absl::Cleanup served = [&] { serving_.erase(entry); };
  co_return co_await work;
}

// A node that does not answer at all is for its peers' pings to find.
Task<bool> Deliveries::is_missing(Address at, uint64_t name) {
  Result<bool> has = co_await attempt(env_.rpc().call(at, HasOrder{name}, kAskingInterval));
  co_return has.ok() && !*has;
}

}  // namespace chunkwise::jobs
