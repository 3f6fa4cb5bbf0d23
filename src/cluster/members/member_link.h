// Calls to the log's members that bypass the log: the feed, the layout and cell reports. They go to
// the leader, or to another member while the leader is not known. For the node's thread only.
#pragma once

#include "cluster/members/peer_health.h"
#include "log/client.h"

namespace chunkwise {

class MemberLink {
 public:
  MemberLink(Env& env, LogClient& log) : env_(env), log_(log) { tasks_.spawn(find_leader()); }

  // One attempt.
  template <class Request>
  Task<typename Request::Reply> call(Request request, Duration timeout) {
    const Address to = target();
    auto reply = co_await attempt(env_.rpc().call(to, request, timeout));
    if (!reply && is_silence(reply.error())) {
      failed_.insert(to);
      lost_.notify();
    }
    co_return reply.take();
  }

  std::vector<Address> followers() const;

  // Call it when an answer turns out to be out of date: a former member may have given it.
  void doubt_leader() { lost_.notify(); }

 private:
  Address target();
  Task<> find_leader();

  Env& env_;
  LogClient& log_;
  std::set<Address> failed_;  // Since a leader was last found.
  Signal lost_;
  TaskGroup tasks_;
};

}  // namespace chunkwise
