// Calls that may rightly take long, because the peer waits for somebody else. A timeout would have
// every caller give up at once, so a slow peer is pinged instead, and only silence ends the call.
// For the node's thread only.
#pragma once

#include <map>

#include "io/env.h"

namespace chunkwise {

class Vigil {
 public:
  // One for each node, since it also answers the pings.
  explicit Vigil(Env& env);

  // As Rpc::call, but it also throws kTimeout within 0.65 s of the peer's falling
  // silent, or later if it was slow before.
  template <class Request>
  Task<typename Request::Reply> call(Address to, Request request, Duration timeout) {
    using Reply = typename Request::Reply;
    Completions<Reply> race;
    race.add(env_.rpc().call(to, request, timeout));
    race.add([&]() -> Task<Reply> {
      // `throw co_await` would allocate the exception first, and leak it when this is cancelled.
      Error silence = co_await until_silent(to);
      throw std::move(silence);
    });
    co_return (co_await race.next()).result.take();
  }

 private:
  struct Answer {
    Time time;
    Duration wait;
  };

  Duration ping_timeout(const Address& peer);
  Task<Error> until_silent(Address peer);
  Future<> ping(const Address& peer);

  Env& env_;
  std::map<Address, Future<>> pings_;  // Calls to one peer share them.
  std::map<Address, Answer> last_answers_;
  Service service_;
  TaskGroup tasks_;
};

}  // namespace chunkwise
