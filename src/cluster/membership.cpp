#include "cluster/membership.h"

#include "base/probe.h"
#include "cluster/state.h"

namespace chunkwise {

Task<> Membership::join() {
  while (true) {
    auto joined = co_await attempt(try_join());
    if (joined) co_return co_await reload_layout(*joined);
    co_await env_.sleep(env_.random().between(20ms, 200ms));
  }
}

Task<Epoch> Membership::try_join() {
  const Time deadline = env_.now() + 10s;
  const LogReply known =
      co_await log_.query(encode(Question(AskIncarnation{env_.address()})), deadline);
  const JoinNode join{env_.address(), settings_.failure_domain, view_.incarnation(),
                      decode<Incarnation>(known.bytes), settings_.cell_size};
  co_return (co_await client_.submit(join, deadline)).epoch;
}

Task<> Membership::reload_layout(Epoch at_least) {
  while (view_.epoch() < at_least) {
    auto whole = co_await attempt(members_.call(ReadLayout{at_least}, 5s));
    if (whole) {
      view_.reset(whole->layout, whole->horizon);
    } else {
      co_await env_.sleep(env_.random().between(20ms, 200ms));
    }
  }
}

Task<> Membership::stay_joined() {
  Signal changed;
  bool drained = false;
  auto listening = view_.listen([&](const LayoutChange*) {
    if (const NodeInfo* node = view_.layout().node_at(env_.address())) drained = node->draining;
    changed.notify();
  });
  while (true) {
    if (!view_.self() && !drained) {
      CW_PROBE("cluster.rejoined");
      co_await join();
    } else {
      co_await changed.wait();
    }
  }
}

}  // namespace chunkwise
