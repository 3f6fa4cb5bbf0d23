#include "log/requests.h"

namespace chunkwise::raft {

Task<std::vector<Locate::Reply>> ask_all(Env& env, std::vector<Address> nodes, Duration timeout) {
  std::vector<Task<Result<Locate::Reply>>> calls;
  calls.reserve(nodes.size());
  for (const Address& node : nodes) {
    calls.push_back(attempt(env.rpc().call(node, Locate{}, timeout)));
  }
  std::vector<Locate::Reply> replies;
  for (Result<Locate::Reply>& result : co_await when_all(std::move(calls))) {
    if (result) replies.push_back(result.take());
  }
  co_return replies;
}

}  // namespace chunkwise::raft
