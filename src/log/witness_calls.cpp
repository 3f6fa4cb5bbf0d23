#include "log/witness_calls.h"

#include "log/requests.h"

namespace chunkwise::raft {
namespace {

Task<Result<Testimony>> ask(Env& env, Address witness, const LogSettings& settings) {
  return attempt(env.rpc().call(std::move(witness), Testify{}, settings.election_timeout));
}

}  // namespace

Task<bool> is_known_to_any(Env& env, std::vector<Address> nodes, const LogSettings& settings) {
  std::vector<Task<Result<Testimony>>> calls;
  calls.reserve(nodes.size());
  for (Address& node : nodes) {
    calls.push_back(ask(env, std::move(node), settings));
  }
  for (Result<Testimony>& testimony : co_await when_all(std::move(calls))) {
    if (testimony && (testimony->term || !testimony->is_blank())) co_return true;
  }
  co_return false;
}

Task<> call_witnesses(Env& env, Raft& raft, const LogSettings& settings, Signal& work) {
  const auto hear = [&](Address witness) -> Task<> {
    Result<Testimony> testimony = co_await ask(env, witness, settings);
    if (!testimony) co_return;
    raft.hear(witness, *testimony);
    work.notify();
  };
  for (Duration pause = settings.heartbeat();;
       pause = std::min(2 * pause, 2 * settings.election_timeout)) {
    std::vector<Task<>> calls;
    for (Address& witness : raft.next_witnesses()) {
      calls.push_back(hear(std::move(witness)));
    }
    if (raft.state().standing != Standing::kDoubtful) co_return;
    co_await when_all(std::move(calls));
    co_await env.sleep(pause);
  }
}

}  // namespace chunkwise::raft
