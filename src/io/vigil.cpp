#include "io/vigil.h"

namespace chunkwise {
namespace {

constexpr Duration kBeforeFirstPing = 100ms;
constexpr Duration kBetweenPings = 250ms;
constexpr Duration kPingTimeout = 400ms;

struct Ping : Empty {
  static constexpr std::string_view kMethod = "io.ping";
  using Reply = Empty;
};

}  // namespace

Vigil::Vigil(Env& env) : env_(env), service_(env.rpc(), Priority::kUrgent) {
  service_.serve<Ping>([](Ping) { return Empty{}; });
}

Task<Error> Vigil::until_silent(Address peer) {
  co_await env_.sleep(kBeforeFirstPing);
  while (true) {
    if (const Result<> answered = co_await attempt(ping(peer)); !answered) {
      co_return answered.error();
    }
  }
}

// An answer is handed out when the next ping is due.
Future<> Vigil::ping(const Address& peer) {
  if (const auto sent = pings_.find(peer); sent != pings_.end()) return sent->second;
  Promise<> done;
  const Future<> future = pings_.emplace(peer, done.future()).first->second;
  tasks_.spawn([this, peer, done = std::move(done)]() mutable -> Task<> {
    done.resolve(co_await attempt([&]() -> Task<> {
      co_await env_.rpc().call(peer, Ping{}, kPingTimeout);
      co_await env_.sleep(kBetweenPings);
    }));
    pings_.erase(peer);
  });
  return future;
}

}  // namespace chunkwise
