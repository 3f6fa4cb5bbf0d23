#include "io/vigil.h"

namespace chunkwise {
namespace {

constexpr Duration kBeforeFirstPing = 100ms;
constexpr Duration kBetweenPings = 250ms;
constexpr Duration kPingTimeout = 400ms;
constexpr Duration kRemembered = 3s;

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

// A peer that has just been slow is overloaded, and its callers' leaving would overload the next.
Duration Vigil::ping_timeout(const Address& peer) {
  std::erase_if(last_answers_,
                [&](const auto& entry) { return env_.now() - entry.second.time > kRemembered; });
  const auto last = last_answers_.find(peer);
  return kPingTimeout + (last == last_answers_.end() ? Duration{} : 2 * last->second.wait);
}

// An answer is handed out when the next ping is due.
Future<> Vigil::ping(const Address& peer) {
  if (const auto sent = pings_.find(peer); sent != pings_.end()) return sent->second;
  Promise<> done;
  const Future<> future = pings_.emplace(peer, done.future()).first->second;
  tasks_.spawn([this, peer, done = std::move(done)]() mutable -> Task<> {
    done.resolve(co_await attempt([&]() -> Task<> {
      const Time sent = env_.now();
      co_await env_.rpc().call(peer, Ping{}, ping_timeout(peer));
      last_answers_[peer] = {env_.now(), env_.now() - sent};
      co_await env_.sleep(kBetweenPings);
    }));
    pings_.erase(peer);
  });
  return future;
}

}  // namespace chunkwise
