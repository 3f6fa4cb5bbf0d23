#include "jobs/deliveries.h"

#include <absl/cleanup/cleanup.h>

#include "base/probe.h"
#include "io/combine.h"

namespace chunkwise::jobs {
namespace {

constexpr Duration kAskingInterval = 2s;

}  // namespace

Deliveries::Deliveries(Env& env) : env_(env) {
  service_.serve<HasOrder>([this](HasOrder call) { return serving_.contains(call.name); });
}

Task<Answer> Deliveries::deliver(Address to, std::function<Task<Answer>(uint64_t)> send) {
  const uint64_t name = env_.random().next();
  Completions<Answer> first;
  first.add(send(name));
  first.add([&]() -> Task<Answer> {
    // A large message may only be slow, so each copy gets twice as long as the last.
    for (Duration in_transit = kAskingInterval; true; in_transit *= 2) {
      co_await until_missing(to, name);
      co_await env_.sleep(in_transit);
      Result<bool> has = co_await attempt(env_.rpc().call(to, HasOrder{name}, in_transit));
      if (has.ok() && *has) continue;
      CW_PROBE("jobs.order_sent_again");
      first.add(send(name));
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
Task<> Deliveries::until_missing(Address at, uint64_t name) {
  while (true) {
    co_await env_.sleep(kAskingInterval);
    Result<bool> has = co_await attempt(env_.rpc().call(at, HasOrder{name}, kAskingInterval));
    if (has.ok() && !*has) co_return;
  }
}

}  // namespace chunkwise::jobs
