#include "cluster/members/membership.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "cluster/state/state.h"
#include "io/backoff.h"

namespace chunkwise {

Task<> Membership::join(std::vector<Stamp> held) {
  for (Backoff backoff(100ms, 200ms); true;) {
    const Result<> joined = co_await attempt([&]() -> Task<> {
      // A node that has had a layout may be somebody's sponsor already.
      const bool knows_its_way = node_.view.epoch() || !node_.member.voters().empty();
      const Address sponsor = knows_its_way ? Address() : co_await sponsors_.find_sponsor();
      if (!sponsor.empty()) co_return co_await join_by(sponsor, held);
      co_await reload_layout(co_await try_join(held));
    });
    const bool is_refused = !joined && joined.error().code() == ErrorCode::kInvalidInput;
    const std::string earlier = std::exchange(refusal_, is_refused ? joined.error().what() : "");
    if (joined) co_return;
    if (is_refused && refusal_ != earlier)
      spdlog::warn("{} cannot join yet: {}", env_.address(), refusal_);
    co_await env_.sleep(backoff.next(env_.random()));
  }
}

Task<> Membership::join_by(Address sponsor, std::span<const Stamp> held) {
  node_.route.set_sponsor(sponsor);
  Result<Epoch> joined = co_await attempt(try_join(held));
  Result<> adopted = co_await attempt(
      [&]() -> Task<> { co_await adopt(co_await sponsors_.read_layout(sponsor, joined.take())); });
  node_.route.set_sponsor({});
  adopted.take();
}

Task<> Membership::adopt(WholeLayout whole) {
  co_await node_.log.follow(whole.history);
  node_.view.reset(co_await unpack_layout(env_, std::move(whole.layout), settings_.layout_pool),
                   whole.horizon);
}

Task<> Membership::require_history(std::span<const Stamp> held, Time deadline) {
  for (const Stamp stamp : held) {
    if (node_.log.shares_leader(stamp) && stamp.epoch <= node_.log.seen().epoch) continue;
    Result<> verified = co_await attempt(node_.log.verify(stamp, deadline));
    if (!verified && verified.error().code() == ErrorCode::kInternal) {
      env_.halt(fmt::format("this node's replicas are of another history, for {}",
                            verified.error().what()));
    }
    verified.take();
  }
}

Task<Epoch> Membership::try_join(std::span<const Stamp> held) {
  const Time deadline = env_.now() + 10s;
  const LogReply known =
      co_await node_.log.query(encode(Question(AskIncarnation{env_.address()})), deadline);
  co_await require_history(held, deadline);
  const JoinNode join{env_.address(),           settings_.failure_domain,
                      node_.view.incarnation(), decode<Incarnation>(known.bytes),
                      settings_.cell_size,      kProtocol,
                      settings_.machine,        node_.view.software()};
  co_return (co_await node_.client.submit(join, deadline)).epoch;
}

Task<> Membership::reload_layout(Epoch at_least) {
  for (Backoff backoff(100ms, 200ms); node_.view.epoch() < at_least;) {
    auto whole = co_await attempt(node_.members.call(ReadLayout{at_least}, 5s));
    if (!whole || !co_await attempt(adopt(whole.take()))) {
      co_await env_.sleep(backoff.next(env_.random()));
    }
  }
}

// It replaces its own incarnation, so it is refused if the node has been removed meanwhile.
Task<> Membership::describe_software(NodeInfo known) {
  const Time deadline = env_.now() + 10s;
  const JoinNode join{known.address,       known.domain, known.incarnation, known.incarnation,
                      settings_.cell_size, kProtocol,    known.machine,     node_.view.software()};
  const Epoch epoch = (co_await node_.client.submit(join, deadline)).epoch;
  co_await until(deadline, node_.view.reach(epoch));
}

Task<> Membership::stay_joined() {
  Signal changed;
  node_.view.on_new_software = [&] { changed.notify(); };
  const absl::Cleanup forget = [&] { node_.view.on_new_software = nullptr; };
  bool drained = false;
  auto listening = node_.view.listen([&](const LayoutChange*) {
    if (const NodeInfo* node = node_.view.layout().node_at(env_.address()))
      drained = node->draining;
    changed.notify();
  });
  while (true) {
    if (!node_.view.self() && !drained) {
      CW_PROBE("cluster.rejoined");
      co_await join();
    } else if (const NodeInfo* known = node_.view.layout().node(node_.view.self());
               known != nullptr && known->software != node_.view.software()) {
      if (!co_await attempt(describe_software(*known))) co_await env_.sleep(200ms);
    } else {
      co_await changed.wait();
    }
  }
}

}  // namespace chunkwise
