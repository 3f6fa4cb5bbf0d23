#include "cluster/members/seed_wait.h"

#include <fmt/ranges.h>

#include <ranges>

#include "io/host.h"
#include "log/requests.h"

namespace chunkwise {
namespace {

constexpr Duration kPause = 50ms;
constexpr Duration kSeedTimeout = 500ms;

const NodeInfo& founder_of(const Layout& layout) {
  return layout.nodes().begin()->second;
}

}  // namespace

struct SeedWait::AskFounder : Empty {
  static constexpr std::string_view kMethod = "cluster.ask_founder";
  using Reply = std::string;
};

SeedWait::SeedWait(Env& env, const ClusterView& view, const Admission& admission,
                   const ClusterSettings& settings)
    : env_(env), view_(view), admission_(admission), settings_(settings), service_(env.rpc()) {
  service_.serve<AskFounder>([this](AskFounder /*call*/) {
    if (!view_.self()) throw Error(ErrorCode::kStale, "{} is still starting", env_.address());
    return own_reason();
  });
}

Task<> SeedWait::wait(Time deadline) {
  while (!view_.layout().is_confirmed()) {
    const std::string awaited = co_await reason();
    if (awaited.empty()) break;
    if (env_.now() + kPause >= deadline) throw Error(ErrorCode::kUnavailable, "{}", awaited);
    co_await env_.sleep(kPause);
  }
}

// Others may have been given only the founder as a seed.
Task<std::string> SeedWait::reason() {
  const NodeInfo founder = founder_of(view_.layout());
  if (founder.id == view_.self() || view_.is_suspect(founder.id)) co_return co_await own_reason();
  auto said = co_await attempt(env_.rpc().call(founder.address, AskFounder{}, 2 * kSeedTimeout));
  if (said) co_return said.take();
  co_return fmt::format("this cluster is new, and its founder {} does not answer", founder.address);
}

Task<std::string> SeedWait::own_reason() {
  const std::vector<Address> seeds = admission_.seeds();
  if (judge(seeds).empty()) co_return "";
  std::vector<Task<>> calls;
  for (const Address& seed : seeds) {
    if (view_.layout().node_at(seed) == nullptr) calls.push_back(identify(seed));
  }
  co_await when_all(std::move(calls));
  co_return judge(seeds);
}

// A seed may be another name for a node.
Task<> SeedWait::identify(Address seed) {
  auto reply = co_await attempt(env_.rpc().call(seed, raft::Locate{}, kSeedTimeout));
  if (reply) names_[seed] = reply->status.address;
}

std::string SeedWait::judge(const std::vector<Address>& seeds) const {
  const Layout& layout = view_.layout();
  if (seeds.empty() || layout.is_confirmed()) return "";
  const NodeInfo& founder = founder_of(layout);
  const auto is_founders = [&](const Address& node) {
    return node == founder.address ||
           (settings_.runs_together(founder.address) && settings_.runs_together(node));
  };
  const auto nodes = layout.nodes() | std::views::values;
  const auto is_on_its_machine = [&](const Address& seed) {
    return std::ranges::any_of(nodes, [&](const NodeInfo& node) {
      return node.machine == founder.machine && host_of(node.address) == host_of(seed);
    });
  };
  std::vector<Address> near;
  std::vector<Address> far;
  for (const Address& given : seeds) {
    const Address& seed = names_.contains(given) ? names_.at(given) : given;
    if (!is_founders(seed)) (is_on_its_machine(seed) ? near : far).push_back(seed);
  }
  // Only where no seed is on another machine is the cluster meant to be on this one.
  std::vector<Address> wanted = far.empty() ? near : far;
  const auto has_joined = [&](const Address& seed) { return layout.node_at(seed) != nullptr; };
  if (wanted.empty() ? !std::ranges::all_of(nodes, is_founders, &NodeInfo::address)
                     : far.empty() && std::ranges::any_of(near, has_joined)) {
    return "";
  }
  // One that has joined may have been set up again too, and a silent one may know better.
  if (std::erase_if(wanted, has_joined) > 0) {
    if (wanted.empty()) return "";
    return fmt::format(
        "this cluster is new, and takes no change until all its founder's seeds have joined it, as "
        "an older cluster may be down. Start {}, or restart {} without those that are gone for "
        "good",
        fmt::join(wanted, " and "), founder.address);
  }
  return fmt::format(
      "this cluster is new, and takes no change until a second node has joined it, as an older "
      "cluster may be down. Start {}. A cluster of one node or machine has no seeds",
      wanted.empty() ? "another machine"
                     : fmt::format("{}", fmt::join(wanted, far.empty() ? " or " : " and ")));
}

}  // namespace chunkwise
